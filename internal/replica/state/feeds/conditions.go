package feeds

import (
	"slices"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

// From version 9 a subscriber's save says what it relies on, and takes effect only if that still holds.

// draftConditions checks a save of a subscription that exists, and gives saved what follows from its conditions.
func (t *Table) draftConditions(request *quarryv1.SaveSubscriptionRequest, old, saved *quarryv1.Subscription) error {
	// A stranger is told nothing but that it is one.
	if err := checkOwner(request, old, saved, t.leases[old.GetName()].flags); err != nil {
		return err
	}
	if len(request.GetSubscription().GetFormat()) > rules.MaxTextBytes {
		return refusal.Invalid.Because("a format's name has at most %d bytes", rules.MaxTextBytes)
	}
	if err := t.checkRoomForBookmark(request, old); err != nil {
		return err
	}
	if err := t.checkUnchanged(request, old); err != nil {
		return err
	}
	if err := t.bind(request, old, saved); err != nil {
		return err
	}
	if saved.Takeovers = old.GetTakeovers(); arrives(request) {
		saved.Takeovers++
	}
	checkpoint, _ := t.placeOf(request, old)
	if stoppedAt := request.GetExpiredAfter(); stoppedAt != 0 && stoppedAt < checkpoint {
		// That feed was left behind by another under the same token.
		request.Subscription.HistoryExpired = false
	}
	if heldPart(old, request.GetSubscription().GetFencingToken()) >= 0 {
		// Its holder has begun at the part's own checkpoint.
		return nil
	}
	return t.rewindParts(old, saved)
}

// arrives says whether a save is a resume or a worker's joining.
func arrives(request *quarryv1.SaveSubscriptionRequest) bool {
	return request.GetResumeToken() != 0 || request.GetWorker() != nil && request.GetSubscription().GetFencingToken() == 0
}

// checkUnchanged refuses a save that was meant for another subscription, or would replace a subscriber of whom its sender has not heard.
func (t *Table) checkUnchanged(request *quarryv1.SaveSubscriptionRequest, old *quarryv1.Subscription) error {
	id := request.GetSubscription().GetId()
	repeats := request.GetResumeToken() != 0 && request.GetResumeToken() == old.GetFencingToken()
	replaces := arrives(request) && !repeats && (request.GetWorker() == nil || !t.isShared(old))
	switch {
	case FromSubscriber(request) && id != 0 && id != old.GetId():
		return refusal.Fenced.Because("the subscription %q has been dropped and made again", old.GetName())
	case replaces && request.IfTakeovers != nil && request.GetIfTakeovers() != old.GetTakeovers():
		return refusal.Fenced.Because("another subscriber has taken the subscription %q over since this one read it", old.GetName())
	default:
		return nil
	}
}

// placeOf returns the checkpoint that a save's token can move, which may be one part's, and whether the contents are owed there.
func (t *Table) placeOf(request *quarryv1.SaveSubscriptionRequest, old *quarryv1.Subscription) (checkpoint uint64, owed bool) {
	if at := heldPart(old, request.GetSubscription().GetFencingToken()); at >= 0 {
		return old.GetParts()[at].GetCheckpoint(), owesContents(old, old.GetParts()[at])
	}
	return old.GetCheckpoint(), old.GetWithContents()
}

// heldPart returns the index of the part that has a token, or -1.
func heldPart(s *quarryv1.Subscription, token uint64) int {
	return slices.IndexFunc(s.GetParts(), func(p *part) bool { return token != 0 && p.GetFencingToken() == token })
}

func owesContents(s *quarryv1.Subscription, p *part) bool {
	return s.GetWithContents() && p.GetCheckpoint() == s.GetCheckpoint() && !p.GetContentsConsumed()
}

// consumes says whether a save would have the next subscriber get less.
func (t *Table) consumes(request *quarryv1.SaveSubscriptionRequest, old *quarryv1.Subscription) bool {
	given := request.GetSubscription()
	if TakesOver(request) || given.GetFencingToken() == 0 || t.isShared(old) && heldPart(old, given.GetFencingToken()) < 0 {
		return false
	}
	checkpoint, owed := t.placeOf(request, old)
	return given.GetCheckpoint() > checkpoint || given.GetCheckpoint() == checkpoint && owed && request.GetContentsConsumed()
}

// noteContents follows a save that has been taken. Without a contentsEnd, the resolved timestamp that ends the contents is the
// checkpoint itself, so that alone cannot show that they have been consumed.
func (t *Table) noteContents(request *quarryv1.SaveSubscriptionRequest, old, saved *quarryv1.Subscription) {
	if !saved.GetWithContents() || !t.consumes(request, old) {
		return
	}
	at := heldPart(saved, request.GetSubscription().GetFencingToken())
	if at < 0 {
		saved.WithContents = false
		return
	}
	saved.Parts[at].ContentsConsumed = true
	saved.WithContents = slices.ContainsFunc(saved.GetParts(), func(p *part) bool { return owesContents(saved, p) })
}
