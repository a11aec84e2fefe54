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

func FuzzReadBatch(f *testing.F) {
	f.Add(uint8(OpBatch), append(make([]byte, 8), encode(samples[:3])...))
	f.Add(uint8(wire.OpRefused), []byte("\x08too old"))
	f.Fuzz(func(t *testing.T, op uint8, body []byte) {
		run, resolved, err := ReadBatch(wire.Frame{Op: wire.Op(op), Body: body})
		if err != nil {
			return
		}
		changes, err := ReadChanges(nil, run)
		if err != nil {
			return
		}
		frame := append(make([]byte, HeaderBytes), encode(changes)...)
		PutHeader(frame, 1, OpBatch, resolved)
		frames, err := wire.NewFrameReader(bytes.NewReader(frame)).Next()
		require.NoError(t, err)
		run, resolvedAgain, err := ReadBatch(frames[0])
		require.NoError(t, err)
		again, err := ReadChanges(nil, run)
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
