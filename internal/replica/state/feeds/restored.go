package feeds

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// AmbiguousAfter returns the timestamp after which a lost cluster may have handed out the same ones, or 0.
func (t *Table) AmbiguousAfter() region.Timestamp {
	switch {
	case t.Closed():
		return wire.AmbiguityUnknown
	case t.mayRepeat:
		return cmp.Or(t.repeatsAfter, t.RestoredAt)
	default:
		return 0
	}
}

// NoteRestore comes before NoteLoss. It marks every subscription's token as the lost cluster's, as are the timestamps that were given with it.
func (t *Table) NoteRestore() {
	for name, lease := range t.leases {
		lease.flags |= leaseInherited
		t.leases[name] = lease
	}
	if t.mayRepeat {
		t.repeatsAfter = cmp.Or(t.repeatsAfter, t.RestoredAt)
		t.NoteMayRepeat()
	}
}

// NoteMayRepeat says that the lost cluster may have handed out timestamps past the restore. The cluster must still be closed.
// Workers must then join again, since a newcomer would not fence those of the lost cluster.
func (t *Table) NoteMayRepeat() {
	t.mayRepeat = true
	for _, s := range t.subscriptions.Values() {
		if lease := t.leases[s.GetName()]; t.isShared(s) {
			lease.flags &^= leaseShared
			t.leases[s.GetName()] = lease
			t.subscriptions.Set(s.GetName(), withoutWorkers(s, uint64(t.RestoredAt)))
		}
	}
}

func withoutWorkers(s *quarryv1.Subscription, token uint64) *quarryv1.Subscription {
	s = proto.CloneOf(s)
	s.Workers, s.FencingToken = nil, token
	for _, p := range s.GetParts() {
		free(p)
	}
	return s
}

// checkOrigin refuses a checkpoint that the lost cluster may have given, and that would then pass over this one's changes.
// old is nil for a new subscription.
func (t *Table) checkOrigin(request *quarryv1.SaveSubscriptionRequest, old *quarryv1.Subscription) error {
	given := request.GetSubscription()
	checkpoint := region.Timestamp(given.GetCheckpoint())
	switch {
	case t.RestoredAt == 0:
		return nil
	case old == nil && request.GetClusterId() == 0 && !given.GetWithContents():
		return wire.CheckUnambiguous(checkpoint, t.AmbiguousAfter())
	case checkpoint > t.RestoredAt && t.leases[old.GetName()].flags&leaseInherited != 0 && !t.isShared(old) && t.consumes(request, old) && t.AmbiguousAfter() != 0:
		return refusal.Expired.Because("the token of this save is from before a restore, so its timestamp %d is the lost cluster's: "+
			"create the subscription %q again with the contents", checkpoint, old.GetName())
	case old != nil && request.GetClusterId() == 0 && t.consumes(request, old) && t.hasHadNoFeed(request, old):
		return wire.CheckUnambiguous(checkpoint, t.AmbiguousAfter())
	default:
		return nil
	}
}

// hasHadNoFeed says that a restore has expired the checkpoint which a save would move. Its subscriber has then brought the new one along.
func (t *Table) hasHadNoFeed(request *quarryv1.SaveSubscriptionRequest, old *quarryv1.Subscription) bool {
	if t.AmbiguousAfter() == 0 {
		return false
	}
	place, _ := t.placeOf(request, old)
	checkpoint := region.Timestamp(place)
	return checkpoint < t.RestoredAt && (checkpoint < t.Retention || checkpoint < t.DoubtfulUntil())
}
