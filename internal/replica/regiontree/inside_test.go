package regiontree

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestALateCopyEvictsNoOwnerBetweenItsEnds(t *testing.T) {
	for counter := range uint64(2) {
		s, wrong := newScene(t), at(66, "a-z", 50, sized(counter, 1))
		s.expect("saved", wrong)
		s.tree.Reset(wrong.Range)
		s.settle(at(2, "f-m", 1))
		require.Contains(t, s.send(wrong), "outdated", "its ends are gaps")
		s.settle(at(1, "a-f", 1))
		s.settle(at(3, "m-z", 1))
		s.now += 60_000
		s.expect("saved", at(2, "f-m", 1, sized(9, 1)))
		require.Contains(t, s.send(wrong), "outdated", "its ends are silent")
	}
}
