// Package storelife says why a store cannot be drained or removed. The size index answers most of that, and a scan of the
// map the rest. The caller makes one check at a time, on a replica that is up to date.
package storelife

import (
	"bytes"
	"context"
	"math"
	"slices"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/regionmap"
	"quarry.example/quarry/server/internal/replica/state"
)

const spansPerHold = 1024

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

// findRegion returns the first of a store's regions that is wanted, without its keys, or else one with ID 0.
func findRegion(ctx context.Context, m *state.Machine, store uint64, wanted func(*region.Region) bool) (found region.Region, err error) {
	for next, more := []byte(nil), true; more && ctx.Err() == nil; {
		m.Map.Read(func(r *regionmap.Reader) {
			seen := 0
			more = false
			r.Scan(region.Range{Start: next}, func(span *region.Span) bool {
				if slices.Contains(span.Peers, store) && wanted(&span.Region) {
					found = region.Region{ID: span.ID, Leader: span.Leader}
					return false
				}
				if seen++; seen == spansPerHold && len(span.Range.End) > 0 {
					next, more = bytes.Clone(span.Range.End), true
				}
				return !more
			})
		})
	}
	return found, refusal.Unavailable.If(ctx.Err())
}

// CheckDrain says why a drain could not finish, as things stand.
func CheckDrain(ctx context.Context, m *state.Machine, id uint64) error {
	c, err := survey(ctx, m)
	held := c.totals[id].PeerBytes
	if err != nil || c.stores[id] == nil || c.totals[id].PeerRegions == 0 {
		return err
	}
	var takers, room, regions, copies uint64
	var stuck region.Region
	allObey := true
	for store, total := range c.totals {
		regions, copies, allObey = regions+total.LeaderRegions, copies+total.PeerRegions, allObey && (total.LeaderRegions == 0 || c.obeys(store))
	}
	if !allObey {
		if stuck, err = findRegion(ctx, m, id, func(r *region.Region) bool { return !c.obeys(r.Leader) }); err != nil {
			return err
		}
	}
	for store, s := range c.stores {
		if store == id || !c.obeys(store) || s.GetDraining() {
			continue
		}
		free := s.GetAvailableBytes() - min(s.GetAvailableBytes(), s.GetCapacityBytes()/region.SpareShare)
		if s.GetCapacityBytes() == 0 {
			free = held
		}
		takers, room = takers+1, room+min(free, held-room)
	}
	// A region has one peer more while it moves, so the mean is rounded.
	switch peers := (2*copies + regions - 1) / (2 * regions); {
	case stuck.ID != 0:
		return refusal.Invalid.Because("store %d cannot be drained: store %d leads its region %d, and is down or takes no orders", id, stuck.Leader, stuck.ID)
	case takers < peers:
		return refusal.Invalid.Because("store %d cannot be drained: regions have %d peers, and only %d other stores are up and take orders", id, peers, takers)
	case room < held:
		return refusal.Invalid.Because("store %d cannot be drained: it holds %d bytes, and the other stores have room for %d", id, held, room)
	default:
		return nil
	}
}

// CheckRemoval says what would be lost with a store, unless that has been accepted.
func CheckRemoval(ctx context.Context, m *state.Machine, id uint64, giveUpKeys bool) error {
	// Orders go first: a draining store gets no new ones, so what they bring it shows here or in the map.
	orders, _ := m.Orders(0, math.MaxInt)
	arriving := slices.ContainsFunc(orders, func(o *quarryv1.Order) bool {
		step := o.GetSteps()[o.GetStep()]
		return step.GetStore() == id && step.GetKind() != quarryv1.OrderStep_KIND_REMOVE_PEER
	})
	c, err := survey(ctx, m)
	switch s, regions := c.stores[id], c.totals[id].PeerRegions; {
	case err != nil || s == nil:
		return err
	case !s.GetDown() && regions > 0:
		return refusal.Invalid.Because("store %d is not down, and holds %d regions: drain it, and let `quarry rebalance --apply` move them", id, regions)
	case !s.GetDown() && arriving:
		return refusal.Invalid.Because("an order is still bringing a region to store %d: `quarry order list` shows it", id)
	case regions == 0 || giveUpKeys:
		return nil
	}
	last, err := findRegion(ctx, m, id, func(r *region.Region) bool {
		return !slices.ContainsFunc(r.Peers, func(peer uint64) bool { return peer != id && c.stores[peer] != nil })
	})
	if last.ID != 0 {
		return refusal.Invalid.Because("store %d has the last copy of some regions, such as %d: if it is gone for good, accept the loss of their keys with --give-up-keys", id, last.ID)
	}
	return err
}
