package orders

import (
	"slices"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

const maxPurposeBytes = 64

// Planners is what orders need of the planners' table.
type Planners interface {
	CheckLease(number uint64) error
	Revision() uint64
}

func (t *Table) checkLease(plan *quarryv1.PlanBasis) error {
	if t.version < rules.Version6 || plan == nil {
		return nil
	}
	return t.Planners.CheckLease(plan.GetLease())
}

// checkPlanned refuses an order that something has overtaken since its plan. Only one that leaves fewer peers or regions
// needs the rules to be the same, so that repairs go on however often those change.
func (t *Table) checkPlanned(plan *quarryv1.PlanBasis, given *quarryv1.Order) error {
	if t.version < rules.Version6 || plan == nil {
		return nil
	}
	for _, id := range []uint64{given.GetRegion().GetId(), given.GetOther().GetId()} {
		if held, reserved := t.OfRegion(id); reserved {
			t.settle(held)
		}
		if held, reserved := t.OfRegion(id); reserved {
			return refusal.NotFound.Because("region %d has been given order %d since the plan", id, held.GetId())
		}
	}
	if plan.GetRevision() == t.Planners.Revision() {
		return nil
	}
	before := t.findRegion(given.GetRegion().GetId())
	end := before
	for _, s := range given.GetSteps()[:min(len(given.GetSteps()), maxSteps)] {
		end = after(end, s)
	}
	if given.GetOther() != nil || len(end.GetPeers()) < len(before.GetPeers()) {
		return refusal.NotFound.Because("the placement rules have changed since the plan")
	}
	return nil
}

// CancelDrops follows a change to the rules of some keys. It cancels their orders that have a purpose, as a planner's do,
// and have yet to leave a region with fewer peers.
func (t *Table) CancelDrops(keys region.Range) {
	removes := func(s *quarryv1.OrderStep) bool { return s.GetKind() == quarryv1.OrderStep_KIND_REMOVE_PEER }
	for _, o := range t.pending.Values() {
		if o.GetPurpose() == "" || !keys.Overlaps(wire.RangeFromProto(o.GetRegion().GetRange())) {
			continue
		}
		gained := 0
		for _, s := range o.GetSteps() {
			gained += int(rules.Bit(s.GetKind() == quarryv1.OrderStep_KIND_ADD_PEER)) - int(rules.Bit(removes(s)))
		}
		if gained < 0 && slices.ContainsFunc(o.GetSteps()[o.GetStep():], removes) {
			t.cancel(o)
		}
	}
}

// CancelMerges follows any change to the rules of some keys, which may forbid a merge there or ask for a border. From version 9
// it cancels the merges that a planner has ordered, as checkPlanned would have refused them.
func (t *Table) CancelMerges(keys region.Range) {
	if t.version < rules.Version9 {
		return
	}
	touches := func(r *quarryv1.Region) bool { return keys.Overlaps(wire.RangeFromProto(r.GetRange())) }
	for _, o := range t.pending.Values() {
		if o.GetPurpose() != "" && o.GetOther() != nil && (touches(o.GetRegion()) || touches(o.GetOther())) {
			t.cancel(o)
		}
	}
}
