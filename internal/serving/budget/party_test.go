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
		})
	}
}

// redial has so many workers each dial anew for every read, and returns the work that they get together.
func (r *rig) redial(workers int, cost time.Duration, as fairshare.Claimant) *atomic.Int64 {
	worked := new(atomic.Int64)
	for range workers {
		r.running.Go(func() {
			for r.ctx.Err() == nil {
				ctx, leave := r.Join(r.ctx)
				ClientOf(ctx).Claim(as)
				if _, err := work(ctx, cost); err == nil {
					worked.Add(int64(cost))
				}
				leave()
			}
		})
	}
	return worked
}

func TestATenantGainsNoTurnsByDiallingAnewForEachRead(t *testing.T) {
	for _, introduce := range []func(int, *Client){func(_ int, c *Client) { c.Claim(holder(2)) }, func(_ int, c *Client) { c.ServeCluster() }} {
		run(t, limits, func(t *testing.T, r *rig) {
			requireEqualWork(t, r.redial(32, time.Millisecond, holder(1)), r.crowd(1, 3*time.Millisecond, introduce))
		})
	}
}

func TestATenantStillOwesForALongReadOnceItHasHungUp(t *testing.T) {
	run(t, limits, func(t *testing.T, r *rig) {
		requireEqualWork(t, r.redial(1, 20*time.Millisecond, holder(1)), r.crowd(1, time.Millisecond, func(_ int, c *Client) { c.Claim(holder(2)) }))
	})
}

func TestConnectionsThatComeAndGoStarveNoOtherOfTheSameHolder(t *testing.T) {
	run(t, limits, func(t *testing.T, r *rig) {
		r.redial(9, time.Millisecond, 0)
		kept := r.flood(2, time.Millisecond)
		time.Sleep(2 * time.Second)
		require.Greater(t, kept.Load(), int64(2*time.Second/25))
	})
}

func TestOnlyAFewPartiesAreKeptAfterTheirLastConnection(t *testing.T) {
	b := New(limits, nil)
	for i := range 10 * fewParties {
		ctx, leave := b.Join(t.Context())
		if ClientOf(ctx).Claim(holder(i)); i%2 == 0 {
			ClientOf(ctx).ServeCluster()
		}
		leave()
		require.Less(t, len(b.parties), fewParties+10)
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
