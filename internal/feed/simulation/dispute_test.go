package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/frontier"
	"quarry.example/quarry/storefeed"
)

// usurp has a node own keys that are another's, and go on ticking. It has none of their changes.
func (n *node) usurp(keys span) {
	clear(n.disk[keys.lo:keys.hi])
	n.world.must(n.store.Adopt(storefeed.Handover{Range: keys.keys()}))
}

// write commits to a key, and has the nodes tick in turn. The feed hears each tick by itself.
func (s *scene) write(key int, nodes ...*node) (written region.Timestamp) {
	written = s.put(key)
	for _, n := range nodes {
		s.tick(n)
		s.feed.sync(n)
	}
	return written
}

func TestOfTwoStoresThatOfferKeysTheMapsIsFollowed(t *testing.T) {
	s := newScene(t)
	disputed, beside := s.feed.watch(span{leftKey, middle}), s.feed.watch(span{0, leftKey})
	s.c.usurp(disputed.span)
	for range 5 {
		written := s.write(leftKey, s.c, s.a, s.b)
		require.Equal(t, written, s.feed.keys[leftKey].delivered)
		require.Greater(t, disputed.Resolved(), written)
	}
	require.Equal(t, frontier.Disputed, s.feed.frontier.Holders(disputed.keys(), 1)[0].Cause)
	require.Equal(t, frontier.Ticking, s.feed.frontier.Holders(beside.keys(), 1)[0].Cause)

	s.c.drop(disputed.span)
	s.feed.sync()
	s.leaderOf = func(int) uint64 { return 0 }
	require.Equal(t, s.step(), s.whole.Resolved())
	require.Equal(t, frontier.Ticking, s.feed.frontier.Holders(disputed.keys(), 1)[0].Cause)
}

func TestKeysThatTwoStoresOfferStandStillUntilTheMapNamesOne(t *testing.T) {
	s := newScene(t)
	lost, stood := s.regionOf(leftKey), s.left.Resolved()
	s.leaderOf = func(int) uint64 { return 0 }
	// The old owner never finds out.
	s.recoverRegion(lost, true)
	s.adopt(lost, s.c)
	s.feed.sync(s.c)
	written := s.write(leftKey, s.a, s.b, s.c, s.a)
	require.Equal(t, stood, s.left.Resolved())
	require.Greater(t, s.right.Resolved(), written)
	s.requireHolder(frontier.Disputed, s.a)

	s.leaderOf = s.ownerOf
	require.Equal(t, s.step(), s.whole.Resolved())
	require.Equal(t, written, s.feed.keys[leftKey].delivered)
}

func TestEachAdvanceOfDisputedKeysAsksTheMapAfresh(t *testing.T) {
	s := newScene(t)
	s.c.usurp(s.left.span)
	s.write(leftKey, s.c, s.a, s.c, s.a)
	s.c.disk, s.regionOf(leftKey).owner = slices.Clone(s.committed), s.c
	written := s.write(leftKey, s.a, s.a, s.c)
	require.Equal(t, written, s.feed.keys[leftKey].delivered)
}

func TestTheFirstStoreThatANewFeedHearsNeedNotBeAlone(t *testing.T) {
	s := newScene(t)
	s.c.usurp(s.left.span)
	s.feed = s.addFeed().start(region.Range{}, s.clock)
	left := s.feed.watch(s.left.span)
	written := s.write(leftKey, s.c, s.c, s.a)
	require.Equal(t, written, s.feed.keys[leftKey].delivered)
	require.Greater(t, left.Resolved(), written)
}

func TestALoneOfferNeedsNoMap(t *testing.T) {
	for name, between := range map[string]func(*scene){
		"heard in order":                 func(s *scene) { s.feed.sync(s.a) },
		"heard before the giver's leave": func(s *scene) { s.feed.sync(s.c) },
		"the giver is out of reach":      func(s *scene) { s.feed.links[0].drop(); s.feed.sync(s.c) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			s.leaderOf = func(int) uint64 { return s.a.id }
			s.tick()
			s.move(s.regionOf(leftKey), s.c)
			between(s)
			s.feed.sync()
			require.Equal(t, s.step(), s.whole.Resolved())
		})
	}
}

