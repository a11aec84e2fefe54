package wire

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
)

func randomRegion(rng *rand.Rand) region.Region {
	number := func() uint64 { return rng.Uint64()>>rng.IntN(64) | 1 }
	key := func() []byte { return bytes.Repeat([]byte{byte(rng.Uint32())}, 1+rng.IntN(300)) }
	roles := []*region.Roles{nil, {Learners: []uint64{number()}}, {Lagging: []uint64{number()}}, {Learners: []uint64{1, 2}, Lagging: []uint64{2}}}
	return region.Region{
		Roles: roles[rng.IntN(len(roles))], ID: number(), Range: region.Range{Start: key(), End: key()}, Epoch: region.Epoch{Version: number(), ConfVer: number()},
		Leader: rng.Uint64N(3), Term: number(), Peers: []uint64{number(), number()}, Bytes: number(), Keys: number(),
	}
}

func randomReports(rng *rand.Rand, count int) (want ReportBatch, body []byte) {
	var encoder ReportEncoder
	for i := range count {
		r := region.Report{Region: randomRegion(rng), Counter: rng.Uint64(), Short: rng.IntN(2) == 0, Unmeasured: rng.IntN(4) == 0}
		r.Seen = r.Counter % 3 << 40
		joined := i > 0 && rng.IntN(3) == 0
		encoder.Add(&r, joined)
		if r.Short {
			r.Range, r.Peers = region.Range{}, nil
		}
		if r.Unmeasured {
			r.Bytes, r.Keys = 0, 0
		}
		want.Reports, want.Joined = append(want.Reports, r), append(want.Joined, joined)
	}
	return want, encoder.Buf
}

func TestReportsSurviveEncoding(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	var got ReportBatch
	for range 200 {
		want, body := randomReports(rng, 1+rng.IntN(40))
		require.NoError(t, got.Decode(body))
		require.Equal(t, want.Reports, got.Reports)
		require.Equal(t, want.Joined, got.Joined)
		require.ErrorIs(t, got.Decode(body[:len(body)-1]), ErrMalformed)
	}
}

func TestAPlainHeartbeatPaysNothingForRoles(t *testing.T) {
	plain := region.Report{Short: true, Counter: 5, Region: region.Region{ID: 1, Epoch: region.Epoch{Version: 2, ConfVer: 3}, Leader: 6, Term: 4, Bytes: 7, Keys: 8}}
	for _, roles := range []*region.Roles{nil, {}} {
		var encoder ReportEncoder
		plain.Roles = roles
		encoder.Add(&plain, false)
		require.Equal(t, []byte{flagShort | flagNewLeader, 1, 2, 3, 4, 5, 6, 7, 8}, encoder.Buf)
	}
}

func TestOnlyALookupThatAsksIsToldOfRoles(t *testing.T) {
	queries := []region.Query{{By: region.ByID, ID: 3}, {Key: []byte("k")}}
	span := region.Span{Region: region.Region{ID: 3, Peers: []uint64{1}, Roles: &region.Roles{Learners: []uint64{2}}}}
	for want, lookup := range map[*region.Roles][]byte{span.Roles: AppendQueries(nil, queries), nil: AppendQuery(AppendQuery(nil, queries[0]), queries[1])} {
		decoded, err := DecodeQueries(nil, lookup)
		require.NoError(t, err)
		require.Equal(t, queries, decoded)
		var list SpanList
		require.NoError(t, list.Decode(new(Decode(AppendSpan(nil, &span, ExtrasAsked(lookup))))))
		require.Equal(t, want, list.Spans[0].Roles)
	}
}

func TestBatchPastTheLimitIsRefused(t *testing.T) {
	_, body := randomReports(rand.New(rand.NewPCG(2, 2)), region.MaxBatch+1)
	require.ErrorContains(t, new(ReportBatch).Decode(body), "past the limit of 16384")
}

func TestFramesSurviveAnyChunking(t *testing.T) {
	rng := rand.New(rand.NewPCG(3, 3))
	var stream []byte
	var want []Frame
	for id := range uint32(100) {
		body := bytes.Repeat([]byte{byte(id)}, 1+rng.IntN(1<<rng.IntN(20)))
		want, stream = append(want, Frame{ID: id, Op: OpReport, Body: body}), AppendFrame(stream, id, OpReport, body)
	}
	for _, chunk := range []func(io.Reader) io.Reader{iotest.HalfReader, iotest.OneByteReader, iotest.DataErrReader} {
		reader, seen := NewFrameReader(chunk(bytes.NewReader(stream))), 0
		for frames, err := reader.Next(); !errors.Is(err, io.EOF); frames, err = reader.Next() {
			require.NoError(t, err)
			require.Equal(t, want[seen:seen+len(frames)], frames)
			seen += len(frames)
		}
		require.Len(t, want, seen)
	}
}

