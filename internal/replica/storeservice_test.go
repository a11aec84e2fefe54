package replica

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
)

func TestADrainOrRemovalWaitsForAnotherCheckOnlyUntilItsDeadline(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newStoreService(nil)
		require.True(t, s.checking.TryAcquire(1))
		soon := func() context.Context {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			t.Cleanup(cancel)
			return ctx
		}
		_, err := s.DrainStore(soon(), &quarryv1.DrainStoreRequest{Store: 1})
		require.ErrorContains(t, err, "deadline exceeded")
		_, err = s.RemoveStore(soon(), &quarryv1.RemoveStoreRequest{Store: 1})
		require.ErrorContains(t, err, "deadline exceeded")
	})
}
