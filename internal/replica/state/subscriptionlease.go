package state

import (
	"cmp"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
)

// subscriptionLease is what is kept of a subscription beyond its public record.
type subscriptionLease struct {
	// renewed is the uptime of the last save.
	renewed int64
	flags   leaseFlags
}

// leaseFlags are stored in snapshots.
type leaseFlags uint8

const (
	// leaseHeld lasts from a resume with a token until its release.
	leaseHeld leaseFlags = 1 << iota
	// leaseRemade says that a subscriber of an earlier subscription with this name may still be saving.
	leaseRemade
	// leaseCreatedByOwner lets the owner shorten the TTL, which comes close to dropping it.
	leaseCreatedByOwner
)

// renewLease checks that the caller may turn old, which is nil for a new subscription, into saved,
// and gives saved its owner and fencing token. The request's caller is empty for an administrator.
func (t *feedTable) renewLease(s step, request *quarryv1.SaveSubscriptionRequest, old, saved *quarryv1.Subscription) error {
	name, caller, owner := saved.GetName(), request.GetCaller(), request.GetSubscription().GetOwner()
	flags := t.leases[name].flags
	if err := checkOwner(request, old, saved, flags); err != nil {
		return err
	}
	saved.Owner = cmp.Or(owner, old.GetOwner())
	// A bare renewal does not make its caller the owner.
	if old == nil || request.GetResumeToken() != 0 || request.GetSubscription().GetCheckpoint() != 0 {
		saved.Owner = cmp.Or(saved.GetOwner(), caller)
	}
	if old != nil {
		var err error
		if saved.FencingToken, flags, err = fence(request, old, flags); err != nil {
			return err
		}
	} else {
		// Both terms only rise, and the timestamp does so across a restore too.
		saved.FencingToken = uint64(s.timestamp) + s.position
		if caller != "" {
			flags |= leaseCreatedByOwner
		}
		if t.takeTombstone(name) {
			flags |= leaseRemade
		}
	}
	t.leases[name] = subscriptionLease{t.uptime, flags}
	return nil
}

func checkOwner(request *quarryv1.SaveSubscriptionRequest, old, saved *quarryv1.Subscription, flags leaseFlags) error {
	switch caller, owner := request.GetCaller(), request.GetSubscription().GetOwner(); {
	case caller == "":
		return nil
	case old.GetOwner() != "" && old.GetOwner() != caller:
		return refusal.Denied.Because("the subscription %q belongs to %q, and this certificate names %q", old.GetName(), old.GetOwner(), caller)
	case owner != "" && owner != caller:
		return refusal.Denied.Because("only an administrator can give a subscription to another")
	case saved.GetTtlMillis() < old.GetTtlMillis() && flags&leaseCreatedByOwner == 0:
		return refusal.Denied.Because("only its creator or an administrator can shorten the TTL of the subscription %q", old.GetName())
	default:
		return nil
	}
}

// fence refuses a save from a subscriber that has been replaced. It returns the token and flags
// that the save leaves.
func fence(request *quarryv1.SaveSubscriptionRequest, old *quarryv1.Subscription, flags leaseFlags) (uint64, leaseFlags, error) {
	given, token := request.GetSubscription(), old.GetFencingToken()
	switch {
	case request.GetResumeToken() != 0:
		if given.GetCheckpoint() > old.GetCheckpoint() {
			return 0, 0, refusal.Invalid.Because("a resume starts from the saved checkpoint, and cannot raise it")
		}
		return request.GetResumeToken(), flags | leaseHeld, nil
	case given.GetFencingToken() != 0:
		// Version 1 kept no tokens, so a subscriber that resumed under it brings its own.
		if token != 0 && token != given.GetFencingToken() {
			return 0, 0, refusal.Fenced.Because("the subscription %q has since been resumed by another subscriber, or dropped and made again", old.GetName())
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
