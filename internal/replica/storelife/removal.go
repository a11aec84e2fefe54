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
	"quarry.example/quarry/server/internal/replica/state/surveys"
)

// CheckRemoval says why the map shows that a store is still needed. Its own word is judged when the removal is applied.
// down says that this check holds only while the store is down.
func CheckRemoval(ctx context.Context, m *state.Machine, id uint64, giveUpKeys bool) (down bool, err error) {
	// Orders go first: a draining store gets no new ones, so what they bring it shows here or in the map.
	pending, _ := m.Orders(0, math.MaxInt)
	arriving := slices.ContainsFunc(pending, func(o *quarryv1.Order) bool {
		step := o.GetSteps()[o.GetStep()]
		return step.GetStore() == id && step.GetKind() != quarryv1.OrderStep_KIND_REMOVE_PEER
	})
	c, err := survey(ctx, m)
	s, regions := c.stores[id], c.totals[id].PeerRegions
	if err == nil && !giveUpKeys && m.HasSpares(id) && m.Closure() == nil {
		var ownerless *region.Span
		ownerless, err = findSpan(ctx, m, func(span *region.Span) bool {
			return span.IsGap() || span.Unconfirmed() || c.stores[span.Leader] == nil
		})
		if ownerless != nil {
			return false, surveys.ErrLastSpare(id)
		}
	}
	switch {
	case err == nil && s.GetDown() && !giveUpKeys && (regions > 0 || arriving) && m.CheckVacant(id) == nil:
		return true, refusal.Invalid.Because("store %d is down, and a region is on its way there: start it and drain it, "+
			"or if it is gone for good, give it up with --give-up-keys", id)
	case err != nil || s == nil || s.GetDown():
		return s.GetDown(), err
	case regions > 0:
		return false, refusal.Invalid.Because("store %d is not down, and holds %d regions: drain it, and let `quarry rebalance --apply` move them, "+
			"or if it is gone for good, wait until `quarry stores` shows it as down, and give it up with --give-up-keys", id, regions)
	case arriving:
		return false, refusal.Invalid.Because("an order is still bringing a region to store %d: `quarry order list` shows it", id)
	}
	// Without claims, only the map can show that others have all that the store may have.
	mayHide := !giveUpKeys && !s.GetKeepsClaims()
	span, err := findSpan(ctx, m, func(span *region.Span) bool {
		return slices.Contains(span.Learners(), id) || mayHide && span.MayHide(s.GetUnaccounted())
	})
	switch {
	case err != nil:
		return false, err
	case span != nil && slices.Contains(span.Learners(), id):
		return false, refusal.Invalid.Because("store %d is a learner of region %d: drain it, and let `quarry rebalance --apply` drop it", id, span.ID)
	case span != nil:
		return false, refusal.Invalid.Because("store %d may have the last copy of keys that no store has reported, such as %s: "+
			"start the stores that are left and try again, or accept the loss of what it holds with --give-up-keys", id, keytext.Range(span.Range))
	case !giveUpKeys && s.GetDraining():
		awaitWord(ctx, m, id, wire.TwoStoreReports(len(c.stores)))
	}
	return false, nil
}

// awaitWord gives a store whose last region has just left the time to say so.
func awaitWord(ctx context.Context, m *state.Machine, id uint64, patience time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for m.CheckVacant(id) != nil {
		if !wake.Sleep(ctx, 10*time.Millisecond) {
			return
		}
	}
}
