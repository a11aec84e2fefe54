package feedsim

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAGiversReportIsIgnoredAfterAnUnreportedHandover(t *testing.T) {
	s := newScene(t)
	s.a.handOnWrongly(s.left.span, s.b)
	s.step()
	lost := s.regionOf(leftKey)
	s.announce(lost)
	now := s.step()
	require.Equal(t, now, s.left.Resolved())

	s.announce(s.replace())
	for range 5 {
		require.Greater(t, s.write(leftKey, s.a, s.b), s.left.Resolved())
	}
	s.b.drop(s.left.span)
	s.requireRecovery(s.left)
}

func TestAHandoverThatLeavesOutAReportedHeirOfLowerRankProvesNothing(t *testing.T) {
	s := newScene(t)
	lost := s.regionOf(leftKey)
	lost.version = 9
	s.move(lost, s.a)
	s.step()
	s.step()
	lost.version = 2
	s.announce(s.replace())
	s.a.handOnWrongly(s.left.span, s.b)
	for range 5 {
		require.Greater(t, s.write(leftKey, s.a, s.b), s.left.Resolved())
	}
	s.b.drop(s.left.span)
	s.requireRecovery(s.left)
}
