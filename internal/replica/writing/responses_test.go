package writing

import (
	"bytes"
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/state"
)

func TestResponsesAreEncodedAsGeneratedCodeWould(t *testing.T) {
	s, random := New(state.New(slog.New(slog.DiscardHandler))), rand.New(rand.NewPCG(1, 2))
	defer s.state.Map.Close()
	n := func() uint64 { return random.Uint64() >> random.IntN(70) }
	for range 500 {
		want := &quarryv1.ReportResponse{Position: n()}
		body := wire.AppendUints(nil, want.GetPosition())
		for i := range random.IntN(20) {
			e := wire.Exception{Index: i, Verdict: region.Verdict(random.IntN(len(verdicts)))}
			answer := &quarryv1.ReportAnswer{Verdict: verdicts[e.Verdict]}
			if e.Verdict == region.Invalid {
				e.Cause, answer.Cause = "bad \xff key", "bad  key"
			}
			if e.Verdict == region.Outdated {
				e.Held.Range, e.Held.Epoch.Version = region.Range{Start: bytes.Repeat([]byte{'k'}, random.IntN(300))}, n()
				if e.Held.ID = n() % 3; !e.Held.IsGap() {
					e.Held.Leader, e.Held.Peers, e.Held.Bytes = n(), []uint64{n(), n()}, n()
				}
				if e.Abridge(random.IntN(5 << 18)); !e.Abridged() {
					answer.Held = wire.SpanToProto(&e.Held)
				}
			}
			if want.Answers = append(want.Answers, answer); e.Verdict != region.Saved {
				body = wire.AppendException(body, &e)
			}
		}
		encoded, err := s.appendResponse([]byte("before"), body, len(want.GetAnswers()))
		require.NoError(t, err)
		encoded, got := encoded[len("before"):], new(quarryv1.ReportResponse)
		require.EqualValues(t, len(encoded)-5, binary.BigEndian.Uint32(encoded[1:]))
		require.NoError(t, proto.Unmarshal(encoded[5:], got))
		require.True(t, proto.Equal(want, got), "%v\n%v", want, got)
	}
}

func TestOutdatedReportsAreAnsweredWithoutGarbageForEach(t *testing.T) {
	const pieces = 4000
	s, body := New(state.New(slog.New(slog.DiscardHandler))), wire.AppendUints(nil, 1)
	defer s.state.Map.Close()
	for i := range pieces {
		body = wire.AppendException(body, &wire.Exception{Index: i, Verdict: region.Outdated, Held: region.Span{Region: region.Region{ID: 1, Peers: []uint64{1}}}})
	}
	require.Less(t, testing.AllocsPerRun(3, func() { _, _ = s.appendResponse(nil, body, pieces) }), pieces/2.0)
}
