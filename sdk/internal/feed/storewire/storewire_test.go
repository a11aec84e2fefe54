package storewire

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

func samples() []Message {
	keys := region.Range{Start: []byte("a"), End: []byte("b")}
	return []Message{
		{Op: Hello, Cluster: 1 << 60, ID: 7},
		{Op: Follow}, {Op: Ping}, {Op: Done}, {Op: Missed},
		{Op: List, Keys: keys}, {Op: Offer, Keys: keys}, {Op: Attached, Keys: keys}, {Op: Leave, Keys: keys},
		{Op: Attach, Keys: keys, After: 5},
		{Op: History, Keys: keys, After: 5, Timestamp: 9},
		{Op: Contents, Keys: keys, Timestamp: 9},
		{Op: Commit, Change: region.Change{Key: []byte("k"), Value: []byte("v"), Timestamp: 6}},
		{Op: Commit, Change: region.Change{Key: []byte{}, Value: []byte{}, Timestamp: 6}},
		{Op: Replay, Change: region.Change{Key: []byte("k"), Timestamp: 6, Deleted: true}},
		{Op: Hold, ID: 3, Txn: 4, After: 5, Change: region.Change{Key: []byte("k")}},
		{Op: Unhold, ID: 3},
		{Op: Tick, Timestamp: 8},
	}
}

func frameOf(t testing.TB, m *Message) wire.Frame {
	t.Helper()
	frames, err := wire.NewFrameReader(bytes.NewReader(Append(nil, m))).Next()
	require.NoError(t, err)
	require.Len(t, frames, 1)
	return frames[0]
}

func TestMessagesSurviveEncoding(t *testing.T) {
	for _, sent := range samples() {
		got := Message{ID: 99, After: 99}
		require.NoError(t, got.Decode(frameOf(t, &sent)))
		require.Equal(t, sent, got)
	}
}

func TestBadFramesAreRefused(t *testing.T) {
	var m Message
	reversed := frameOf(t, &Message{Op: Leave, Keys: region.Range{Start: []byte("b"), End: []byte("a")}})
	for _, frame := range []wire.Frame{reversed, {Op: Tick}, {Op: Done, Body: []byte{1}}, {Op: 200}} {
		require.ErrorIs(t, m.Decode(frame), wire.ErrMalformed)
	}
	require.ErrorIs(t, m.Decode(wire.Frame{Op: wire.OpRefused, Body: []byte{byte(refusal.Expired)}}), refusal.Expired)
}

func FuzzDecode(f *testing.F) {
	for _, m := range samples() {
		f.Add(uint8(m.Op), frameOf(f, &m).Body)
	}
	f.Fuzz(func(t *testing.T, op uint8, body []byte) {
		var first, second Message
		if first.Decode(wire.Frame{Op: wire.Op(op), Body: body}) != nil {
			return
		}
		require.NoError(t, second.Decode(frameOf(t, &first)))
		require.Equal(t, first, second)
	})
}
