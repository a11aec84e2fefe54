package feedsim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
)

// loseReports has the map keep what it has now, but for the keys that nodes report again. It returns a
// function that lets them do so, and counts the reports.
func (s *scene) loseReports() (reportAgain func() int) {
	leaders := make([]uint64, len(allKeys))
	for key := range leaders {
		leaders[key] = s.leaderOf(key)
	}
	s.leaderOf = func(key int) uint64 { return leaders[key] }
	reportAgain = func() (reports int) {
		for _, n := range s.nodes {
			for unmapped := n.store.Unmapped(); len(unmapped) > 0; {
				for _, keys := range <-unmapped {
					reports++
					for _, key := range keysIn(keys) {
						if s.ownerOf(key) == n.id { // The map refuses any other.
							leaders[key] = n.id
						}
					}
				}
			}
		}
		return reports
	}
	reportAgain()
	return reportAgain
}

func TestKeysWaitTwoTicksForAReportThatIsLost(t *testing.T) {
	takeOver := func(s *scene) {
		s.a.paused = true
		s.depose(s.regionOf(leftKey), true)
		s.adopt(s.regionOf(leftKey), s.c)
	}
	gap := func(s *scene) { s.leaderOf = func(int) uint64 { return 0 } }
	for name, c := range map[string]struct{ before, change func(*scene) }{
		"of a takeover":          {func(*scene) {}, takeOver},
		"of a takeover in a gap": {gap, takeOver},
		"of a move from a store that then freezes": {func(*scene) {}, func(s *scene) {
			s.move(s.regionOf(leftKey), s.c)
			s.feed.sync()
			s.a.paused = true
		}},
		"of a split, whose piece is then taken over": {func(s *scene) { s.split(leftKey) }, takeOver},
		"to a feed server that starts": {func(*scene) {}, func(s *scene) {
			s.move(s.regionOf(leftKey), s.c)
			s.feed = s.addFeed().start(region.Range{}, s.clock)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			withAndWithoutRanks(t, func(t *testing.T, s *scene) {
				c.before(s)
				reportAgain := s.loseReports()
				c.change(s)
				changed := s.feed.watch(s.regionOf(leftKey).span)
				s.feed.sync()
				written := s.put(leftKey)
				require.Greater(t, s.step(), changed.Resolved())
				require.NotZero(t, reportAgain())
				require.Equal(t, s.step(), changed.Resolved())
				require.Equal(t, written, s.feed.keys[leftKey].delivered)
			})
		})
	}
}

func TestAReportThatComesWithinATickIsNotAskedFor(t *testing.T) {
	s := newScene(t)
	reportAgain, lost := s.loseReports(), s.regionOf(leftKey)
	s.a.paused = true
	s.depose(lost, true)
	s.adopt(lost, s.c)
	s.feed.sync()
	s.leaderOf = s.ownerOf
	s.announce(lost)
	require.Equal(t, s.step(), s.whole.Resolved())
	require.Zero(t, reportAgain())
}

func TestAStoreThatTheMapRefusesIsAskedEverLessOftenAndGainsNothing(t *testing.T) {
	s := newScene(t)
	reportAgain, other, reports := s.loseReports(), s.addFeed().start(region.Range{}, s.clock), 0
	other.sync()
	s.c.usurp(s.left.span)
	for range 64 {
		s.write(leftKey, s.c, s.a, s.b)
		other.sync()
		reports += reportAgain()
	}
	require.Equal(t, 7, reports, "after 1, 2, 3, 5, 9, 17 and 33 ticks")
	s.requireRecovery(s.left)
}

func TestAStoreIsAskedForNoReportUnlessItSaysThatItMayBe(t *testing.T) {
	s := newScene(t)
	s.leaderOf, s.a.paused = func(int) uint64 { return s.a.id }, true
	s.depose(s.regionOf(leftKey), true)
	s.adopt(s.regionOf(leftKey), s.c)
	s.step()
	s.tick()
	s.hearEvents()
	l := s.feed.links[s.c.id-1]
	require.True(t, l.ask())
	require.False(t, l.asked[0].Ranges[0].Unmapped, "a store of v0.7.0 would refuse the scan")
}
