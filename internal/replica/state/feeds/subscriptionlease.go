package feeds

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

// subscriptionLease is what is kept of a subscription beyond its public record.
type subscriptionLease struct {
	// renewed is the uptime of the last save that renewed it.
	renewed int64
	flags   leaseFlags
	// rank is that of its creation or last resume. Only version 5 uses it.
	rank uint64
}

// leaseFlags are stored in snapshots.
type leaseFlags uint8

const (
	// leaseHeld lasts from a resume with a token until its release.
	leaseHeld leaseFlags = 1 << iota
	// leaseRemade says that a subscriber of an earlier subscription with this name may still be saving. Only version 2 uses it.
	leaseRemade
	// leaseCreatedByOwner lets the owner shorten the TTL, which comes close to dropping it.
	leaseCreatedByOwner
	// leaseShared lasts from a worker's joining until a resume. The subscription's token is then the workers'.
	leaseShared
	// leaseUntried says that nothing has been consumed since the subscription's first destination was given.
	leaseUntried
	// leaseInherited lasts from a restore until the next resume, or a save that shows the subscriber to be before it.
	leaseInherited
	// leaseBindsCreator says that it was created from version 9 on, so that even its first token is no older sink's.
	leaseBindsCreator
)

// NoticeMillis is how long a subscriber may take to learn of a shorter TTL, which it does at its next save.
const NoticeMillis = 5000

// renewLease checks that the caller may turn old, which is nil for a new subscription, into saved,
// and gives saved its owner and fencing token. The request's caller is empty for an administrator.
func (t *Table) renewLease(s rules.Step, request *quarryv1.SaveSubscriptionRequest, old, saved *quarryv1.Subscription) error {
	lease, given := t.leases[saved.GetName()], request.GetSubscription()
	err := checkOwner(request, old, saved, lease.flags)
	if err != nil {
		return err
	}
	if saved.Owner = cmp.Or(given.GetOwner(), old.GetOwner(), claimant(s, request, old, saved)); saved.GetOwner() != old.GetOwner() {
		lease.flags &^= leaseCreatedByOwner
	}
	if old == nil {
		t.create(s, request, saved)
		return nil
	}
	saved.FencingToken, err = t.fenceParts(s, request, old, saved)
	if request.GetResumeToken() != 0 {
		lease.rank = s.Rank
	} else if s.Version == rules.Version5 && given.GetFencingToken() != 0 && request.GetRank() > lease.rank {
		// Only a resume that a forced recovery has lost outranks the last.
		saved.FencingToken, lease.rank, err = given.GetFencingToken(), request.GetRank(), nil
	}
	if err != nil {
		return err
	}
	if t.noteProgressOfParts(s, request, old, saved) {
		if lease.renewed = t.Uptime; lease.flags&leaseHeld != 0 {
			lease.renewed += t.notice(request, old, saved)
		}
	}
	beforeRestore := given.GetFencingToken() != 0 && given.GetCheckpoint() != 0 && region.Timestamp(given.GetCheckpoint()) <= t.RestoredAt
	// No feed can start from a checkpoint that has expired, so later ones with this token are still the lost cluster's.
	if request.GetResumeToken() != 0 || beforeRestore && !t.hasHadNoFeed(request, saved) {
		lease.flags &^= leaseInherited
	}
	lease.flags = lease.flags.after(request)
	t.leases[saved.GetName()] = lease
	return nil
}

// create gives a new subscription its first token and lease.
func (t *Table) create(s rules.Step, request *quarryv1.SaveSubscriptionRequest, saved *quarryv1.Subscription) {
	saved.FencingToken = newToken(s)
	if s.Version >= rules.Version7 {
		saved.Id = newID(s)
	}
	lease := subscriptionLease{renewed: t.Uptime, flags: t.takeTombstone(saved.GetName()), rank: s.Rank}
	if request.GetCaller() != "" {
		lease.flags |= leaseCreatedByOwner
	}
	if s.Version >= rules.Version9 {
		lease.flags |= leaseBindsCreator
	}
	t.leases[saved.GetName()] = lease
}

// newToken has two terms that only rise, and the timestamp does so across a restore too.
func newToken(s rules.Step) uint64 { return uint64(s.Timestamp) + s.Position }

// newID is the same in two clusters only for one timestamp and position. It is a hash, so as not to give the first token away.
func newID(s rules.Step) uint64 {
	sum := sha256.Sum256(wire.AppendUints(nil, uint64(s.Timestamp), s.Position))
	return binary.BigEndian.Uint64(sum[:]) | 1
}

// claimant returns whom a save makes the owner of a subscription that has none.
func claimant(s rules.Step, request *quarryv1.SaveSubscriptionRequest, old, saved *quarryv1.Subscription) string {
	switch {
	case old == nil && s.Version < rules.Version7:
		return request.GetCaller()
	case old == nil || request.GetResumeToken() != 0 || request.GetWorker() != nil || saved.GetCheckpoint() > old.GetCheckpoint():
		return cmp.Or(request.GetCaller(), request.GetAdministrator())
	default:
		return ""
	}
}

