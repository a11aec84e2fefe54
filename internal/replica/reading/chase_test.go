package reading

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/server/internal/replica/regionmap"
)

// Every region changes within each round, and together they have 67 MiB.
func TestAWatchThatCannotReachAWholeStateSaysSo(t *testing.T) {
	s := newSplitting(t, 16_000)
	for range 2200 {
		s.split()
		s.terms[len(s.terms)-1] = map[uint64]uint64{}
	}
	rounds := func(w *watcher, most int) (count int, err error) {
		for ; count < most; count++ {
			if _, err = w.respond(nil); err != nil {
				break
			}
			s.report(s.regions, (*regionmap.Writer).Hinted)
			for w.round != nil {
				_, err = w.respond(nil)
				require.NoError(t, err)
			}
			require.EqualValues(t, 1, w.whole)
		}
		return count, err
	}
	count, err := rounds(&watcher{Service: s.Service, after: 1, whole: 1}, 5)
	require.ErrorIs(t, err, refusal.Expired)
	require.Equal(t, 1+mostLaps, count)

	_, err = rounds(&watcher{Service: s.Service, after: 1, whole: 1, changesOnly: true}, 2+mostLaps)
	require.NoError(t, err, "a cache applies changes as they come")
}

func TestAWatcherThatGainsOrMeetsOneBurstIsNotEnded(t *testing.T) {
	var c chase
	for _, backlogs := range []float64{8, 7, 9, 8, 8, 4, 2, 2, 1, 2, 2} {
		c.lacks(int(backlogs * backlogBytes))
		require.False(t, c.hopeless())
		c.sent = c.lacked
	}
}
