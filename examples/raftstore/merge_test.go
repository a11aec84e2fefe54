package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A lone voter gets no message that would wake it.
func TestARegionThatFreezesJustAfterATickIsMerged(t *testing.T) {
	s := idleStore(t, stateOf(7, "a", "b", 1, 1, 1), stateOf(8, "b", "c", 1, 1, 1))
	left, right := s.group(7), s.group(8)
	for _, g := range s.copies {
		require.NoError(t, g.raft.Campaign())
		g.settle()
		g.serving = true
	}
	require.NoError(t, right.propose(command{Freeze: &freeze{Left: 7, Epoch: left.Epoch, Term: left.term}}))
	right.advance()
	require.Nil(t, right.Frozen)
	s.now = 1
	for range 2 {
		s.tick()
		right.settle()
		left.settle()
	}
	require.Equal(t, between("a", "c"), left.Range)
}
