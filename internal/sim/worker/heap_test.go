package worker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestASmallHeapGetsRoomForItsGarbage(t *testing.T) {
	s, allocated, now := spacing{percent: 30, least: 30}, uint64(1<<40), time.Now()
	percentAfter := func(garbageMiB, liveMiB uint64) int {
		allocated, now = allocated+garbageMiB<<20, now.Add(time.Second)
		s.adjust(allocated, liveMiB<<20-1, now)
		return s.percent
	}
	require.Equal(t, 30, percentAfter(0, 100), "the garbage of setting up does not count")
	require.Equal(t, 30, percentAfter(1000, 1000), "a large heap has room enough")
	require.Equal(t, 200, percentAfter(50, 100))
	require.Equal(t, 200, percentAfter(30, 100))
	require.Equal(t, 512, percentAfter(1000, 100))
	require.Equal(t, 256, percentAfter(1000, 200), "the room does not grow with the heap")
	require.Equal(t, 30, percentAfter(1, 100))
}
