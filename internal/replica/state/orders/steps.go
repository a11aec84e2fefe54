package orders

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/regionmap"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

// Limits on one order.
const (
	maxSteps         = 64
	maxSplitKeyBytes = 64 << 10
)

// PresentStep returns the step that an order has come to.
func PresentStep(o *quarryv1.Order) *quarryv1.OrderStep { return o.GetSteps()[o.GetStep()] }

func sameEpoch(a, b *quarryv1.Region) bool {
	return a.GetEpoch().GetVersion() == b.GetEpoch().GetVersion() && a.GetEpoch().GetConfVer() == b.GetEpoch().GetConfVer()
}

// findRegion returns a copy of a region as it stood before the present entry, or nil.
func (t *Table) findRegion(id uint64) *quarryv1.Region {
	return t.lookUp(region.Query{By: region.ByID, ID: id})
}

func (t *Table) regionAt(key []byte) *quarryv1.Region { return t.lookUp(region.Query{Key: key}) }

// arm makes the order's present step ready for delivery, under the guards that it now has.
func (t *Table) arm(o *quarryv1.Order) {
	o.Store, o.Delivered = o.GetRegion().GetLeader(), false
	if s := PresentStep(o); s.GetKind() == quarryv1.OrderStep_KIND_RECREATE {
		o.Store = s.GetStore()
	}
	o.Serial++
	t.put(o)
}

// Check says why a new order cannot be carried out to its end, if it cannot.
func (t *Table) Check(version rules.Version, o *quarryv1.Order) error {
	steps := o.GetSteps()
	if len(steps) == 0 || len(steps) > maxSteps {
		return fmt.Errorf("an order has 1 to %d steps, not %d", maxSteps, len(steps))
	}
	if (o.GetOther() != nil) != (steps[len(steps)-1].GetKind() == quarryv1.OrderStep_KIND_MERGE) {
		return errors.New("an order names another region if, and only if, it ends with a merge")
	}
	r := proto.CloneOf(o.GetRegion())
	if version >= rules.Version5 && IsRecreation(o) {
		// checkLost says which of them may be left.
		r.Peers = nil
	}
	for i, s := range steps {
		if err := errors.Join(t.checkStep(r, o.GetOther(), s), t.checkObeyed(r, s)); err != nil {
			return err
		}
		if err := t.checkHealth(r, s); err != nil {
			return err
		}
		if i < len(steps)-1 && (s.GetStore() == 0 || s.GetKind() == quarryv1.OrderStep_KIND_RECREATE) {
			return errors.New("no step can follow a split, a merge or a recreation")
		}
		r = after(r, s)
	}
	return nil
}

// checkObeyed refuses a step that needs a store which takes no orders, or that gives anything to one which is cordoned.
func (t *Table) checkObeyed(r *quarryv1.Region, s *quarryv1.OrderStep) error {
	if id := s.GetStore(); id != dropped(s) && t.Stores.Standing(id).Cordoned {
		return fmt.Errorf("store %d is cordoned", id)
	}
	needed := []uint64{r.GetLeader(), s.GetStore()}
	switch s.GetKind() {
	case quarryv1.OrderStep_KIND_RECREATE:
		needed = needed[1:]
	case quarryv1.OrderStep_KIND_REMOVE_PEER:
		needed = needed[:1]
	default:
	}
	for _, id := range needed {
		if store := t.Stores.Standing(id); store.Known && (!store.TakesOrders || store.Removed) {
			return fmt.Errorf("store %d takes no orders", id)
		}
	}
	return nil
}

