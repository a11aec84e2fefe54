package capture

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/wake"
)

func TestAHandshakeThatOutlastsAScanIsKeptForTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, 1, true)
		d := NewDirect(c, nil)
		defer d.Close()
		d.connect = func(ctx context.Context, host string, store uint64) (net.Conn, error) {
			if !wake.Sleep(ctx, 2*d.Timeouts.Detour) {
				return nil, ctx.Err()
			}
			return c.pipe(ctx, host, store)
		}
		_, err := d.TryScan(t.Context(), 1, nil, nil)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		time.Sleep(2 * d.Timeouts.Detour)
		kept := d.takeIdle(1)
		require.NotNil(t, kept)
		require.NoError(t, kept.Close())
	})
}
