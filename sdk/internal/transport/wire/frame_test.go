package wire

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBacklogOfSmallFramesIsReadInLargerTurns(t *testing.T) {
	const count, frameBytes, backlogBytes = 10_000, 100, 64 << 10
	var stream []byte
	for id := range uint32(count) {
		stream = AppendFrame(stream, id, OpLookup, make([]byte, frameBytes-HeaderBytes))
	}
	reader := NewFrameReader(bytes.NewReader(stream))
	reader.BacklogBytes = backlogBytes
	largest := 0
	for next := uint32(0); next < count; {
		frames, err := reader.Next()
		require.NoError(t, err)
		largest = max(largest, len(frames))
		for _, frame := range frames {
			require.Equal(t, next, frame.ID)
			next++
		}
	}
	require.Equal(t, backlogBytes/frameBytes, largest)
}
