package feedsim

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// lacksRoom reports whether a test's feeds have no room for reports.
func lacksRoom(t *testing.T) bool { return strings.HasPrefix(t.Name(), "TestWithNoRoomForReports/") }

func TestWithNoRoomForReports(t *testing.T) {
	t.Run("a replaced store", TestAStoreThatTheMapHasReplacedIsNotFollowed)
	t.Run("heard reports", TestNoWriteIsPassedOnceItsLeadersReportIsHeard)
	t.Run("late reports", TestReportsThatAreHeardLateHoldNothingUp)
	t.Run("a report that overtakes an answer", reportThatOvertakesAnAnswer)
	t.Run("stray handovers", TestNoWriteIsPassedForAStrayHandover)
}

func reportThatOvertakesAnAnswer(t *testing.T) {
	s := newScene(t)
	moved, l := s.regionOf(leftKey), s.feed.links[s.c.id-1]
	s.stubborn = true
	s.move(moved, s.c)
	s.hearEvents()
	require.True(t, l.ask())
	l.serve()
	s.depose(moved, true)
	s.adopt(moved, s.b)
	s.announce(moved)
	l.hear(0)
	require.True(t, l.applyAnswers())
	both := s.feed.watch(moved.span)
	written := s.write(leftKey, s.c, s.c)
	require.Less(t, both.Resolved(), written)
}
