package feedsim

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/frontier"
)

// announce lets every feed hear what the map has for a region's keys.
func (w *world) announce(r *modelRegion) {
	for _, f := range w.feeds {
		for key := r.lo; key < r.hi; key++ {
			f.frontier.Reported(w.mapped(key).Region)
		}
	}
}

// replace gives the left region to c. Its old owner never finds out.
func (s *scene) replace() *modelRegion {
	lost := s.regionOf(leftKey)
	s.recoverRegion(lost, true)
	s.adopt(lost, s.c)
	return lost
}

func TestAnHeirThatHasBeenHeardIsNotPassedWhateverItsTerm(t *testing.T) {
	for name, heir := range map[string]modelRegion{
		"an earlier term":         {version: 9, term: 0},
		"a term that is too high": {version: 2, term: 1 << 30},
		"such a version":          {version: 1 << 30, term: 0},
	} {
		for heard, hear := range map[string]func(*scene){
			"its answer": func(s *scene) { s.feed.sync(s.c) }, "only its offer": (*scene).hearEvents,
		} {
			t.Run(name+", "+heard, func(t *testing.T) {
				s := newScene(t)
				lost := s.regionOf(leftKey)
				lost.term = 6
				s.move(lost, s.a)
				s.step()
				lost.version, lost.term, s.leaderOf = heir.version, heir.term, func(int) uint64 { return s.a.id }
				s.replace()
				hear(s)
				for range 20 {
					s.write(leftKey, s.a)
				}
				s.requireRecovery(s.left)
			})
		}
	}
}

// An old copy that has split by itself looks just like an heir whose report is late.
func TestKeysWaitWhileAnotherStoreOutranksTheOneThatTheMapNames(t *testing.T) {
	for _, newFeed := range []bool{false, true} {
		s := newScene(t)
		s.usurped.version = 100
		if s.c.usurp(s.left.span); newFeed {
			s.feed = s.addFeed().start(region.Range{}, s.clock)
			s.left = s.feed.watch(s.left.span)
		}
		for range 5 {
			require.Greater(t, s.write(leftKey, s.c, s.c, s.a, s.b), s.left.Resolved())
		}
		require.Equal(t, frontier.Disputed, s.feed.frontier.Holders(s.left.keys(), 1)[0].Cause)
		s.requireRecovery(s.left)
	}
}

func TestAStoreThatTheMapHasReplacedIsNotFollowed(t *testing.T) {
	for name, hear := range map[string]func(*scene, *modelRegion){
		"watched": (*scene).announce,
		"listed": func(s *scene, _ *modelRegion) {
			s.feed.frontier.MissedReports()
			for _, key := range keysIn(s.feed.frontier.Attached()[0]) {
				s.feed.frontier.Listed(&s.mapped(key).Region)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			withAndWithoutRanks(t, func(t *testing.T, s *scene) {
				hear(s, s.replace())
				s.outlast(s.a)
				require.Equal(t, frontier.Replaced, s.feed.frontier.Holders(s.left.keys(), 1)[0].Cause)
				require.True(t, s.feed.frontier.Owners(s.left.keys(), s.clock, 1)[0].IsGap(), "its contents would be read")
				s.requireRecovery(s.left)
			})
		})
	}
}

func TestKeysInTransitGoOnlyToAStoreThatWasHandedThem(t *testing.T) {
	withAnyUsurper(t, func(_ *testing.T, s *scene) {
		moving, open := s.regionOf(leftKey), s.open(leftKey)
		s.release(moving)
		s.feed.sync()
		s.c.usurp(s.left.span)
		s.step()
		s.step()
		s.adopt(moving, s.b)
		s.commit(open)
		s.requireRecovery(s.left)
	})
}

// Deposed stores go on ticking, but feeds hear each report before its leader writes.
func TestNoWriteIsPassedOnceItsLeadersReportIsHeard(t *testing.T) {
	for seed := *first; seed < *first+*seeds/3; seed++ {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			s := newStorm(t, seed)
			leaders := make([]uint64, len(allKeys))
			s.stubborn, s.leaderOf = true, func(key int) uint64 { return leaders[key] }
			s.adopted = func(r *modelRegion) {
				for key := r.lo; key < r.hi; key++ {
					leaders[key] = r.owner.id
				}
				s.announce(r)
			}
			s.adopted(s.regions[0])
			for range 6000 {
				s.step()
			}
			s.stubborn, s.calm = false, true
			s.heal(nil)
			s.tick()
			s.settle()
		})
	}
}

func TestReportsThatAreHeardLateHoldNothingUp(t *testing.T) {
	for seed := *first; seed < *first+*seeds/6; seed++ {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			s, rng := newStorm(t, seed), rand.New(rand.NewPCG(seed, 2))
			var unheard []region.Region
			s.adopted = func(r *modelRegion) {
				unheard = append(unheard, region.Region{Range: r.keys(), Leader: r.owner.id, Epoch: region.Epoch{Version: r.version}, Term: r.term})
			}
			for range 4000 {
				if s.step(); len(unheard) > 0 && rng.IntN(100) == 0 {
					for _, f := range s.feeds {
						f.frontier.Reported(unheard[0])
					}
					unheard = unheard[1:]
				}
			}
			s.converge()
			s.settle()
		})
	}
}
