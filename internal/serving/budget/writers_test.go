package budget

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/fairshare"
)

func TestWritersThatLeakCallsOnManyConnectionsAreBounded(t *testing.T) {
	few := limits
	few.OpenBytes = 32 << 20
	run(t, few, func(t *testing.T, r *rig) {
		const callBytes, calls = 16 << 10, 200
		open := func(calls int) context.Context {
			ctx := r.join()
			for range calls {
				ClientOf(ctx).Writes()
				ClientOf(ctx).Grow(callBytes)
			}
			return ctx
		}
		before := open(2)
		var leaking []context.Context
		for range 100 {
			leaking = append(leaking, open(calls))
		}
		after, held := open(2), 0
		for _, ctx := range leaking {
			if ctx.Err() == nil {
				held += calls * callBytes
			}
		}
		require.LessOrEqual(t, held, 2*few.OpenBytes)
		require.NoError(t, before.Err())
		require.NoError(t, after.Err())
	})
}

func TestAWriterIsClosedForReadersOnlyOnceItTakesMoreThanAllItsWritesCan(t *testing.T) {
	few := limits
	few.OpenBytes = 32 << 20
	run(t, few, func(t *testing.T, r *rig) {
		store := r.join()
		for range 1024 {
			ClientOf(store).Writes()
			ClientOf(store).Grow(16 << 10)
		}
		for range 100 {
			ClientOf(r.join()).Grow(1 << 20)
		}
		require.NoError(t, store.Err())
		for range 8 {
			ClientOf(store).Grow(1 << 20)
		}
		require.Error(t, store.Err())
	})
}

func TestATenantsManyLightConnectionsCostNoOtherItsPlace(t *testing.T) {
	few := limits
	few.Connections = 200
	run(t, few, func(t *testing.T, r *rig) {
		heavier := r.join()
		ClientOf(heavier).Claim(fairshare.NewClaimant(4, true))
		ClientOf(heavier).Grow(32 << 10)
		for range 2000 {
			ClientOf(r.join()).Claim(fairshare.NewClaimant(8, true))
		}
		require.NoError(t, heavier.Err())
	})
}
