package storehost

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTimersComeInOrderAndNoneEarly(t *testing.T) {
	rng, start := rand.New(rand.NewPCG(1, 2)), time.Now()
	var queue timerQueue[time.Duration]
	var sorted []time.Duration
	for range 20_000 {
		after := time.Duration(rng.IntN(1000))
		if rng.IntN(2) == 0 {
			i, _ := slices.BinarySearch(sorted, after)
			sorted = slices.Insert(sorted, i, after)
			queue.add(start.Add(after), after)
			continue
		}
		item, at, ok := queue.take(start.Add(after))
		require.Equal(t, len(sorted) > 0 && sorted[0] <= after, ok)
		if ok {
			require.Equal(t, sorted[0], item)
			require.Equal(t, item, at.Sub(start))
			sorted = sorted[1:]
		}
	}
}