// checkStep says why a step is impossible for a region as it stands, if it is.
func (t *Table) checkStep(r, other *quarryv1.Region, s *quarryv1.OrderStep) error {
	kind, id := s.GetKind(), s.GetStore()
	if (kind == quarryv1.OrderStep_KIND_SPLIT || kind == quarryv1.OrderStep_KIND_MERGE) != (id == 0) || kind != quarryv1.OrderStep_KIND_SPLIT && len(s.GetKeys()) > 0 {
		return errors.New("only a split has keys, and every step but a split or a merge names a store")
	}
	isPeer, isLearner := slices.Contains(r.GetPeers(), id), slices.Contains(r.GetLearners(), id)
	if t.version < rules.Version6 && kind == quarryv1.OrderStep_KIND_SWAP_PEER || t.Recreations == nil && kind == quarryv1.OrderStep_KIND_RECREATE {
		return noSuchKind(kind)
	}
	if t.version >= rules.Version6 && (kind == quarryv1.OrderStep_KIND_SWAP_PEER) != (s.GetLeaving() != 0) {
		return errors.New("a swap names the peer that is leaving, and no other step does")
	}
	if err := t.checkTenants(r, s); err != nil {
		return err
	}
	switch kind {
	case quarryv1.OrderStep_KIND_SPLIT:
		return checkSplit(wire.RangeFromProto(r.GetRange()), s.GetKeys())
	case quarryv1.OrderStep_KIND_MERGE:
		return checkMerge(r, other)
	case quarryv1.OrderStep_KIND_ADD_PEER, quarryv1.OrderStep_KIND_SWAP_PEER:
		if isPeer || !isLearner && len(r.GetPeers())+len(r.GetLearners()) == region.MaxPeers {
			return fmt.Errorf("store %d is a peer of region %d already, or that has its limit of %d", id, r.GetId(), region.MaxPeers)
		}
		if kind == quarryv1.OrderStep_KIND_SWAP_PEER {
			return cmp.Or(checkFollower(r, s.GetLeaving()), t.checkGoesOn(r, s))
		}
		return t.checkReceives(id)
	case quarryv1.OrderStep_KIND_REMOVE_PEER:
		if isLearner {
			return nil
		}
		return checkFollower(r, id)
	case quarryv1.OrderStep_KIND_TRANSFER_LEADER:
		if err := checkFollower(r, id); err != nil || t.exists(id) {
			return err
		}
		return fmt.Errorf("store %d has been removed", id)
	case quarryv1.OrderStep_KIND_RECREATE:
		if slices.ContainsFunc(r.GetPeers(), t.exists) {
			return fmt.Errorf("region %d can be made anew only once all of its peers, %v, have been removed", r.GetId(), r.GetPeers())
		}
		return t.checkReceives(id)
	default:
		return noSuchKind(kind)
	}
}

func noSuchKind(kind quarryv1.OrderStep_Kind) error {
	return fmt.Errorf("there is no kind of step numbered %d", kind)
}

func checkFollower(r *quarryv1.Region, id uint64) error {
	if !slices.Contains(r.GetPeers(), id) || id == r.GetLeader() {
		return fmt.Errorf("store %d must be a peer of region %d, and not its leader: store %d leads the peers %v", id, r.GetId(), r.GetLeader(), r.GetPeers())
	}
	return nil
}

// checkGoesOn is checkStep for a step that is under way.
func (t *Table) checkGoesOn(r *quarryv1.Region, s *quarryv1.OrderStep) error {
	switch {
	case dropped(s) == r.GetLeader():
		return checkFollower(r, dropped(s))
	case !Brings(s):
		return nil
	case dropped(s) != 0 && !t.Stores.Standing(r.GetLeader()).SwapsPeers:
		return fmt.Errorf("store %d has not said that it can swap peers", r.GetLeader())
	default:
		return t.checkReceives(s.GetStore())
	}
}

func (t *Table) checkReceives(id uint64) error {
	if !t.exists(id) || t.Stores.Standing(id).Draining {
		return fmt.Errorf("store %d is draining, has been removed or was never registered", id)
	}
	return nil
}

func checkSplit(keys region.Range, cuts [][]byte) error {
	total := 0
	for _, cut := range cuts {
		total += len(cut)
		if err := region.ValidateKey(cut); err != nil {
			return err
		}
		if bytes.Compare(cut, keys.Start) <= 0 || !keys.EndsAfter(cut) {
			return fmt.Errorf("the keys of a split must rise, and lie inside the region past its first key, and %.64q does not", cut)
		}
		keys.Start = cut
	}
	if total > maxSplitKeyBytes || len(cuts) >= region.MaxPieces {
		return fmt.Errorf("a split has fewer than %d keys, of at most %d bytes in all", region.MaxPieces, maxSplitKeyBytes)
	}
	return nil
}

