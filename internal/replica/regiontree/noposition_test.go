package regiontree

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// It counts its reports, but will never reach the counter of the wrong one that used its ID.
func TestAnOwnerWithNoPositionReturnsOnceTheOldCopyFallsSilent(t *testing.T) {
	s := newScene(t)
	owner, wrong, old := at(1, "a-z", 5, sized(1, 5)), at(1, "a-z", 50, sized(1000, 5)), at(3, "m-n", 2)
	s.expect("saved", owner)
	s.expect("saved", wrong)
	s.reset(owner.Range)
	s.settle(old)
	s.now += abandonedMillis - 1
	owner.Counter++
	require.Contains(t, s.send(owner), "outdated", "it may be a late copy of an earlier wrong report")
	s.now++
	require.Contains(t, s.send(wrong), "outdated")
	owner.Counter++
	s.expect("saved", owner)
}
