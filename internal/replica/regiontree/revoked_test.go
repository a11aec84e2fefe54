package regiontree

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRevokedRegionReturnsAtAnEarlierVersionOnlyWithAHigherCounter(t *testing.T) {
	s, earlier := newScene(t), at(66, "-m", 50, sized(7, 1))
	s.expect("saved", earlier)
	s.expect("saved", at(66, "-m", 51, sized(7, 1)))
	s.tree.Reset(earlier.Range)
	s.settle(at(3, "-m", 5))
	for range 2 {
		require.Contains(t, s.send(earlier), "outdated")
		s.restart()
	}
	s.expect("saved", at(66, "-m", 50, sized(8, 1)))
}

func TestRevokedReportStaysOutAfterASecondResetTakesItsID(t *testing.T) {
	s, wrong := newScene(t), at(3, "-m", 50)
	s.expect("saved", wrong)
	for range 2 {
		s.tree.Reset(wrong.Range)
		s.settle(at(3, "-m", 5))
	}
	for range 2 {
		require.Contains(t, s.send(wrong), "outdated")
		s.restart()
	}
}
