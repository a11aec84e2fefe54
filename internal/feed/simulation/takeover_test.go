package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/frontier"
)

// takeOverLate gives the left region to c once it has fallen behind on a, which has frozen. The feed hears the offer, and asks nothing yet.
func (s *scene) takeOverLate() {
	s.a.paused = true
	for range 30 {
		s.step()
	}
	lost := s.regionOf(leftKey)
	s.depose(lost, true)
	s.adopt(lost, s.c)
	s.hearEvents()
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
