package feedsim

import (
	"fmt"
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
	n.world.must(n.store.Adopt(storefeed.Handover{Range: keys.keys(), Epoch: region.Epoch{Version: 1 + n.world.usurped.version}, Term: n.world.told(1 + n.world.usurped.term)}))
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

func trueTerm(term uint64) uint64 { return term }
func noTerm(uint64) uint64        { return 0 }

// withAndWithoutRanks runs a test on stores that give Adopt their terms, and on stores that do not.
func withAndWithoutRanks(t *testing.T, test func(*testing.T, *scene)) {
	t.Run("with ranks", func(t *testing.T) { test(t, newScene(t)) })
	t.Run("without", func(t *testing.T) {
		w := newWorld(t, 3)
		w.told = noTerm
		w.move(w.regions[0], w.nodes[0])
		test(t, sceneIn(w))
	})
}

// withAnyUsurper also runs it with a usurper that has split its regions, and so has the highest version, and with one that
// has the highest term too.
func withAnyUsurper(t *testing.T, test func(*testing.T, *scene)) {
	withAndWithoutRanks(t, test)
	t.Run("split", func(t *testing.T) {
		s := newScene(t)
		s.usurped.version = 100
		test(t, s)
	})
	t.Run("split and elected", func(t *testing.T) {
		s := newScene(t)
		s.usurped.version, s.usurped.term = 100, 100
		test(t, s)
	})
}

// hearEvents lets the feed hear every stream, but no answer.
func (s *scene) hearEvents() {
	for _, l := range s.feed.links {
		l.flush()
		l.receive(len(l.batches))
	}
}

func TestOfTwoStoresThatOfferKeysTheirOwnerIsFollowed(t *testing.T) {
	withAndWithoutRanks(t, func(t *testing.T, s *scene) {
		disputed := s.feed.watch(span{leftKey, middle})
		s.c.usurp(disputed.span)
		for range 5 {
			written := s.write(leftKey, s.c, s.a, s.b)
			require.Equal(t, written, s.feed.keys[leftKey].delivered)
			require.Greater(t, disputed.Resolved(), written)
		}

		s.c.drop(disputed.span)
		s.feed.sync()
		s.leaderOf = func(int) uint64 { return 0 }
		require.Equal(t, s.step(), s.whole.Resolved())
		require.Equal(t, frontier.Ticking, s.feed.frontier.Holders(disputed.keys(), 1)[0].Cause)
	})
}

func TestKeysLeaveAStoreThatNeverFindsOutThatItIsDeposed(t *testing.T) {
	withAndWithoutRanks(t, func(t *testing.T, s *scene) {
		lost := s.regionOf(leftKey)
		s.recoverRegion(lost, true)
		s.adopt(lost, s.c)
		s.feed.sync(s.c)
		written := s.write(leftKey, s.a, s.b, s.a, s.c, s.a)
		require.Equal(t, s.step(), s.whole.Resolved())
		require.Equal(t, written, s.feed.keys[leftKey].delivered)
	})
}

func TestTheFirstStoreThatANewFeedHearsNeedNotBeAlone(t *testing.T) {
	withAndWithoutRanks(t, func(t *testing.T, s *scene) {
		s.c.usurp(s.left.span)
		s.feed = s.addFeed().start(region.Range{}, s.clock)
		left := s.feed.watch(s.left.span)
		written := s.write(leftKey, s.c, s.c, s.a)
		require.Equal(t, written, s.feed.keys[leftKey].delivered)
		require.Greater(t, left.Resolved(), written)
	})
}

func TestALoneOfferNeedsNoMap(t *testing.T) {
	for name, between := range map[string]func(*scene){
		"heard in order":                 func(s *scene) { s.feed.sync(s.a) },
		"heard before the giver's leave": func(s *scene) { s.feed.sync(s.c) },
	} {
		t.Run(name, func(t *testing.T) {
			withAndWithoutRanks(t, func(t *testing.T, s *scene) {
				s.leaderOf = func(int) uint64 { return s.a.id }
				s.tick()
				s.move(s.regionOf(leftKey), s.c)
				between(s)
				s.feed.sync()
				require.Equal(t, s.step(), s.whole.Resolved())
			})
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
			s.told = pick(s, []func(uint64) uint64{trueTerm, noTerm})
			s.move(s.regions[0], s.nodes[0])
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
	if s.leaderOf = s.ownerOf; s.usurped.version > 0 {
		// The map and the ranks disagree, so the keys stand still until then.
		s.step()
		s.c.drop(everything)
		s.feed.sync()
	}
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
			withAnyUsurper(t, func(_ *testing.T, s *scene) {
				s.c.usurp(s.left.span)
				s.feed = s.addFeed().start(region.Range{}, s.clock)
				left := s.feed.watch(s.left.span)
				meanwhile(s)
				s.outlast(s.c)
				s.requireRecovery(left)
			})
		})
	}
}

func TestAStoreThatTheMapRefusedGetsNoKeysWhenTheirLeaderIsOutOfReach(t *testing.T) {
	withAnyUsurper(t, func(_ *testing.T, s *scene) {
		s.outlast(s.b)
		s.c.usurp(s.left.span)
		s.write(leftKey, s.c)
		s.feed.links[0].drop()
		s.outlast(s.c)
		s.requireRecovery(s.left)
	})
}

func TestAStoreThatTheMapRefusedIsNotTakenForTheHeirOfALeaderThatIsHeardLate(t *testing.T) {
	withAnyUsurper(t, func(_ *testing.T, s *scene) {
		s.outlast(s.b)
		s.c.usurp(s.left.span)
		s.write(leftKey, s.c)
		s.tick(s.a)
		s.move(s.regionOf(leftKey), s.b)
		s.feed.sync(s.a)
		s.outlast(s.c)
		s.requireRecovery(s.left)
	})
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
			withAnyUsurper(t, func(_ *testing.T, s *scene) {
				s.outlast(s.b)
				s.step()
				l := s.feed.links[interrupt(s).id-1]
				l.flush()
				l.receive(len(l.batches))
				s.c.usurp(s.left.span)
				s.outlast(s.c)
				s.requireRecovery(s.left)
			})
		})
	}
}

