package budget

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestARoomForgetsThoseWhoNeitherHoldNorWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var r Room
		all := Share{Bytes: 10}
		release, err := r.Take(t.Context(), 20, Share{"first", 5}, all)
		require.NoError(t, err)
		require.False(t, r.Short(all))
		ctx, giveUp := context.WithCancel(t.Context())
		go func() { _, _ = r.Take(ctx, 1, Share{"second", 5}, all) }()
		synctest.Wait()
		require.True(t, r.Short(all))
		giveUp()
		synctest.Wait()
		release()
		require.Empty(t, r.shares)
	})
}
