package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestACopyThatIsDeletedInASurveyStaysListed(t *testing.T) {
	for _, left := range []state{stateOf(7, "b", "c", 2, 3, 2), stateOf(6, "a", "c", 3, 3, 2)} {
		s := idleStore(t, stateOf(7, "b", "d", 1, 1, 1, 2))
		s.folder.Standing.Paused = true
		s.group(7).dropIfLeftOut(left)
		require.Empty(t, s.copies)
		_, err := s.admit(&snapshot{State: stateOf(8, "c", "d", 2, 1, 1, 2)})
		require.NoError(t, err)
		_, err = s.admit(&snapshot{State: stateOf(8, "c", "e", 3, 1, 1, 2)})
		require.ErrorContains(t, err, "survey")
	}
}

// standIn handles an idle store's events while a call runs, and saves nothing.
func standIn(s *store, call func() error, afterEach func()) error {
	done := make(chan error)
	go func() { done <- call() }()
	for {
		select {
		case err := <-done:
			return err
		case event := <-s.events:
			event()
			for _, show := range s.results {
				show()
			}
			s.results = nil
			afterEach()
		}
	}
}

func TestARemovedCopyIsListedAndKept(t *testing.T) {
	s := idleStore(t, stateOf(7, "a", "b", 1, 3, 2))
	require.NoError(t, standIn(s, func() error {
		listed, err := holder{s}.join(1, 1, nil)
		if len(listed) != 1 || !listed[0].Doubted {
			t.Errorf("it lists %+v", listed)
		}
		return err
	}, func() {}))
	require.Len(t, s.copies, 1)
}

func TestAFormerPeerJoinsNoRegionInASurvey(t *testing.T) {
	s := idleStore(t, stateOf(7, "a", "b", 1, 1, 1, 2))
	s.folder.Standing.Paused = true
	joining := stateOf(7, "a", "b", 1, 5, 2)
	joining.Conf.Learners = []uint64{1}
	for range 2 {
		_, err := s.admit(&snapshot{State: joining})
		require.ErrorContains(t, err, "survey")
		s.group(7).dropIfLeftOut(stateOf(7, "a", "b", 1, 3, 2))
	}
}

func TestAStoreTakesInASurveyWhatItListedAsOwed(t *testing.T) {
	s := idleStore(t, stateOf(7, "a", "b", 2, 1, 1, 2))
	first, second := stateOf(8, "b", "c", 2, 1, 1, 2), stateOf(9, "c", "d", 2, 1, 1, 2)
	answer := func(survey uint64, owed ...state) (listed int) {
		require.NoError(t, standIn(s, func() error {
			claims, err := holder{s}.join(1, survey, owed)
			listed = len(claims)
			return err
		}, func() {}))
		return listed
	}
	takes := func(st state) bool {
		_, err := s.admit(&snapshot{State: st})
		return err == nil
	}
	require.Equal(t, 2, answer(1, first))
	require.True(t, takes(first))
	require.Equal(t, 2, answer(1, first, second), "the first answer may be the one that counts")
	require.True(t, takes(first))
	require.False(t, takes(second))
	require.Equal(t, 2, answer(2, second, stateOf(6, "", "c", 3, 1, 1, 2)), "its copies must not overlap")
	require.False(t, takes(first))
	require.True(t, takes(second))
}
