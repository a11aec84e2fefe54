package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// takeOverLate gives the left region to c once it has fallen behind on a, which has frozen. The feed hears the offer, and asks nothing yet.
func (s *scene) takeOverLate() {
	s.a.paused = true
	for range 30 {
		s.step()
	}
	lost := s.regionOf(leftKey)
	s.depose(lost, true)
	s.adopt(lost, s.c)
	s.hearEvents()
}

func TestAnHeirsKeysThatAreStartedAgainFromFurtherBackAreReadFromThere(t *testing.T) {
	s := newScene(t)
	began := s.clock
	written := s.put(leftKey)
	s.step()
	s.takeOverLate()
	s.feed.stop(s.left.span)
	left := s.feed.start(s.left.keys(), began).watch(s.left.span)
	require.Equal(t, s.step(), left.Resolved())
	require.Equal(t, written, s.feed.keys[leftKey].delivered)
}

func TestAChangeThatAnHeirCommitsBeforeItIsAskedWaitsForItsHistory(t *testing.T) {
	s := newScene(t)
	s.put(leftKey)
	s.takeOverLate()
	written := s.put(leftKey)
	s.hearEvents()
	require.Equal(t, s.step(), s.whole.Resolved())
	require.Equal(t, written, s.feed.keys[leftKey].delivered)
}
