// Package storelife says why a store cannot be drained or removed. The size index answers most of that, and a scan of the
// map the rest. The caller makes one check at a time, on a replica that is up to date.
package storelife

import (
	"context"
	"math"
	"slices"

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

func (c cluster) obeys(store uint64) bool {
	return c.stores[store].GetTakesOrders() && !c.stores[store].GetDown()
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

// CheckDrain says why a drain could not finish beside those under way, as things stand.
func CheckDrain(ctx context.Context, m *state.Machine, id uint64) error {
	c, err := survey(ctx, m)
	if err != nil || c.stores[id] == nil {
		return err
	}
	leaves := func(store uint64) bool { return store == id || c.stores[store].GetDraining() }
	var leaving, regions, copies uint64
	for store, total := range c.totals {
		if regions, copies = regions+total.LeaderRegions, copies+total.PeerRegions; leaves(store) {
			leaving += total.PeerRegions
		}
	}
	// An empty store matters only as a taker.
	if leaving == 0 || c.totals[id].PeerRegions == 0 && !c.obeys(id) {
		return nil
	}
	// A region has one peer more while it moves, so the mean is rounded.
	peers := (2*copies + regions - 1) / (2 * regions)
	demand := newDemand(c, leaves, int(peers))
	stuck, err := findSpan(ctx, m, func(r *region.Span) bool {
		demand.add(&r.Region)
		return slices.Contains(r.Peers, id) && !c.obeys(r.Leader)
	})
	takers := uint64(len(demand.free))
	switch held, room := demand.tightest(); {
	case err != nil:
		return err
	case stuck != nil:
		return refusal.Invalid.Because("store %d cannot be drained: store %d leads its region %d, and is down or takes no orders", id, stuck.Leader, stuck.ID)
	case takers < peers:
		return refusal.Invalid.Because("store %d cannot be drained: regions have %d peers, and only %d other stores are up and take orders", id, peers, takers)
	case room < held:
		return refusal.Invalid.Because("store %d cannot be drained: it and any that are draining hold %.0f bytes that must move, and the stores without a copy of those have room for %.0f of them", id, held, room)
	case demand.unfit != 0:
		return refusal.Invalid.Because("store %d cannot be drained: too few other stores have room for region %d, which must move: split it, or add a store", id, demand.unfit)
	default:
		return nil
	}
}
