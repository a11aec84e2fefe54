package feeds

import (
	"slices"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
)

// This file has the rules by which cluster version 2 admits saves without a token. Its logs replay under them.

const maxTombstones = 1 << 12

// fenceV2 refuses a save from a subscriber that has been replaced. It returns the token and flags
// that the save leaves.
func fenceV2(request *quarryv1.SaveSubscriptionRequest, old *quarryv1.Subscription, flags leaseFlags) (uint64, leaseFlags, error) {
	given, token := request.GetSubscription(), old.GetFencingToken()
	switch {
	case request.GetResumeToken() != 0:
		if given.GetCheckpoint() > old.GetCheckpoint() {
			return 0, 0, errResumeRaises
		}
		return request.GetResumeToken(), flags | leaseHeld, nil
	case given.GetFencingToken() != 0:
		// Version 1 kept no tokens, so a subscriber that resumed under it brings its own.
		if token != 0 && token != given.GetFencingToken() {
			return 0, 0, fenced(old.GetName())
		}
		if token == 0 {
			flags |= leaseHeld
		}
		if request.GetRelease() {
			flags &^= leaseHeld
		}
		return given.GetFencingToken(), flags, nil
	case given.GetCheckpoint() == old.GetCheckpoint():
		// A client without tokens resumes by showing that it starts from the saved checkpoint.
		return token, flags &^ (leaseHeld | leaseRemade), nil
	case given.GetCheckpoint() > old.GetCheckpoint() && flags&(leaseHeld|leaseRemade) != 0:
		// Such a client stops at Denied, and would not at Fenced.
		return 0, 0, refusal.Denied.Because("the subscription %q is held by another subscriber, or was dropped and made again: "+
			"resume it, and save with its fencing token", old.GetName())
	default:
		return token, flags, nil
	}
}

func (t *Table) addTombstone(name string) {
	t.tombstones = append(t.tombstones[max(len(t.tombstones)+1-maxTombstones, 0):], name)
}

// takeTombstone forgets the name's tombstone, and says whether it had one.
func (t *Table) takeTombstone(name string) bool {
	at := slices.Index(t.tombstones, name)
	if at >= 0 {
		t.tombstones = slices.Delete(t.tombstones, at, at+1)
	}
	return at >= 0
}