// A server that is short of cores takes longer over each answer than a region stays on its store.
func TestARegionThatIsOfferedAgainBeforeEachAnswerIsAppliedStillAdvances(t *testing.T) {
	s := newScene(t)
	moving := s.regionOf(leftKey)
	s.move(moving, s.b)
	s.feed.sync(s.a)
	for hop := range 10 {
		written, now, next := s.put(leftKey), s.tick(), []*node{s.c, s.b}[hop%2]
		s.leaderOf = func(int) uint64 { return next.id }
		l := s.feed.links[moving.owner.id-1]
		s.hearEvents()
		require.True(t, l.ask())
		l.serve()
		s.move(moving, next)
		s.hearEvents()
		l.hear(0)
		l.applyAnswers()
		require.Equal(t, written, s.feed.keys[leftKey].delivered)
		require.Equal(t, now, s.left.Resolved())
	}
}

// unheard are the ways in which a feed can hear nothing more of a's keys.
var unheard = map[string]func(*scene){
	"its events are held up":   func(*scene) {},
	"its connection is broken": func(s *scene) { s.feed.links[0].drop() },
	"its stream has a gap":     func(s *scene) { s.disconnect(s.a)() },
}

func TestNoStorePassesALeaderThatIsUnheard(t *testing.T) {
	for name, silence := range unheard {
		t.Run(name, func(t *testing.T) {
			withAnyUsurper(t, func(_ *testing.T, s *scene) {
				silence(s)
				s.outlast(s.c)
				s.c.usurp(s.left.span)
				s.outlast(s.c)
				s.requireRecovery(s.left)
			})
		})
	}
}

