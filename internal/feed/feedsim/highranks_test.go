package feedsim

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// highRanks do not fit in a short rank, or soon will not.
var highRanks = []struct{ version, term uint64 }{{1<<23 - 3, 1}, {1 << 23, 1}, {1, 1<<20 - 5}, {1, 1 << 62}, {1 << 61, 1 << 63}}

// raise is for a world that has one region.
func (w *world) raise(version, term uint64) *world {
	w.regions[0].version, w.regions[0].term = version, term
	w.move(w.regions[0], w.nodes[0])
	return w
}

func TestAnyInterleavingAtHighRanks(t *testing.T) {
	for seed := *first; seed < *first+*seeds/10; seed++ {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			s, high := newStorm(t, 3*seed), highRanks[seed%uint64(len(highRanks))]
			s.raise(high.version, high.term)
			s.run(seed)
		})
	}
}

func TestAnHeirIsFollowedAtAnyRankWhileTheOldStoreStaysConnected(t *testing.T) {
	for _, high := range highRanks {
		t.Run(fmt.Sprint(high), func(t *testing.T) {
			s := sceneIn(newWorld(t, 3).raise(high.version, high.term))
			s.a.paused = true
			s.depose(s.regionOf(leftKey), true)
			s.adopt(s.regionOf(leftKey), s.c)
			written := s.put(leftKey)
			s.step()
			require.Equal(t, s.step(), s.whole.Resolved())
			require.Equal(t, written, s.feed.keys[leftKey].delivered)
		})
	}
}

func TestALateMapGivesNoKeysBackAtAnyRank(t *testing.T) {
	for _, high := range highRanks {
		t.Run(fmt.Sprint(high), func(t *testing.T) {
			s := sceneIn(newWorld(t, 3).raise(high.version, high.term))
			s.loseReports()
			s.stubborn = true
			s.depose(s.regionOf(leftKey), true)
			s.adopt(s.regionOf(leftKey), s.c)
			s.feed.sync(s.c)
			written := s.write(leftKey, s.a, s.b)
			s.write(leftKey, s.a, s.b)
			require.Less(t, s.whole.Resolved(), written)
		})
	}
}