func TestRefusalKeepsItsReason(t *testing.T) {
	frames, err := NewFrameReader(bytes.NewReader(AppendRefusal(nil, 7, refusal.Overloaded.Because("full")))).Next()
	require.NoError(t, err)
	require.ErrorIs(t, frames[0].Err(), refusal.Overloaded)
	require.EqualError(t, frames[0].Err(), "overloaded: full")
}

func FuzzFrames(f *testing.F) {
	f.Add(AppendFrame(AppendRefusal(nil, 1, io.EOF), 2, OpLookup, []byte("key")))
	f.Fuzz(func(t *testing.T, stream []byte) {
		again := []byte{}
		reader := NewFrameReader(bytes.NewReader(stream))
		for frames, err := reader.Next(); err == nil; frames, err = reader.Next() {
			for _, frame := range frames {
				_ = frame.Err()
				again = AppendFrame(again, frame.ID, frame.Op, frame.Body)
			}
		}
		require.True(t, bytes.HasPrefix(stream, again))
	})
}

func FuzzReports(f *testing.F) {
	_, body := randomReports(rand.New(rand.NewPCG(4, 4)), 3)
	f.Add(body)
	f.Fuzz(func(t *testing.T, body []byte) {
		requireSkimAgrees(t, body)
		var first, second ReportBatch
		if first.Decode(body) != nil {
			return
		}
		var encoder ReportEncoder
		for i := range first.Reports {
			encoder.Add(&first.Reports[i], first.Joined[i])
		}
		require.NoError(t, second.Decode(encoder.Buf))
		require.Equal(t, first.Reports, second.Reports)
	})
}

// FuzzReads gives the same bytes to the decoders of queries and of every kind of answer.
func FuzzReads(f *testing.F) {
	span := region.Span{Region: randomRegion(rand.New(rand.NewPCG(5, 5))), HeardMillis: 1}
	f.Add(AppendSpan(nil, &span, WithRoles))
	f.Add(AppendException([]byte{9}, &Exception{Index: 1, Verdict: region.Outdated, Held: span}))
	f.Add(AppendQuery(AppendQuery(nil, region.Query{Key: []byte("k")}), region.Query{By: region.ByID, ID: 4}))
	f.Add(AppendSize(nil, region.Size{Position: 1, Bytes: 2, HasGaps: true}))
	f.Fuzz(func(t *testing.T, body []byte) {
		var first, second SpanList
		if first.Decode(new(Decode(body))) == nil {
			var again []byte
			for i := range first.Spans {
				again = AppendSpan(again, &first.Spans[i], WithRoles)
			}
			require.NoError(t, second.Decode(new(Decode(again))))
			require.Equal(t, first.Spans, second.Spans)
		}
		if _, exceptions, err := DecodeVerdicts(body, 4); err == nil {
			require.LessOrEqual(t, len(exceptions), 4)
		}
		if queries, err := DecodeQueries(nil, body); err == nil {
			require.LessOrEqual(t, len(queries), len(body)/2)
		}
		if size, err := DecodeSize(body); err == nil {
			again, _ := DecodeSize(AppendSize(nil, size))
			require.Equal(t, size, again)
		}
	})
}

func TestAListOfPeersTakesNoMoreThanShowsThatItIsTooLong(t *testing.T) {
	var encoder ReportEncoder
	valid := region.Report{Region: region.Region{ID: 1, Epoch: region.Epoch{Version: 1, ConfVer: 1}, Term: 1, Leader: 1, Peers: []uint64{1}}}
	long := valid
	long.Peers = slices.Repeat(valid.Peers, 1<<20)
	encoder.Add(&long, false)
	encoder.Add(&valid, false)
	var batch ReportBatch
	require.NoError(t, batch.Decode(encoder.Buf))
	require.Less(t, cap(batch.lists.stores), 4*region.MaxPeers)
	require.ErrorContains(t, batch.Reports[0].Validate(), "peers are past the limit of 16")
	require.Equal(t, valid.Peers, batch.Reports[1].Peers)
}

