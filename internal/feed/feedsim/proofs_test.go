package feedsim

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAStoreThatWasNeverRefusedProvesNoHandoverOfKeysInTransit(t *testing.T) {
	s := newScene(t)
	moving := s.regionOf(leftKey)
	// The wrong store has once been handed the keys by the same giver.
	for _, to := range []*node{s.c, s.a} {
		s.move(moving, to)
		s.step()
		s.step()
	}
	open := s.open(leftKey)
	s.release(moving)
	released := s.step()
	s.c.usurp(s.left.span)
	s.c.handOnWrongly(s.left.span, s.c)
	s.step()
	s.step()
	require.Less(t, s.left.Resolved(), released)
	s.c.drop(s.left.span)
	s.adopt(moving, s.b)
	s.commit(open)
	s.requireRecovery(s.left)
}

func TestAHandoverThatLeavesOutTheReportedLeaderProvesNothing(t *testing.T) {
	s := newScene(t)
	s.announce(s.replace())
	// No tick comes between the report and the release.
	s.a.handOnWrongly(s.left.span, s.b)
	for range 5 {
		require.Greater(t, s.write(leftKey, s.a, s.b), s.left.Resolved())
	}
	s.b.drop(s.left.span)
	s.requireRecovery(s.left)
}