// notice returns the time beyond its TTL that a save leaves a subscription in use, whose subscriber
// may still keep the pace of a longer one. A save with its token does not show otherwise, since it may be another process's.
func (t *Table) notice(request *quarryv1.SaveSubscriptionRequest, old, saved *quarryv1.Subscription) int64 {
	if request.GetResumeToken() != 0 {
		return 0
	}
	return min(max(t.timeLeft(old)-saved.GetTtlMillis(), 0), NoticeMillis)
}

// inUse says whether a subscription has live workers, or a subscriber that has saved within the time that it may take, give or
// take a tick. It is false until a takeover from version 9 on.
func (t *Table) inUse(s *quarryv1.Subscription) bool {
	switch lease := t.leases[s.GetName()]; {
	case s.GetTakeovers() == 0:
		return false
	case t.isShared(s):
		return slices.ContainsFunc(s.GetWorkers(), func(w *worker) bool { return !t.lapsed(w) })
	default:
		return lease.flags&leaseHeld != 0 && t.Uptime-lease.renewed <= min(NoticeMillis, s.GetTtlMillis()/4)+rules.TickMillis
	}
}

// after returns the flags with leaseHeld and leaseShared as a save leaves them.
func (f leaseFlags) after(request *quarryv1.SaveSubscriptionRequest) leaseFlags {
	if request.GetWorker() != nil {
		f |= leaseShared
	} else if request.GetResumeToken() != 0 {
		f &^= leaseShared
	}
	switch hasToken := request.GetSubscription().GetFencingToken() != 0; {
	case hasToken && request.GetRelease():
		return f &^ leaseHeld
	case hasToken || request.GetResumeToken() != 0:
		return f | leaseHeld
	default:
		return f
	}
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

// fence lets only the holder of the present token move the checkpoint. It returns the token that the save leaves.
func fence(s rules.Step, request *quarryv1.SaveSubscriptionRequest, old, saved *quarryv1.Subscription) (uint64, error) {
	token, given := old.GetFencingToken(), request.GetSubscription().GetFencingToken()
	raised := saved.GetCheckpoint() > old.GetCheckpoint()
	reconfigured := saved.GetTtlMillis() != old.GetTtlMillis() || request.GetSubscription().GetOwner() != "" ||
		s.Version >= rules.Version7 && request.GetSubscription().GetTtlMillis() != 0
	switch {
	case request.GetResumeToken() != 0 && raised:
		return 0, errResumeRaises
	case request.GetResumeToken() != 0:
		return request.GetResumeToken(), nil
	case given == 0 && (raised || request.GetMustExist() && !reconfigured):
		// A client that knows no tokens stops at Denied, and would not at Fenced.
		return 0, refusal.Denied.Because("a save of the subscription %q needs a fencing token: resume it, and save with the token of that resume", old.GetName())
	case given != 0 && token != 0 && given != token:
		return 0, fenced(old.GetName())
	default:
		// Version 1 kept no tokens, so a subscriber that resumed under it brings its own.
		return cmp.Or(given, token), nil
	}
}

var errResumeRaises = refusal.Invalid.Because("a resume starts from the saved checkpoint, and cannot raise it")

func fenced(name string) error {
	return refusal.Fenced.Because("the subscription %q has since been resumed by another subscriber, or dropped and made again", name)
}

// noteProgress sets whether saved's history has expired, and says whether the save renews it. A
// subscriber that is restarted each time it fails must not keep its subscription alive by that.
func (t *Table) noteProgress(request *quarryv1.SaveSubscriptionRequest, old, saved *quarryv1.Subscription) (renews bool) {
	given, checkpoint := request.GetSubscription(), region.Timestamp(saved.GetCheckpoint())
	raised, hasToken := saved.GetCheckpoint() > old.GetCheckpoint(), given.GetFencingToken() != 0
	if old.GetHistoryExpired() && (!raised || checkpoint < t.Retention) {
		saved.HistoryExpired = true
		return false
	}
	saved.HistoryExpired = hasToken && given.GetHistoryExpired() && request.GetRelease()
	// Not every subscriber reports expiry. After a restore, starting and stopping are no signs of life.
	running := hasToken && !request.GetRelease()
	return checkpoint >= t.RestoredAt || raised || running || saved.GetHistoryExpired() || saved.GetTtlMillis() != old.GetTtlMillis()
}

// holdsRetention is false from a window after the subscription's history expired. Until then its
// subscriber can still go on from a later timestamp, which a restore made the cluster forget.
func (t *Table) holdsRetention(s *quarryv1.Subscription) bool {
	return !s.GetHistoryExpired() || t.Uptime-t.leases[s.GetName()].renewed <= t.Window
}
