package storelife

import (
	"context"
	"maps"
	"slices"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/planner"
	"quarry.example/quarry/server/internal/replica/state"
)

// CheckDrain says why a drain could not finish beside those under way, as things stand. It asks the planner.
func CheckDrain(ctx context.Context, m *state.Machine, id uint64) error {
	c, err := survey(ctx, m)
	if err != nil || c.stores[id] == nil {
		return err
	}
	var stores []client.Store
	var copies uint64
	for _, store := range slices.Sorted(maps.Keys(c.stores)) {
		s := c.stores[store]
		if store == id || s.GetDraining() {
			copies += c.totals[store].PeerRegions
		}
		stores = append(stores, client.Store{
			ID: store, Labels: s.GetLabels(), KeepsClaims: s.GetKeepsClaims(), Draining: s.GetDraining(), Cordoned: s.GetCordoned(), Down: s.GetDown(),
			Capacity: s.GetCapacityBytes(), Available: s.GetAvailableBytes(), TakesOrders: s.GetTakesOrders(),
		})
	}
	// An empty store matters only as a taker.
	if takes := c.stores[id].GetTakesOrders() && !c.stores[id].GetDown(); copies == 0 || c.totals[id].PeerRegions == 0 && !takes {
		return nil
	}
	rehearsal := planner.NewRehearsal(id, copies, stores, Rules(m))
	if _, err := findSpan(ctx, m, func(span *region.Span) bool {
		if !span.IsGap() {
			rehearsal.Add(&span.Region)
		}
		return false
	}); err != nil {
		return err
	}
	if err := rehearsal.Check(); err != nil {
		return refusal.Invalid.Because("store %d cannot be drained: %v", id, err)
	}
	return nil
}
