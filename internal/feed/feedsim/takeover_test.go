package feedsim

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/frontier"
)

// takeOverLate freezes a, and has c take over its two regions once they have fallen behind. The feed
// hears the offer of the second, which has leftKey, and asks nothing yet.
func (s *scene) takeOverLate() {
	s.split(1)
	s.a.paused = true
	for _, lost := range slices.Clone(s.regions[:2]) {
		for range 30 {
			s.step()
		}
		s.depose(lost, true)
		s.adopt(lost, s.c)
		if s.hearEvents(); !lost.has(leftKey) {
			s.announce(lost)
		}
	}
}

func TestAnHeirsKeysThatAreStartedAgainFromFurtherBackAreReadFromThere(t *testing.T) {
	s := newScene(t)
	began := s.clock
	written := s.put(leftKey)
	s.step()
	s.takeOverLate()
	s.feed.stop(s.left.span)
	left := s.feed.start(s.left.keys(), began).watch(s.left.span)
	require.Equal(t, s.step(), left.Resolved())
	require.Equal(t, written, s.feed.keys[leftKey].delivered)
}

func TestAChangeThatAnHeirCommitsBeforeItIsAskedWaitsForItsHistory(t *testing.T) {
	s := newScene(t)
	s.put(leftKey)
	s.takeOverLate()
	written := s.put(leftKey)
	s.hearEvents()
	require.Equal(t, s.step(), s.whole.Resolved())
	require.Equal(t, written, s.feed.keys[leftKey].delivered)
}

// A store that is cut off from the replicas cannot tick, and still answers for what it had.
func TestADeposedStoreThatStillAnswersKeepsNoKeysInDispute(t *testing.T) {
	for name, start := range map[string]func(s *scene, takeOver func()){
		"it answers first": func(s *scene, takeOver func()) { takeOver(); s.feed.sync(s.a) },
		"its heir does":    func(s *scene, takeOver func()) { takeOver(); s.feed.sync(s.c) },
		"the map is late": func(s *scene, takeOver func()) {
			s.leaderOf = func(key int) uint64 { return []uint64{s.a.id, s.b.id}[key/middle] }
			takeOver()
			s.feed.sync(s.c, s.a)
			s.leaderOf = s.ownerOf
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			s.feed = s.addFeed().start(region.Range{}, s.clock)
			whole := s.feed.watch(everything)
			start(s, func() {
				s.depose(s.regionOf(leftKey), true)
				s.adopt(s.regionOf(leftKey), s.c)
			})
			for range 10 {
				s.step(s.b, s.c)
			}
			scans, written := s.scans, s.put(leftKey)
			require.Equal(t, s.step(s.b, s.c), whole.Resolved())
			require.Equal(t, written, s.feed.keys[leftKey].delivered)
			require.Equal(t, scans, s.scans, "the keys are read again at every tick")
		})
	}
}

func TestAStoreThatWasOutrankedIsARivalAgainOnceItOffersTheKeysAfresh(t *testing.T) {
	s := newScene(t)
	lost := s.replace()
	s.feed = s.addFeed().start(region.Range{}, s.clock)
	s.left = s.feed.watch(s.left.span)
	for range 10 {
		s.step(s.b, s.c)
	}
	s.restart(s.a, true)
	s.feed.links[0].drop()
	s.feed.sync()
	s.recoverRegion(lost, true)
	s.adopt(lost, s.a)
	s.hearEvents()
	for range 10 {
		require.Greater(t, s.write(leftKey, s.c), s.left.Resolved())
	}
}

func TestADeposedStoreIsARivalAgainOnceItTicks(t *testing.T) {
	s := newScene(t)
	s.replace()
	s.feed = s.addFeed().start(region.Range{}, s.clock)
	for range 10 {
		s.step(s.b, s.c)
	}
	require.Equal(t, frontier.Ticking, s.feed.frontier.Holders(s.left.keys(), 1)[0].Cause)
	s.step(s.a)
	s.step(s.c)
	require.Equal(t, frontier.Disputed, s.feed.frontier.Holders(s.left.keys(), 1)[0].Cause)
}

// In each case the map has named b by the time that c answers, and c goes on ticking. The model checks that no write is passed.
func TestAReportThatIsHeardGetsKeysOnlyForALoneHeirAtItsRank(t *testing.T) {
	for name, hear := range map[string]func(s *scene, lost *modelRegion, replace func()){
		"none is heard": func(_ *scene, _ *modelRegion, replace func()) { replace() },
		"the next is too": func(s *scene, lost *modelRegion, replace func()) {
			s.announce(lost)
			replace()
			s.announce(lost)
		},
		"the next is missed": func(s *scene, lost *modelRegion, replace func()) {
			s.announce(lost)
			replace()
			s.feed.frontier.MissedReports()
		},
		"the next heir's offer is heard": func(s *scene, lost *modelRegion, replace func()) {
			s.announce(lost)
			replace()
			s.hearEvents()
			s.feed.links[s.b.id-1].drop()
		},
		"it is of an earlier tenure": func(s *scene, lost *modelRegion, replace func()) {
			s.feed.frontier.Reported(region.Region{Range: lost.keys(), Leader: s.c.id, Epoch: region.Epoch{Version: lost.version}, Term: lost.term - 1})
			replace()
		},
		"it is of some of the keys": func(s *scene, _ *modelRegion, replace func()) {
			s.feed.frontier.Reported(s.mapped(1).Region)
			replace()
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			s.takeOverLate()
			lost := s.regionOf(leftKey)
			hear(s, lost, func() {
				s.recoverRegion(lost, true)
				s.adopt(lost, s.b)
			})
			for range 5 {
				require.Greater(t, s.write(leftKey, s.c), s.feed.keys[leftKey].resolved)
				s.feed.progress(s.clock, 100)
			}
		})
	}
}

// A server that started before the map was loaded has been attaching by name, and drops all its keys at the first cut.
func TestKeysThatAreStoppedLeaveNothingThatKeepsThemFromBeingAttachedBySum(t *testing.T) {
	s := newScene(t)
	s.leaderOf = func(int) uint64 { return s.c.id }
	s.feed = s.addFeed().start(region.Range{}, s.clock)
	s.step()
	s.tick()
	s.hearEvents()
	s.feed.stop(everything)
	s.leaderOf, s.scans = s.ownerOf, 0
	whole := s.feed.start(region.Range{}, s.clock).watch(everything)
	require.Equal(t, s.step(), whole.Resolved())
	require.Zero(t, s.scans)
}