func (t *Table) checkTenants(r *quarryv1.Region, s *quarryv1.OrderStep) error {
	switch tenants := s.GetTenants(); {
	case tenants == nil:
		return nil
	case s.GetKind() != quarryv1.OrderStep_KIND_SPLIT || len(s.GetKeys()) > 0 || len(tenants.GetSeparator()) == 0:
		return errors.New("only a split with no keys names tenants, and they have a separator")
	case !t.Stores.Standing(r.GetLeader()).FindsTenants:
		return fmt.Errorf("store %d has not said that it can find tenants' keys", r.GetLeader())
	default:
		return cmp.Or(region.ValidateKey(tenants.GetPrefix()), region.ValidateKey(tenants.GetSeparator()))
	}
}

func checkMerge(r, other *quarryv1.Region) error {
	precedes := func(a, b *quarryv1.Region) bool {
		return len(a.GetRange().GetEnd()) > 0 && bytes.Equal(a.GetRange().GetEnd(), b.GetRange().GetStart())
	}
	switch {
	case !precedes(r, other) && !precedes(other, r):
		return fmt.Errorf("regions %d and %d are not neighbours", r.GetId(), other.GetId())
	case r.GetLeader() != other.GetLeader() || !slices.Equal(slices.Sorted(slices.Values(r.GetPeers())), slices.Sorted(slices.Values(other.GetPeers()))):
		return fmt.Errorf("regions %d and %d must have the same peers and leader before they merge", r.GetId(), other.GetId())
	default:
		return nil
	}
}

// SettleAll compares every order with the map.
func (t *Table) SettleAll() {
	for _, o := range t.pending.Values() {
		t.settle(o)
	}
}

// settle compares an order with the map. If its guard no longer holds, it goes on to its next step, or ends.
func (t *Table) settle(o *quarryv1.Order) {
	if t.stands(o) {
		if o = t.withPresentRoles(o); !tookEffectOnPeers(PresentStep(o), o.GetRegion()) {
			t.endIfOrphaned(o)
			return
		}
	}
	kind := PresentStep(o).GetKind()
	next := copyOf(o)
	next.Region = t.findRegion(o.GetRegion().GetId())
	if o.GetOther() != nil {
		next.Other = t.findRegion(o.GetOther().GetId())
	}
	done := t.tookEffect(o, next.GetRegion())
	if done {
		next.Step++
	}
	// A step that raises the epoch has not happened while that stands, so a new leader may be given it.
	onlyTerms := kind != quarryv1.OrderStep_KIND_TRANSFER_LEADER && sameEpoch(o.GetRegion(), next.GetRegion()) && sameEpoch(o.GetOther(), next.GetOther())
	goesOn := !done && underWay(o, next.GetRegion())
	switch {
	case int(next.GetStep()) == len(o.GetSteps()):
		t.End(o, quarryv1.Order_OUTCOME_DONE, "")
	case o.GetCancelled():
		t.End(o, quarryv1.Order_OUTCOME_CANCELLED, "")
	case !done && !onlyTerms && !goesOn, o.GetOther() != nil && (!sameEpoch(o.GetOther(), next.GetOther()) || o.GetRegion().GetEpoch().GetVersion() != next.GetRegion().GetEpoch().GetVersion()):
		t.End(o, quarryv1.Order_OUTCOME_OUTDATED, "the region changed in another way")
	default:
		err := t.checkStep(next.GetRegion(), next.GetOther(), PresentStep(next))
		if goesOn {
			err = t.checkGoesOn(next.GetRegion(), PresentStep(next))
		}
		if err != nil {
			t.End(next, quarryv1.Order_OUTCOME_DECLINED, err.Error())
		} else {
			t.arm(next)
		}
	}
}

