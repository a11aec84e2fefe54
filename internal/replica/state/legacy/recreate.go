package legacy

import (
	"bytes"
	"fmt"
	"slices"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/regionmap"
	"quarry.example/quarry/server/internal/replica/state/orders"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

// Making keys anew destroys whatever copy of them is left. So from version 5 on it takes a give-up that is confirmed, and
// the order is held back until each store that may have a copy has answered a roll call that began with the order.

// lostVersions is how far the lost stores may have taken their keys' versions past any that the map knows.
const lostVersions = 1000

func keysOf(o *quarryv1.Order) region.Range { return wire.RangeFromProto(o.GetRegion().GetRange()) }

func (s *store) isGivenUp() bool { return s.roll.givenUp && !s.roll.doubted }

func (old *Table) spanAt(key []byte) (found region.Span) {
	old.regions.Read(func(r *regionmap.Reader) {
		r.Lookup([]region.Query{{Key: key}}, func(span *region.Span) { found = span.CloneSpan() })
	})
	return found
}

// AddRecreation is addOrder for a recreation, whose region is not reserved by another order.
func (old *Table) AddRecreation(at rules.Step, given *quarryv1.Order) (id uint64, err error) {
	span, err := old.namedSpan(given.GetRegion())
	if err != nil {
		return 0, err
	}
	o := &quarryv1.Order{Region: wire.RegionToProto(&region.Span{Region: span.Region}), Other: given.GetOther(), Steps: given.GetSteps(), AddedMillis: at.Now}
	for _, held := range old.orders.Pending() {
		if !orders.IsRecreation(held) || !keysOf(held).Overlaps(span.Range) {
			continue
		}
		if held.GetCancelled() || held.GetStore() != orders.PresentStep(o).GetStore() {
			return 0, refusal.Invalid.Because("order %d makes those keys anew already", held.GetId())
		}
		return held.GetId(), nil
	}
	if err := old.orders.Check(at.Version, o); err != nil {
		return 0, refusal.Invalid.If(err)
	}
	if err := old.checkLost(&span); err != nil {
		return 0, refusal.Invalid.If(err)
	}
	if span.IsGap() || span.Unconfirmed() {
		// The old ID may be in use with other keys.
		o.Replaces, o.Region = o.GetRegion(), &quarryv1.Region{Range: o.GetRegion().GetRange()}
		if o.Region.Id, err = old.counters.TakeIDs(at, 1); err != nil {
			return 0, err
		}
		old.regions.Read(func(r *regionmap.Reader) {
			o.Region.Epoch = &quarryv1.Epoch{Version: max(span.Epoch.Version, r.TrustedVersion()) + lostVersions}
		})
	}
	id = old.orders.Start(at, o)
	if o.GetReplaces() != nil {
		old.roll.general = id
	}
	for _, peer := range o.GetRegion().GetPeers() {
		old.stores.byID[peer].roll.called = id
	}
	return id, nil
}

// namedSpan returns the region that is named, if it is at that epoch and term, or else the gap that has exactly the range named.
func (old *Table) namedSpan(named *quarryv1.Region) (region.Span, error) {
	if named.GetId() != 0 || named.GetRange() == nil {
		held, err := old.orders.Guarded(named)
		return old.spanAt(held.GetRange().GetStart()), err
	}
	span := old.spanAt(named.GetRange().GetStart())
	if !span.IsGap() || !bytes.Equal(span.Range.Start, named.GetRange().GetStart()) || !bytes.Equal(span.Range.End, named.GetRange().GetEnd()) {
		return span, refusal.NotFound.Because("the map has no gap with that range")
	}
	return span, nil
}

// checkLost says why a span's keys do not count as given up, if they do not.
func (old *Table) checkLost(span *region.Span) error {
	const repeat = "once every store that is left has started, run `quarry store remove --give-up-keys` for the one that is lost, even if it has been removed"
	unplaced := span.IsGap() || span.Unconfirmed()
	if unplaced && !slices.ContainsFunc(old.stores.sorted, func(s *store) bool { return s.isGivenUp() && span.MayHide(old.roll.unaccounted(s)) }) {
		return fmt.Errorf("the map does not know who has those keys, and nothing says that they are lost: %s", repeat)
	}
	for _, peer := range span.Peers {
		switch {
		case !old.stores.exists(peer):
		case !old.stores.byID[peer].roll.answers || !unplaced && old.stores.exists(span.Leader):
			return fmt.Errorf("region %d may have a copy on store %d, and can be made anew once all of its peers, %v, have been removed", span.ID, peer, span.Peers)
		case !unplaced && !old.stores.byID[span.Leader].isGivenUp():
			return fmt.Errorf("region %d has not been given up with its leader, store %d: %s", span.ID, span.Leader, repeat)
		}
	}
	return nil
}

// StillLost says whether the map is as it was where an order replaces a gap or an unconfirmed region. Keys that have been
// reported meanwhile have a higher version or are confirmed.
func (old *Table) StillLost(o *quarryv1.Order) bool {
	was, keys := o.GetReplaces(), keysOf(o)
	span := old.spanAt(keys.Start)
	whole := len(span.Range.End) == 0 || len(keys.End) > 0 && bytes.Compare(keys.End, span.Range.End) <= 0
	return whole && span.Epoch.Version == was.GetEpoch().GetVersion() && (span.IsGap() || span.Unconfirmed())
}

// asks says whether an order waits, or did, for a store's answer to its roll call.
func asks(o *quarryv1.Order, store uint64) bool {
	return orders.IsRecreation(o) && !o.GetDelivered() && (o.GetReplaces() != nil || slices.Contains(o.GetRegion().GetPeers(), store))
}

// AwaitedBy returns a store whose answer holds an order back, or 0.
func (old *Table) AwaitedBy(o *quarryv1.Order) uint64 {
	if !orders.IsRecreation(o) {
		return 0
	}
	for _, s := range old.stores.sorted {
		if id := s.record.GetId(); s.roll.answered < o.GetId() && !s.record.GetRemoved() && asks(o, id) {
			return id
		}
	}
	return 0
}

// spareKept ends the recreations of keys of which a store has a copy.
func (old *Table) spareKept(s *store, answer *quarryv1.RollCallAnswer) {
	for _, o := range old.orders.Pending() {
		overlaps := func(kept *quarryv1.Region) bool { return wire.RangeFromProto(kept.GetRange()).Overlaps(keysOf(o)) }
		if o.GetId() <= answer.GetRollCall() && asks(o, s.record.GetId()) && slices.ContainsFunc(answer.GetKept(), overlaps) {
			old.orders.End(o, quarryv1.Order_OUTCOME_DECLINED, fmt.Sprintf("store %d has a copy of some of those keys", s.record.GetId()))
		}
	}
}
