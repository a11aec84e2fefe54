package regiontree

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestALateCopyOfAnEarlierVersionEvictsNoOwnerBetweenTwoGaps(t *testing.T) {
	s, earlier := newScene(t), at(66, "a-z", 50, sized(1, 1))
	s.expect("saved", earlier)
	s.expect("saved", at(66, "a-z", 51, sized(2, 1)))
	s.tree.Reset(earlier.Range)
	earlier = s.sentNow(earlier)
	s.settle(at(2, "f-m", 1))
	require.Contains(t, s.send(earlier), "outdated")
	require.Contains(t, s.send(s.sentNow(earlier)), "saved", "only an owner sends it again after a refusal")
}