// withPresentRoles brings the roles up to date in an order whose guard holds. They are no part of that, so its store is not told anew.
func (t *Table) withPresentRoles(o *quarryv1.Order) *quarryv1.Order {
	if t.version < rules.Version6 || sameRoles(&t.guardSpan.Region, o.GetRegion()) {
		return o
	}
	o = copyOf(o)
	o.Region = t.findRegion(o.GetRegion().GetId())
	t.put(o)
	return o
}

// endIfOrphaned ends an order whose store has been removed, or that is held for one that has been.
func (t *Table) endIfOrphaned(o *quarryv1.Order) {
	store := o.GetStore()
	if s := PresentStep(o); t.exists(store) && t.version >= rules.Version6 && !o.GetDelivered() && s.GetStore() != 0 && s.GetStore() != dropped(s) {
		store = s.GetStore()
	}
	if !t.exists(store) {
		t.End(o, quarryv1.Order_OUTCOME_DECLINED, fmt.Sprintf("store %d was removed", store))
	}
}

// tookEffectOnPeers says whether a step changes peers, and the region shows all of that.
func tookEffectOnPeers(s *quarryv1.OrderStep, now *quarryv1.Region) bool {
	r := new(wire.RegionFromProto(now))
	return now != nil && (Brings(s) || dropped(s) != 0) && (!Brings(s) || r.CaughtUp(s.GetStore())) && !r.Names(dropped(s))
}

// tookEffect says whether the map shows what the order's present step was for. now is its region, or nil.
func (t *Table) tookEffect(o *quarryv1.Order, now *quarryv1.Region) bool {
	s, keys := PresentStep(o), o.GetRegion().GetRange()
	switch s.GetKind() {
	case quarryv1.OrderStep_KIND_SPLIT:
		first := t.regionAt(keys.GetStart()).GetRange()
		return len(first.GetEnd()) > 0 && wire.RangeFromProto(keys).EndsAfter(first.GetEnd()) &&
			!slices.ContainsFunc(s.GetKeys(), func(cut []byte) bool { return !bytes.Equal(t.regionAt(cut).GetRange().GetStart(), cut) })
	case quarryv1.OrderStep_KIND_MERGE:
		merged := t.regionAt(keys.GetStart())
		return merged != nil && wire.RangeFromProto(merged.GetRange()).Contains(o.GetOther().GetRange().GetStart())
	case quarryv1.OrderStep_KIND_ADD_PEER, quarryv1.OrderStep_KIND_REMOVE_PEER, quarryv1.OrderStep_KIND_SWAP_PEER:
		return tookEffectOnPeers(s, now)
	default:
		return now.GetLeader() == s.GetStore()
	}
}

// stands says whether the map is as the order's present step needs it. If so, guardSpan has the order's region, without its keys.
func (t *Table) stands(o *quarryv1.Order) bool {
	if o.GetReplaces() != nil {
		return t.Recreations.StillLost(o)
	}
	return (PresentStep(o).GetKind() != quarryv1.OrderStep_KIND_MERGE || t.holds(o.GetOther())) && t.holds(o.GetRegion())
}

// holds says whether the map has a region at the epoch and term of guard.
func (t *Table) holds(guard *quarryv1.Region) (same bool) {
	t.regions.Read(func(r *regionmap.Reader) {
		span := &t.guardSpan
		same = r.KeylessByID(guard.GetId(), span) && span.Term == guard.GetTerm() &&
			span.Epoch == region.Epoch{Version: guard.GetEpoch().GetVersion(), ConfVer: guard.GetEpoch().GetConfVer()}
		// The reader only lends them, and withPresentRoles needs them later.
		span.Roles = span.Roles.Clone()
	})
	return same
}

func (t *Table) lookUp(query region.Query) (found *quarryv1.Region) {
	t.regions.Read(func(r *regionmap.Reader) {
		r.Lookup([]region.Query{query}, func(span *region.Span) {
			if span != nil && !span.IsGap() {
				found = wire.RegionToProto(&region.Span{Region: span.Clone()})
			}
		})
	})
	return found
}

// IsRecreation says whether an order makes keys anew.
func IsRecreation(o *quarryv1.Order) bool {
	return len(o.GetSteps()) == 1 && o.GetSteps()[0].GetKind() == quarryv1.OrderStep_KIND_RECREATE
}
