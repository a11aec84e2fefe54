package feeds

import (
	"cmp"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

// unnamedDestination stands for that of a subscriber which gives none. It is even, so it is no other's.
const unnamedDestination = 2

// maxBookmarkBytes is for all of a subscription's together, since answers have them all.
const maxBookmarkBytes = 1 << 20

// bind gives saved its destination and format. They are bound by the first subscriber to give them or to consume anything,
// and only a lone subscriber that has already taken the subscription over can replace them.
func (t *Table) bind(request *quarryv1.SaveSubscriptionRequest, old, saved *quarryv1.Subscription) error {
	given, bound := request.GetSubscription(), old
	if arrives(request) {
		bound = t.binding(old)
	}
	named, last := given.GetDestination(), bound.GetDestination()
	saved.Destination, saved.Format = last, bound.GetFormat()
	lone := !TakesOver(request) && !t.isShared(old)
	switch {
	case !FromSubscriber(request), named == 0 && !t.consumes(request, old):
	case named == 0 && last == 0 && old.GetTakeovers() == 0 && t.leases[old.GetName()].flags&leaseBindsCreator == 0:
		// Its subscriber began before version 9, and may be a sink that names none. The next to arrive gets every part from the checkpoint.
	case named == 0 && !lone && last != 0 && last != unnamedDestination:
		return namesNoDestination(old.GetName())
	case named == 0:
		saved.Destination, saved.Format = unnamedDestination, ""
	case lone && named != last:
		saved.Destination, saved.Format = named, given.GetFormat()
	case last != 0 && named != last:
		return refusal.Invalid.Because("the subscription %q has been sent to another destination or subscriber: give all its workers the same one", old.GetName())
	case !lone && otherFormat(bound, given):
		return refusal.Invalid.Because("the subscription %q has been sent in the format %q: give all its workers that one", old.GetName(), old.GetFormat())
	default:
		saved.Destination, saved.Format = named, cmp.Or(given.GetFormat(), bound.GetFormat())
	}
	return nil
}

// binding returns s, or nil if its destination and format no longer bind it: whoever gave them has gone without consuming
// anything, as a sink does that was given a wrong address.
func (t *Table) binding(s *quarryv1.Subscription) *quarryv1.Subscription {
	if t.leases[s.GetName()].flags&leaseUntried != 0 && !t.inUse(s) {
		return nil
	}
	return s
}

// checkRoomForBookmark counts long bookmarks with long keys. One that is no longer than the last is never refused.
func (t *Table) checkRoomForBookmark(request *quarryv1.SaveSubscriptionRequest, old *quarryv1.Subscription) error {
	given, last := request.GetSubscription().GetBookmark(), old.GetBookmark()
	if at := heldPart(old, request.GetSubscription().GetFencingToken()); at >= 0 {
		last = old.GetParts()[at].GetBookmark()
	}
	if most := maxBookmarkBytes / max(len(old.GetParts()), 1); len(given) > most {
		return refusal.Invalid.Because("a bookmark of the subscription %q has at most %d bytes, not %d: create one with fewer parts", old.GetName(), most, len(given))
	}
	if bulkOf(given) <= bulkOf(last) {
		return nil
	}
	return t.checkRoom("the subscription's keys and bookmarks", request.GetCaller(), old.GetName(), sizeOf(old)+bulkOf(given)-bulkOf(last))
}

// bulkOf is what a bookmark counts for.
func bulkOf(bookmark []byte) int { return max(len(bookmark)-rules.UsualBytes, 0) }

// noteBookmark follows a save that has been taken. A bookmark speaks of one destination, and is kept for it while another
// subscriber has the changes.
func (t *Table) noteBookmark(request *quarryv1.SaveSubscriptionRequest, old, saved *quarryv1.Subscription) {
	saved.Bookmark = old.GetBookmark()
	if changesOver(old, saved) {
		saved.Bookmark = nil
		for _, p := range saved.GetParts() {
			p.Bookmark = nil
		}
	}
	given := request.GetSubscription()
	checkpoint, _ := t.placeOf(request, old)
	switch at := heldPart(saved, given.GetFencingToken()); {
	case len(given.GetBookmark()) == 0 || given.GetFencingToken() == 0 || TakesOver(request) || given.GetCheckpoint() < checkpoint:
	case at >= 0:
		saved.Parts[at].Bookmark = given.GetBookmark()
	default:
		saved.Bookmark = given.GetBookmark()
	}
}

// noteTried follows a save that has been taken.
func (t *Table) noteTried(request *quarryv1.SaveSubscriptionRequest, old, saved *quarryv1.Subscription) {
	lease := t.leases[saved.GetName()]
	if t.consumes(request, old) {
		lease.flags &^= leaseUntried
	} else if old.GetDestination() == 0 && saved.GetDestination() != 0 {
		lease.flags |= leaseUntried
	}
	t.leases[saved.GetName()] = lease
}

func otherFormat(a, b *quarryv1.Subscription) bool {
	return a.GetFormat() != "" && b.GetFormat() != "" && a.GetFormat() != b.GetFormat()
}

func namesNoDestination(name string) error {
	return refusal.Invalid.Because("sinks send the subscription %q to one destination, and this worker names none, so that would lack its changes: "+
		"if it is a sink, upgrade it, and otherwise create another subscription for it", name)
}

func changesOver(old, saved *quarryv1.Subscription) bool {
	return saved.GetDestination()%2 == 1 && (old.GetDestination() != saved.GetDestination() || otherFormat(old, saved))
}

// rewindParts takes every part back to the subscription's checkpoint when it is given a new destination or format, which lacks
// what they had sent beyond that. It refuses if those changes are gone.
func (t *Table) rewindParts(old, saved *quarryv1.Subscription) error {
	if !changesOver(old, saved) {
		return nil
	}
	for _, p := range saved.GetParts() {
		ahead := p.GetCheckpoint() > saved.GetCheckpoint() || p.GetContentsConsumed()
		if ahead && region.Timestamp(saved.GetCheckpoint()) < t.Retention {
			return refusal.Expired.Because("the subscription %q cannot go to a new destination from %d, which is before the retention point %d: give a later --after",
				old.GetName(), saved.GetCheckpoint(), t.Retention)
		}
		if ahead {
			p.Checkpoint, p.ContentsConsumed = saved.GetCheckpoint(), false
			free(p)
		}
	}
	return nil
}
