package feedsim

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestARegionAdvancesThoughItMovesBeforeItsWholeHistoryCanBeRead(t *testing.T) {
	s := newScene(t)
	moving, reconnect := s.regionOf(leftKey), s.disconnect(s.a)
	for key := range middle {
		s.put(key)
	}
	written := s.tick()
	// Its history has six changes, and it moves after every third that is read.
	moves := 0
	s.meanwhile = func() {
		if (s.a.read+s.c.read)/3 > moves {
			s.move(moving, []*node{s.c, s.a}[moves%2])
			moves++
			require.Less(t, moves, 100, "no read gets any further")
		}
	}
	reconnect()
	for range 10 {
		s.step()
	}
	require.Positive(t, moves)
	require.GreaterOrEqual(t, s.left.Resolved(), written)
}
