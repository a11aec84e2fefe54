package feedsim

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/feed/frontier"
)

func TestKeysThatTwoStoresOfferStandStillUntilTheMapNamesOne(t *testing.T) {
	withAndWithoutRanks(t, func(t *testing.T, s *scene) {
		lost, stood := s.regionOf(leftKey), s.left.Resolved()
		s.leaderOf = func(int) uint64 { return 0 }
		// The old owner never finds out.
		s.recoverRegion(lost, true)
		s.adopt(lost, s.c)
		s.feed.sync(s.c)
		written := s.write(leftKey, s.a, s.b, s.c, s.a)
		require.Equal(t, stood, s.left.Resolved())
		require.Greater(t, s.right.Resolved(), written)
		s.requireHolder(frontier.Disputed, s.a)

		s.leaderOf = s.ownerOf
		require.Equal(t, s.step(), s.whole.Resolved())
		require.Equal(t, written, s.feed.keys[leftKey].delivered)
	})
}

func TestEachAdvanceOfDisputedKeysAsksTheMapAfresh(t *testing.T) {
	withAndWithoutRanks(t, func(t *testing.T, s *scene) {
		s.c.usurp(s.left.span)
		s.write(leftKey, s.c, s.a, s.c, s.a)
		elected := s.regionOf(leftKey)
		s.c.disk, elected.owner, elected.term = slices.Clone(s.committed), s.c, elected.term+1
		s.report()
		written := s.write(leftKey, s.a, s.a, s.c)
		require.Equal(t, written, s.feed.keys[leftKey].delivered)
	})
}

func TestKeysStopAtAnOfferThoughItsStoreIsSlowToAnswer(t *testing.T) {
	withAndWithoutRanks(t, func(_ *testing.T, s *scene) {
		lost, l := s.regionOf(leftKey), s.feed.links[s.c.id-1]
		s.recoverRegion(lost, true)
		s.adopt(lost, s.c)
		l.flush()
		l.receive(len(l.batches))
		s.outlast(s.a)
		s.requireRecovery(s.left)
	})
}

func TestAWrongStoresAnswerIsNotUsedOnceItHasLeftTheKeys(t *testing.T) {
	withAnyUsurper(t, func(t *testing.T, s *scene) {
		s.move(s.regionOf(leftKey), s.b)
		s.feed.sync(s.a)
		s.c.usurp(s.left.span)
		s.put(leftKey)
		s.tick()
		s.hearEvents()
		l := s.feed.links[s.c.id-1]
		require.True(t, l.ask())
		l.serve()
		s.c.drop(s.left.span)
		s.hearEvents()
		l.hear(0)
		l.applyAnswers()
		s.requireRecovery(s.left)
	})
}
