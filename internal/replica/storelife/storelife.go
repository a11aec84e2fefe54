// Package storelife says why a store cannot be drained or removed. Each check scans the whole map, in short
// holds of its lock, so the caller makes one at a time, on a replica that is up to date.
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

const spansPerHold = 128

// holdings is what one store has in the map.
type holdings struct {
	// stores has all that have not been removed.
	stores         map[uint64]*quarryv1.Store
	regions, bytes uint64
	// byPeers counts the regions by their number of peers.
	byPeers [region.MaxPeers + 1]uint64
	// lastCopies counts those whose other peers have been removed.
	lastCopies uint64
	// deafLeader is a store that leads one of them and cannot be given orders now, or 0.
	deafLeader uint64
}

func survey(ctx context.Context, m *state.Machine, id uint64) (*holdings, error) {
	h := &holdings{stores: map[uint64]*quarryv1.Store{}}
	stores, _ := m.Stores(0, 0, math.MaxInt)
	for _, s := range stores {
		h.stores[s.GetId()] = s
	}
	for next, more := []byte(nil), h.stores[id] != nil; more; {
		if err := ctx.Err(); err != nil {
			return nil, refusal.Unavailable.If(err)
		}
		m.Map.Read(func(r *regionmap.Reader) {
			seen := 0
			more = false
			r.Scan(region.Range{Start: next}, func(span *region.Span) bool {
				if slices.Contains(span.Peers, id) {
					h.add(id, &span.Region)
				}
				if seen++; seen == spansPerHold && len(span.Range.End) > 0 {
					next, more = bytes.Clone(span.Range.End), true
				}
				return !more
			})
		})
	}
	return h, nil
}

func (h *holdings) add(id uint64, r *region.Region) {
	h.regions, h.bytes = h.regions+1, h.bytes+r.Bytes
	h.byPeers[len(r.Peers)]++
	if !slices.ContainsFunc(r.Peers, func(peer uint64) bool { return peer != id && h.stores[peer] != nil }) {
		h.lastCopies++
	}
	if leader := h.stores[r.Leader]; !leader.GetTakesOrders() || leader.GetDown() {
		h.deafLeader = r.Leader
	}
}

// CheckDrain says why a drain could not finish, as things stand.
func CheckDrain(ctx context.Context, m *state.Machine, id uint64) error {
	h, err := survey(ctx, m, id)
	if err != nil || h.regions == 0 {
		return err
	}
	var takers, room uint64
	for _, s := range h.stores {
		if s.GetId() == id || !s.GetTakesOrders() || s.GetDown() || s.GetDraining() {
			continue
		}
		free := s.GetAvailableBytes() - min(s.GetAvailableBytes(), s.GetCapacityBytes()/region.SpareShare)
		if s.GetCapacityBytes() == 0 {
			free = h.bytes
		}
		takers, room = takers+1, room+min(free, h.bytes-room)
	}
	// A region has one more than usual while it moves.
	peers := uint64(slices.Index(h.byPeers[:], slices.Max(h.byPeers[:])))
	switch {
	case h.deafLeader != 0:
		return refusal.Invalid.Because("store %d cannot be drained: store %d leads some of its regions, and is down or takes no orders", id, h.deafLeader)
	case takers < peers:
		return refusal.Invalid.Because("store %d cannot be drained: its regions have %d peers, and only %d other stores are up and take orders", id, peers, takers)
	case room < h.bytes:
		return refusal.Invalid.Because("store %d cannot be drained: it holds %d bytes, and the other stores have room for %d", id, h.bytes, room)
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
	h, err := survey(ctx, m, id)
	if err != nil {
		return err
	}
	switch s := h.stores[id]; {
	case s == nil:
		return nil
	case !s.GetDown() && h.regions > 0:
		return refusal.Invalid.Because("store %d is not down, and holds %d regions: drain it, and let `quarry rebalance --apply` move them", id, h.regions)
	case !s.GetDown() && arriving:
		return refusal.Invalid.Because("an order is still bringing a region to store %d: `quarry order list` shows it", id)
	case h.lastCopies > 0 && !giveUpKeys:
		return refusal.Invalid.Because("store %d has the last copy of %d regions: if it is gone for good, accept the loss of their keys with --give-up-keys", id, h.lastCopies)
	default:
		return nil
	}
}