func TestARefusalThatQuotesBytesKeepsItsReasonOverGRPC(t *testing.T) {
	sent := status.Convert(refusal.Fenced.Because("%s", "a\xffb"))
	_, err := proto.Marshal(sent.Proto())
	require.NoError(t, err)
	require.ErrorIs(t, refusal.From(sent.Err()), refusal.Fenced)
}

func requireSkimAgrees(t *testing.T, body []byte) {
	var batch ReportBatch
	skimmed, decoded := []uint64{0}, []uint64{0}
	got, err := Skim(body, func(leader uint64) { skimmed = append(skimmed, leader) })
	require.Equal(t, batch.Decode(body), err)
	if err != nil {
		return
	}
	want := Outline{Count: len(batch.Reports)}
	for _, r := range batch.Reports {
		if decoded, want.LacksSeen = append(decoded, r.Leader), want.LacksSeen || r.Seen == 0; !r.Short {
			want.Full++
		}
	}
	require.Equal(t, want, got)
	require.Equal(t, slices.Compact(decoded), slices.Compact(skimmed))
	requireStretchesAgree(t, body, &batch)
}

// requireStretchesAgree cuts a batch at each of its reports.
func requireStretchesAgree(t *testing.T, body []byte, whole *ReportBatch) {
	places := AppendPlaces(nil, body)
	require.Len(t, places, len(whole.Reports))
	for i, r := range whole.Reports {
		p := &places[i]
		id, counter := p.Numbers(body)
		require.Equal(t, []any{r.ID, r.Counter, r.Short, r.Unmeasured, whole.Joined[i], len(r.Range.Start) + len(r.Range.End)},
			[]any{id, counter, p.Short(), p.Unmeasured(), p.Joined(), p.KeyBytes()})
		var stretch ReportBatch
		end := min(i+3, len(places))
		require.NoError(t, stretch.Decode(AppendStretch(nil, body, places[i:end])))
		require.Equal(t, whole.Reports[i:end], stretch.Reports)
		require.Equal(t, append([]bool{false}, whole.Joined[i+1:end]...), stretch.Joined)
		chain := ReportBatch{Chained: true}
		require.NoError(t, chain.Decode(AppendChain(nil, body, places[i:end])))
		require.Equal(t, stretch.Reports, chain.Reports)
	}
}

func TestAChainHasEachBorderOnceAndOnlyAPartMayBeOne(t *testing.T) {
	var e ReportEncoder
	for i, keys := range []string{"ab", "bc", "cd", "xy", "yz", "yz", "za"} {
		r := region.Report{Seen: 1, Short: i == 5}
		r.Leader, r.Range = 1, region.Range{Start: bytes.Repeat([]byte{keys[0]}, 99), End: bytes.Repeat([]byte{keys[1]}, 99)}
		e.Add(&r, i > 0)
	}
	requireSkimAgrees(t, e.Buf)
	var plain ReportBatch
	require.NoError(t, plain.Decode(e.Buf))
	chain, read := AppendChain(nil, e.Buf, AppendPlaces(nil, e.Buf)), ReportBatch{Chained: true}
	require.Len(t, chain, len(e.Buf)-3*100)
	require.NoError(t, read.Decode(chain))
	require.Equal(t, plain.Reports, read.Reports)

	require.ErrorIs(t, plain.Decode(chain), ErrMalformed)
	requireSkimAgrees(t, chain)
	require.ErrorIs(t, read.Append([]byte{flagChained | flagUnmeasured, 1, 1, 1, 1, 1, 0, 0}), ErrMalformed)
}

func TestSkimmingAgreesWithDecodingOnDamagedBatchesToo(t *testing.T) {
	rng := rand.New(rand.NewPCG(7, 7))
	for range 3000 {
		_, body := randomReports(rng, 1+rng.IntN(5))
		requireSkimAgrees(t, body)
		requireSkimAgrees(t, body[:rng.IntN(len(body))])
		body[rng.IntN(min(len(body), 80))] ^= 1 << rng.IntN(8)
		requireSkimAgrees(t, body)
	}
	requireSkimAgrees(t, bytes.Repeat([]byte{flagShort | flagUnmeasured, 1, 1, 1, 1, 1}, region.MaxBatch+1))
}
