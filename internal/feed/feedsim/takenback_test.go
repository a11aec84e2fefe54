package feedsim

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/frontier"
	"quarry.example/quarry/storefeed"
)

// strayHandover releases a region, and returns a copy of its handover for a store that will not be its owner.
func (w *world) strayHandover(r *modelRegion, laterBy uint64) storefeed.Handover {
	w.release(r)
	stray := r.handover
	stray.Epoch, stray.Term = region.Epoch{Version: r.version}, r.term+laterBy
	return stray
}

// The giver is not heard again after it has left the keys. Their taker keeps them, and never reports.
func TestAGiverThatTakesItsKeysBackIsNotPassed(t *testing.T) {
	for _, late := range []bool{false, true} {
		for _, termsLater := range []uint64{0, 1, 3} {
			t.Run(fmt.Sprint("adopted late: ", late, ", terms later: ", termsLater), func(t *testing.T) {
				s := newScene(t)
				r := s.regionOf(leftKey)
				s.leaderOf = func(int) uint64 { return s.a.id }
				stray := s.strayHandover(r, 2)
				if !late {
					s.must(s.c.store.Adopt(stray))
				}
				s.step()
				r.term += termsLater - 1
				s.adopt(r, s.a)
				if termsLater > 0 { // Otherwise nothing changes in the map.
					s.announce(r)
				}
				if late {
					s.must(s.c.store.Adopt(stray))
				}
				for range 5 {
					written := s.write(leftKey, s.c)
					require.Greater(t, written, s.left.Resolved())
				}
				s.c.drop(r.span)
				s.requireRecovery(s.left)
			})
		}
	}
}

func TestKeysThatWaitForTheirGiversTickSaySo(t *testing.T) {
	s := newScene(t)
	s.leaderOf = func(int) uint64 { return s.a.id }
	s.move(s.regionOf(leftKey), s.c)
	both := s.step()
	s.step(s.b, s.c)
	require.Equal(t, both, s.left.Resolved())
	s.requireHolder(frontier.Replaced, s.c)
	require.True(t, s.feed.frontier.Owners(s.left.keys(), s.clock, 1)[0].IsGap(), "its contents would be read")

	s.leaderOf = s.ownerOf
	require.Equal(t, s.step(s.b, s.c), s.left.Resolved())
}

// One store adopts copies of the others' handovers, and ticks. Feeds hear each change of the map before its leader writes.
func TestNoWriteIsPassedForAStrayHandover(t *testing.T) {
	for seed := *first; seed < *first+*seeds/3; seed++ {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			s := newStorm(t, seed)
			r, wrong := s.regions[0], s.nodes[2]
			s.leaderOf, s.told, s.calm, s.feeds = s.ownerOf, trueTerm, true, s.feeds[:1]
			s.feeds[0].sync()
			s.calm = false
			s.steps = []func(){s.tickStep, s.tickStep, s.feeds[0].advance}
			for range 12 {
				s.steps = append(s.steps, s.linkStep)
			}
			var stray storefeed.Handover
			var history [][]region.Change
			for i := range 100 {
				switch giver := r.owner; {
				case i == 0 || s.oneIn(2):
					stray, history = s.strayHandover(r, 1+s.rng.Uint64N(3)), slices.Clone(s.committed)
					if s.oneIn(2) {
						r.term--
						s.adopt(r, giver)
					} else {
						s.adopt(r, pick(s, s.nodes[:2]))
						s.announce(r)
					}
				case s.oneIn(3):
					wrong.drop(everything)
				default:
					wrong.drop(everything)
					wrong.disk = slices.Clone(history)
					s.must(wrong.store.Adopt(stray))
				}
				for range s.rng.IntN(300) {
					if s.step(); s.oneIn(50) {
						s.put(s.key())
					}
				}
			}
			wrong.drop(everything)
			s.calm = true
			s.tick()
			s.settle()
		})
	}
}

func TestAGapInTheMapPassesNoGiver(t *testing.T) {
	s := newScene(t)
	r := s.regionOf(leftKey)
	s.leaderOf = func(int) uint64 { return 0 }
	s.must(s.c.store.Adopt(s.strayHandover(r, 2)))
	require.Equal(t, s.step(), s.left.Resolved())
	s.adopt(r, s.a)
	for range 5 {
		written := s.write(leftKey, s.c)
		require.Greater(t, written, s.left.Resolved())
	}
	s.c.drop(r.span)
	s.requireRecovery(s.left)
}

func TestAnOldLeadersLastAnswerPassesNoLeaderThatWasReportedInBetween(t *testing.T) {
	for _, heardToLeave := range []bool{false, true} {
		s := sceneIn(newWorld(t, 4))
		r := s.regionOf(leftKey)
		s.move(r, s.b)
		s.feed.sync(s.a)
		s.announce(r)
		s.announce(s.replace())
		s.requireLastAnswerPassesNothing(s.b, func() {
			s.move(r, s.nodes[3])
			if s.announce(r); heardToLeave {
				s.tick(s.c)
				l := s.feed.links[s.c.id-1]
				l.flush()
				l.receive(len(l.batches))
			}
		})
	}
}

func TestAnOldLeadersLastAnswerPassesNoStoreThatLeadsAgain(t *testing.T) {
	for _, merged := range []bool{false, true} {
		s := newScene(t)
		r := s.replace()
		s.announce(r)
		s.write(leftKey, s.a)
		s.a.drop(r.span)
		s.feed.sync(s.a)
		s.recoverRegion(r, true)
		if s.adopt(r, s.a); merged {
			reported := s.mapped(0).Region
			s.feed.frontier.Reported(reported)
			reported.Range = r.keys()
			s.feed.frontier.Reported(reported)
		} else {
			s.announce(r)
		}
		s.requireLastAnswerPassesNothing(s.c, func() {})
	}
}

// requireLastAnswerPassesNothing has a deposed store tick past a write, answer, and leave the keys before that is applied.
func (s *scene) requireLastAnswerPassesNothing(deposed *node, beforeAnswer func()) {
	written, l := s.put(leftKey), s.feed.links[deposed.id-1]
	hear := func() {
		l.flush()
		l.receive(len(l.batches))
	}
	s.tick(deposed)
	hear()
	beforeAnswer()
	require.True(s.t, l.ask())
	l.serve()
	deposed.drop(s.left.span)
	hear()
	l.hear(0)
	l.applyAnswers()
	require.Greater(s.t, written, s.left.Resolved())
	s.requireRecovery(s.left)
}
