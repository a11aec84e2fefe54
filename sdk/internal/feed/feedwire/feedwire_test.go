package feedwire

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

var samples = []region.Change{
	{Key: []byte("a"), Value: []byte("b"), Timestamp: 7},
	{Key: []byte{}, Value: []byte{}, Timestamp: 1<<64 - 1},
	{Key: []byte("gone"), Deleted: true, Timestamp: 9},
	{Key: bytes.Repeat([]byte{0xff}, region.MaxKeyBytes), Value: make([]byte, 70_000), Timestamp: 1},
}

func encode(changes []region.Change) (data []byte) {
	for i := range changes {
		data = AppendChange(data, &changes[i])
	}
	return data
}

func TestChangesAreProtobuf(t *testing.T) {
	data := encode(samples)
	decoded, err := ReadChanges(nil, data)
	require.NoError(t, err)
	require.Equal(t, samples, decoded)

	var response quarryv1.SubscribeResponse
	require.NoError(t, proto.Unmarshal(data, &response))
	require.Len(t, response.GetChanges(), len(samples))
	for i, want := range samples {
		require.True(t, proto.Equal(
			&quarryv1.Change{Key: want.Key, Value: want.Value, Timestamp: uint64(want.Timestamp), Deleted: want.Deleted},
			response.GetChanges()[i]))
	}
}

func TestPrefixCutsBetweenChanges(t *testing.T) {
	data := encode(samples)
	require.Len(t, encode(samples[:1]), Prefix(data, 1))
	require.Len(t, encode(samples[:3]), Prefix(data, 1000))
	require.Len(t, data, Prefix(data, len(data)))
}

func FuzzReadBatch(f *testing.F) {
	f.Add(uint8(OpBatch), append(make([]byte, 8), encode(samples[:3])...))
	f.Add(uint8(wire.OpRefused), []byte("\x08too old"))
	f.Fuzz(func(t *testing.T, op uint8, body []byte) {
		changes, resolved, err := ReadBatch(nil, wire.Frame{Op: wire.Op(op), Body: body})
		if err != nil {
			return
		}
		frame := append(make([]byte, HeaderBytes), encode(changes)...)
		PutHeader(frame, resolved)
		frames, err := wire.NewFrameReader(bytes.NewReader(frame)).Next()
		require.NoError(t, err)
		again, resolvedAgain, err := ReadBatch(nil, frames[0])
		require.NoError(t, err)
		require.Equal(t, changes, again)
		require.Equal(t, resolved, resolvedAgain)
	})
}

func BenchmarkReadChanges(b *testing.B) {
	changes := make([]region.Change, 400)
	for i := range changes {
		changes[i] = region.Change{Key: make([]byte, 32), Value: make([]byte, 100), Timestamp: 1}
	}
	data := encode(changes)
	b.ReportAllocs()
	for b.Loop() {
		changes, _ = ReadChanges(changes[:0], data)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(changes)), "ns/change")
}