func TestATakeoverWaitsForItsReportAndNoLonger(t *testing.T) {
	for name, silence := range unheard {
		t.Run(name, func(t *testing.T) {
			withAndWithoutRanks(t, func(t *testing.T, s *scene) {
				lost, stood := s.regionOf(leftKey), s.left.Resolved()
				silence(s)
				s.a.paused, s.leaderOf = true, func(int) uint64 { return s.a.id }
				s.depose(lost, true)
				s.adopt(lost, s.c)
				s.outlast(s.c)
				require.Equal(t, stood, s.left.Resolved())

				s.leaderOf = s.ownerOf
				written := s.write(leftKey, s.c)
				require.Greater(t, s.left.Resolved(), written)
				require.Equal(t, written, s.feed.keys[leftKey].delivered)
				s.a.paused = false
				require.Equal(t, s.step(), s.whole.Resolved())
			})
		})
	}
}

func TestAMapThatIsLateGivesNoKeysBackToADeposedStoreThatTicks(t *testing.T) {
	s := newScene(t)
	s.leaderOf = func(int) uint64 { return s.a.id }
	lost := s.regionOf(leftKey)
	s.recoverRegion(lost, true)
	s.adopt(lost, s.c)
	s.feed.sync(s.c)
	s.outlast(s.a)
	s.requireRecovery(s.left)
}

func TestKeysWhoseRanksStartAgainGoByTheMap(t *testing.T) {
	s := newScene(t)
	s.feed.links[s.b.id-1].drop()
	granted := s.regionOf(rightKey)
	s.depose(granted, true)
	granted.version, granted.term = 1, 0
	s.adopt(granted, s.c)
	now := s.tick(s.c)
	s.feed.sync(s.c)
	require.Equal(t, now, s.right.Resolved())
}

func TestAnOwnerWhoseRegionHasSplitRegainsItsKeysFromACopyThatHasToo(t *testing.T) {
	s := newScene(t)
	s.split(leftKey)
	s.must(s.c.store.Adopt(storefeed.Handover{Range: s.left.keys(), Epoch: region.Epoch{Version: 2}, Term: 1}))
	s.feed.sync()
	s.step(s.a)
	s.outlast(s.c)
	s.requireRecovery(s.left)
}

func TestANewFeedCatchesARegionThatMovesOnBeforeEachLookup(t *testing.T) {
	s := newScene(t)
	s.feed = s.addFeed().start(s.left.keys(), s.clock)
	left, moving, now := s.feed.watch(s.left.span), s.regionOf(leftKey), s.tick()
	for _, next := range []*node{s.b, s.c} {
		asked := moving.owner
		s.leaderOf = func(int) uint64 {
			if moving.owner == asked {
				s.move(moving, next)
			}
			return next.id
		}
		s.feed.sync(asked)
	}
	require.Equal(t, now, left.Resolved())
}

// A frozen store with too high a rank holds its keys up, so progress is required only once all have ticked.
func TestTermsAtRandomLoseNothing(t *testing.T) {
	for seed := *first; seed < *first+*seeds/10; seed++ {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			s := newStorm(t, seed)
			s.told = func(uint64) uint64 { return s.rng.Uint64N(8) }
			for range 4000 {
				s.step()
			}
			s.calm = true
			s.heal(nil)
			s.tick()
			s.settle()
		})
	}
}

func TestTermsAtRandomHoldNothingUpOnceAFrozenStoreIsGivenUp(t *testing.T) {
	for seed := *first; seed < *first+*seeds/10; seed++ {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			s := newStorm(t, seed)
			s.told, s.givesUp = func(uint64) uint64 { return s.rng.Uint64N(8) }, true
			for range 4 {
				for range 1000 {
					s.step()
				}
				s.converge()
				s.settle()
			}
		})
	}
}

func TestNeighboursOfDifferentRanksAreTakenOverTogether(t *testing.T) {
	s := newScene(t)
	s.regionOf(rightKey).version += 10
	s.move(s.regionOf(rightKey), s.a)
	s.feed.sync(s.b, s.a)
	s.a.paused = true
	for _, lost := range s.regions {
		s.depose(lost, true)
		s.adopt(lost, s.c)
	}
	require.Equal(t, s.step(), s.whole.Resolved())
}
