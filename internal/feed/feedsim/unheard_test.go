package feedsim

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnHeirsWritesAreDeliveredOnceAServerThatLackedTheMapHearsIt(t *testing.T) {
	withAndWithoutRanks(t, func(t *testing.T, s *scene) {
		lacksMap, lost := true, s.regionOf(leftKey)
		s.feed.frontier.LacksMap, s.stubborn = func() bool { return lacksMap }, true
		s.depose(lost, true)
		s.adopt(lost, s.c)
		written := s.write(leftKey, s.a, s.b)
		require.Less(t, s.whole.Resolved(), written)
		require.True(t, s.feed.frontier.Owners(lost.keys(), written, 1)[0].IsGap(), "nothing is read from the old store either")

		lacksMap, s.stubborn = false, false
		s.announce(lost)
		s.step()
		require.Equal(t, s.step(), s.whole.Resolved())
		require.Equal(t, written, s.feed.keys[leftKey].delivered)
	})
}

func TestAnyInterleavingWhileTheMapComesAndGoes(t *testing.T) {
	for seed := *first; seed < *first+*seeds/10; seed++ {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			s, lacksMap := newStorm(t, seed), false
			for range 4 {
				for range 1000 {
					for _, f := range s.feeds {
						f.frontier.LacksMap = func() bool { return lacksMap }
					}
					lacksMap = lacksMap != s.oneIn(50)
					s.step()
				}
				lacksMap = false
				s.settle()
			}
		})
	}
}
