package feedsim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
)

// handOnWrongly has a node that is not the owner of keys release them to one, at a rank above any other.
func (n *node) handOnWrongly(keys span, to *node) {
	handover := n.store.Release(keys.keys())
	handover.Epoch, handover.Term = region.Epoch{Version: 100}, 100
	n.world.must(to.store.Adopt(handover))
}

func TestAStoreThatTheMapHasReplacedProvesNoHandover(t *testing.T) {
	for _, toItself := range []bool{true, false} {
		s := newScene(t)
		s.announce(s.replace())
		s.write(leftKey, s.a)
		taker := s.b
		if toItself {
			taker = s.a
		}
		s.a.handOnWrongly(s.left.span, taker)
		for range 5 {
			require.Greater(t, s.write(leftKey, s.a, s.b), s.left.Resolved())
		}
		taker.drop(s.left.span)
		s.requireRecovery(s.left)
	}
}

func TestAStoreThatTheMapRefusedProvesNoHandoverOfKeysInTransit(t *testing.T) {
	s := newScene(t)
	s.c.usurp(s.left.span)
	s.step()
	s.step()
	moving, open := s.regionOf(leftKey), s.open(leftKey)
	s.release(moving)
	s.step()
	s.c.handOnWrongly(s.left.span, s.c)
	s.step()
	require.Greater(t, s.step(), s.left.Resolved())
	s.c.drop(s.left.span)
	s.adopt(moving, s.b)
	s.commit(open)
	s.requireRecovery(s.left)
}

func TestARegionThatMovesOnBeforeEachLookupAdvancesByItsReportsAlone(t *testing.T) {
	s := newScene(t)
	moving := s.regionOf(leftKey)
	move := func(to *node) {
		s.release(moving)
		moving.handover.Promised, moving.handover.Proof = 0, nil
		s.adopt(moving, to)
		s.announce(moving)
	}
	move(s.b)
	s.feed.sync(s.a)
	for hop := range 10 {
		written, now := s.put(leftKey), s.tick()
		l := s.feed.links[moving.owner.id-1]
		s.hearEvents()
		require.True(t, l.ask())
		next := []*node{s.c, s.b}[hop%2]
		s.leaderOf = func(int) uint64 {
			if moving.owner != next {
				move(next)
			}
			return next.id
		}
		l.serve()
		require.Same(t, next, moving.owner)
		s.hearEvents()
		l.hear(0)
		l.applyAnswers()
		require.Equal(t, written, s.feed.keys[leftKey].delivered)
		require.Equal(t, now, s.left.Resolved())
	}
}
