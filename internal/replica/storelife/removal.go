package storelife

import (
	"context"
	"math"
	"slices"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/keytext"
	"quarry.example/quarry/server/internal/replica/state"
)

// CheckRemoval says what could be lost with a store, unless that has been accepted. down says that this holds only while the store is down.
func CheckRemoval(ctx context.Context, m *state.Machine, id uint64, giveUpKeys bool) (down bool, err error) {
	// Orders go first: a draining store gets no new ones, so what they bring it shows here or in the map.
	orders, _ := m.Orders(0, math.MaxInt)
	arriving := slices.ContainsFunc(orders, func(o *quarryv1.Order) bool {
		step := o.GetSteps()[o.GetStep()]
		return step.GetStore() == id && step.GetKind() != quarryv1.OrderStep_KIND_REMOVE_PEER
	})
	c, err := survey(ctx, m)
	s, regions := c.stores[id], c.totals[id].PeerRegions
	switch {
	case err != nil || s == nil:
		return false, err
	case !s.GetDown() && regions > 0:
		return false, refusal.Invalid.Because("store %d is not down, and holds %d regions: drain it, and let `quarry rebalance --apply` move them", id, regions)
	case !s.GetDown() && arriving:
		return false, refusal.Invalid.Because("an order is still bringing a region to store %d: `quarry order list` shows it", id)
	case giveUpKeys && (s.GetDown() || !s.GetAwaited()):
		return s.GetDown(), nil
	default:
		return s.GetDown(), c.checkCopies(ctx, m, s)
	}
}

// checkCopies refuses unless the map shows that other stores have all that a store may have. Only a leader is known to
// have a region's data: a peer may be one in name alone, as while a region with a single copy moves.
func (c cluster) checkCopies(ctx context.Context, m *state.Machine, s *quarryv1.Store) error {
	const accept = "if it is gone for good, accept the loss of their keys with --give-up-keys"
	id := s.GetId()
	// After a reset the map takes any copy, even one that its own store has been told is outdated.
	named := map[uint64][]*quarryv1.Region{}
	all, _ := m.ListStores(0, true, math.MaxInt)
	for _, other := range all {
		named[other.GetId()] = other.GetKept()
	}
	unsure := func(span *region.Span) bool {
		return s.GetUnaccounted() && slices.ContainsFunc(named[span.Leader], func(kept *quarryv1.Region) bool {
			return new(wire.RegionFromProto(kept)).CompareState(&span.Region) == 0 && wire.RangeFromProto(kept.GetRange()).Overlaps(span.Range)
		})
	}
	span, err := findSpan(ctx, m, func(span *region.Span) bool {
		return span.MayHide(s.GetUnaccounted()) || unsure(span) || span.Leader == id || slices.Contains(span.Peers, id) && c.stores[span.Leader] == nil
	})
	switch {
	case span == nil && err == nil && s.GetDown() && len(named[id]) > 0:
		// It cannot be asked again, so its last answer stands: what the map has there may be a wrong report.
		return refusal.Invalid.Because("store %d last said that it has data that the map does not give it, such as %s: start it, or %s",
			id, keytext.Range(wire.RangeFromProto(named[id][0].GetRange())), accept)
	case span == nil:
		return err
	case !s.GetDown() && s.GetAwaited():
		return refusal.Invalid.Because("store %d has yet to report what it holds since the map was reset or restored: try again once it has", id)
	case span.IsGap() || span.Leader != id && span.Unconfirmed():
		return refusal.Invalid.Because("store %d may have the last copy of keys that no store has reported, such as %s: start the stores that are left and try again, or %s",
			id, keytext.Range(span.Range), accept)
	case span.Leader != id && unsure(span):
		return refusal.Invalid.Because("store %d may have a newer copy of keys such as %s than store %d, whose copy was outdated before a reset: start it, or %s",
			id, keytext.Range(span.Range), span.Leader, accept)
	default:
		return refusal.Invalid.Because("store %d has the last copy of some regions, such as %d, or no other peer has taken them over: %s", id, span.ID, accept)
	}
}

// AwaitEmpty waits for a store's answer to the roll call that has just begun for it, and refuses if that names any copy.
func AwaitEmpty(ctx context.Context, m *state.Machine, id uint64) error {
	called := m.Attendance(id).Called
	for {
		switch a := m.Attendance(id); {
		case a.Accounted >= called:
			return nil
		case a.Answered >= called:
			return refusal.Invalid.Because("store %d still has data that the map does not give it, which its log names: let that leave, or repair the map with `quarry reset-range`, "+
				"or accept its loss with --give-up-keys", id)
		case !a.Answers || !wake.Sleep(ctx, 10*time.Millisecond):
			return refusal.Unavailable.Because("store %d has yet to say that it holds nothing", id)
		}
	}
}
