package hosted_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/feed/hosted"
)

func TestOnlyAStreamThatStallsLosesItsRoomAndOnlyToAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		host := hosted.New(nil, 20)
		enter := func(bytes int) (context.Context, *hosted.Stream) {
			ctx, s, err := host.Admit(t.Context(), "")
			require.NoError(t, err)
			context.AfterFunc(ctx, s.Close)
			require.NoError(t, s.Enter(ctx, bytes))
			return ctx, s
		}
		stalledLife, stalled := enter(10)
		busyLife, _ := enter(10)
		stalled.Writing()
		time.Sleep(30 * time.Second)
		require.NoError(t, stalledLife.Err(), "nobody needs its room")

		began := time.Now()
		enter(10)
		require.ErrorIs(t, context.Cause(stalledLife), hosted.ErrStalled)
		require.NoError(t, busyLife.Err())
		require.Less(t, time.Since(began), time.Second)

		// This needs more than there is, and so gets it all, once the others have had their time.
		enter(100)
		require.ErrorIs(t, context.Cause(busyLife), hosted.ErrStalled)
		require.InDelta(t, 60, time.Since(began).Seconds(), 1)
	})
}
