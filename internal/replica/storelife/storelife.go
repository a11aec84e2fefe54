// Package storelife says why a store cannot be drained or removed, or a rule met. The size index answers most of that, and a scan of the
// map the rest. The caller makes one check at a time, on a replica that is up to date.
package storelife

import (
	"context"
	"math"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/state"
)

// cluster is the stores that have not been removed, and what each store holds.
type cluster struct {
	stores map[uint64]*quarryv1.Store
	totals map[uint64]region.StoreTotal
}

func survey(ctx context.Context, m *state.Machine) (cluster, error) {
	c := cluster{map[uint64]*quarryv1.Store{}, map[uint64]region.StoreTotal{}}
	stores, _ := m.Stores(0, 0, math.MaxInt)
	for _, s := range stores {
		c.stores[s.GetId()] = s
	}
	totals, _, err := m.Map.StoreTotals(ctx, m.Map.Stats().Position)
	for _, total := range totals {
		c.totals[total.Store] = total
	}
	return c, err
}

// findSpan returns the first span that is wanted, or nil.
func findSpan(ctx context.Context, m *state.Machine, wanted func(*region.Span) bool) (found *region.Span, err error) {
	m.Map.Walk(region.Range{}, func(span *region.Span) bool {
		if wanted(span) {
			found = new(span.CloneSpan())
		}
		return found == nil && ctx.Err() == nil
	})
	return found, refusal.Unavailable.If(ctx.Err())
}
