package feeds

import (
	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// NoteRestore marks every subscription's token as the lost cluster's. So are the timestamps that were given with it.
func (t *Table) NoteRestore() {
	for name, lease := range t.leases {
		lease.flags |= leaseInherited
		t.leases[name] = lease
	}
}

// checkOrigin refuses a checkpoint that the lost cluster may have given, and that would then pass over this one's changes.
// old is nil for a new subscription.
func (t *Table) checkOrigin(request *quarryv1.SaveSubscriptionRequest, old *quarryv1.Subscription) error {
	given := request.GetSubscription()
	checkpoint := region.Timestamp(given.GetCheckpoint())
	switch {
	case checkpoint <= t.RestoredAt || t.RestoredAt == 0:
		return nil
	case old == nil && request.GetClusterId() == 0 && !given.GetWithContents():
		return wire.CheckUnambiguous(checkpoint, t.AmbiguousAfter())
	case t.leases[old.GetName()].flags&leaseInherited != 0 && !t.isShared(old) && t.consumes(request, old) && t.AmbiguousAfter() != 0:
		return refusal.Expired.Because("the token of this save is from before a restore, so its timestamp %d is the lost cluster's: "+
			"create the subscription %q again with the contents", checkpoint, old.GetName())
	default:
		return nil
	}
}