// TestAStoreThatWasOverruledNeverGetsTheKeys has one store own every key wrongly, while the others
// move them, fail and restart.
func TestAStoreThatWasOverruledNeverGetsTheKeys(t *testing.T) {
	for seed := *first; seed < *first+*seeds/10; seed++ {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			s := newStorm(t, seed)
			f, usurper, all := s.feeds[0], s.nodes[2], s.nodes
			s.feeds, s.leaderOf, s.calm = s.feeds[:1], s.ownerOf, true
			f.sync()
			usurper.usurp(everything)
			for range 2 {
				s.tick()
				f.sync()
			}
			for s.calm = false; s.lastTxn < 100; {
				s.steps = []func(){s.beginStep, s.writeStep, s.writeStep, s.writeStep, s.tickStep, s.linkStep, s.linkStep, s.linkStep, f.advance}
				for range 100 {
					s.step()
				}
				s.nodes = all[:2]
				s.regionStep()
				n := pick(s, s.nodes)
				switch s.nodes = all; {
				case s.oneIn(8):
					s.restart(n, true)
				case s.oneIn(4) && f.links[n.id-1] != nil:
					f.links[n.id-1].drop()
				}
			}
			s.nodes, s.calm = all[:2], true
			s.heal(nil)
			for len(s.writes) > 0 {
				s.writeStep()
			}
			s.nodes = all
			f.sync()
			now := s.tick()
			f.sync()
			require.Equal(t, now, f.watches[0].Resolved())
		})
	}
}

// outlast has a usurper tick for longer than a capture counts as new, while the feed hears no other store.
func (s *scene) outlast(usurper *node) {
	s.pace = region.TimestampAt(time.UnixMilli(100))
	for range 100 {
		s.write(leftKey, usurper)
	}
}

// requireRecovery lets every store be heard again. The model has checked that no write was passed meanwhile.
func (s *scene) requireRecovery(w watch) {
	s.t.Helper()
	s.leaderOf = s.ownerOf
	s.step()
	written := s.write(leftKey, s.a, s.b, s.c)
	s.step()
	require.Equal(s.t, written, s.feed.keys[leftKey].delivered)
	require.Greater(s.t, w.Resolved(), written)
}

func TestANewFeedGivesNoKeysAgainstTheMapHoweverLongTheirLeaderTakes(t *testing.T) {
	for name, meanwhile := range map[string]func(*scene){
		"the usurper is heard at once": func(s *scene) { s.write(leftKey, s.c) },
		"it is heard late":             func(s *scene) { s.outlast(s.b) },
		"the map is then reset": func(s *scene) {
			s.write(leftKey, s.c)
			s.leaderOf = func(int) uint64 { return 0 }
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			s.c.usurp(s.left.span)
			s.feed = s.addFeed().start(region.Range{}, s.clock)
			left := s.feed.watch(s.left.span)
			meanwhile(s)
			s.outlast(s.c)
			s.requireRecovery(left)
		})
	}
}

func TestAStoreThatTheMapRefusedGetsNoKeysWhenTheirLeaderIsOutOfReach(t *testing.T) {
	s := newScene(t)
	s.outlast(s.b)
	s.c.usurp(s.left.span)
	s.write(leftKey, s.c)
	s.feed.links[0].drop()
	s.outlast(s.c)
	s.requireRecovery(s.left)
}

func TestAStoreThatTheMapRefusedIsNotTakenForTheHeirOfALeaderThatIsHeardLate(t *testing.T) {
	s := newScene(t)
	s.outlast(s.b)
	s.c.usurp(s.left.span)
	s.write(leftKey, s.c)
	s.tick(s.a)
	s.move(s.regionOf(leftKey), s.b)
	s.feed.sync(s.a)
	s.outlast(s.c)
	s.requireRecovery(s.left)
}

func TestAnOfferIsAClaimBeforeItsStoreHasAnswered(t *testing.T) {
	// Each case returns the true leader.
	for name, interrupt := range map[string]func(*scene) *node{
		"in transit": func(s *scene) *node {
			s.move(s.regionOf(leftKey), s.b)
			s.feed.sync(s.a)
			return s.b
		},
		"taken over": func(s *scene) *node {
			s.feed.links[0].drop()
			s.move(s.regionOf(leftKey), s.b)
			return s.b
		},
		"after a gap in the leader's stream": func(s *scene) *node {
			s.disconnect(s.a)()
			s.feed.roundTrip(s.a) // It lists its keys.
			return s.a
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			s.outlast(s.b)
			s.step()
			l := s.feed.links[interrupt(s).id-1]
			l.flush()
			l.receive(len(l.batches))
			s.c.usurp(s.left.span)
			s.outlast(s.c)
			s.requireRecovery(s.left)
		})
	}
}
