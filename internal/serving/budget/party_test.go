package budget

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/fairshare"
)

// crowd has so many connections read without pause, each once it has been introduced, and returns the work that they get together.
func (r *rig) crowd(connections int, cost time.Duration, introduce func(i int, c *Client)) *atomic.Int64 {
	worked := new(atomic.Int64)
	read := func(ctx context.Context) {
		for _, err := work(ctx, cost); err == nil && ctx.Err() == nil; _, err = work(ctx, cost) {
			worked.Add(int64(cost))
		}
	}
	for i := range connections {
		ctx := r.join()
		introduce(i, ClientOf(ctx))
		for range 16 {
			r.running.Go(func() { read(ctx) })
		}
	}
	return worked
}

func requireEqualWork(t *testing.T, a, b *atomic.Int64) {
	time.Sleep(time.Second)
	a.Store(0)
	b.Store(0)
	time.Sleep(2 * time.Second)
	require.InEpsilon(t, a.Load(), b.Load(), 0.3)
}

func holder(number int) fairshare.Claimant { return fairshare.NewClaimant(uint64(number)<<2, true) }

func TestATenantGainsNoTurnsByOpeningMoreConnections(t *testing.T) {
	for _, cost := range []time.Duration{90 * time.Microsecond, time.Millisecond} {
		run(t, limits, func(t *testing.T, r *rig) {
			many := r.crowd(100, cost, func(_ int, c *Client) { c.Claim(holder(1)) })
			requireEqualWork(t, many, r.crowd(2, cost, func(_ int, c *Client) { c.Claim(holder(2)) }))
			r.mu.Lock()
			defer r.mu.Unlock()
			require.Equal(t, 2, len(r.lanes[small].parties.waiting)+len(r.lanes[large].parties.waiting))
		})
	}
}

func TestTheClustersOwnReadsHaveHalfOfALaneHoweverManyRoutersAsk(t *testing.T) {
	for _, cost := range []time.Duration{90 * time.Microsecond, time.Millisecond} {
		for _, holders := range []int{1, 100} {
			run(t, limits, func(t *testing.T, r *rig) {
				routers := r.crowd(100, cost, func(i int, c *Client) { c.Claim(holder(i % holders)) })
				requireEqualWork(t, routers, r.crowd(3, cost, func(_ int, c *Client) { c.ServeCluster() }))
			})
		}
	}
}
