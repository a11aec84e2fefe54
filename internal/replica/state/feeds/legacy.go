package feeds

import (
	"cmp"
	"maps"
	"slices"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/shard"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

// This file has the rules of cluster versions 1 to 4, where they are not today's. They only replay stored logs, for
// which nobody waits, so they only say whether a command was refused.

const (
	maxTombstones = 1 << 12
	// captureMarginV2 is a second, in timestamps that follow the clock.
	captureMarginV2 = region.Timestamp(1000 << 18)
)

// ReplayClock comes before the commands of each entry. Version 1 had no ticks.
func (t *Table) ReplayClock(s rules.Step) {
	if t.Swept == 0 || s.Version == rules.Version1 && s.Now/1000 != t.Swept/1000 {
		t.sweepByClock(s.Now)
	}
}

func (t *Table) sweepByClock(now int64) {
	maps.DeleteFunc(t.servers, func(_ string, s *quarryv1.FeedServer) bool { return now-s.GetHeardMillis() > feedServerLife })
	for _, s := range t.subscriptions.Values() {
		if now > s.GetExpiresMillis() {
			t.subscriptions.Delete(s.GetName())
		}
	}
	t.Begin(now)
}

// ReplayTick stands for Tick.
func (t *Table) ReplayTick(s rules.Step) {
	recent, shards := recentSamples, t.shards.shards
	if s.Version == rules.Version2 {
		recent = 0
		for _, named := range t.subscriptions.Values() {
			if t.timeLeft(named) <= 0 {
				t.bury(named.GetName())
			}
		}
	}
	if t.advance(s); s.Version < rules.Version4 {
		clear(t.missing)
	}
	captured := t.shards.tick(sample{t.Uptime, s.Timestamp}, recent)
	if s.Version == rules.Version2 {
		captured = s.Timestamp
		for _, held := range shards {
			if awaited, found := shard.OldestAfter(held.GetProgress(), t.shards.givenUp(t.Uptime)); found {
				captured = min(captured, awaited-min(awaited, captureMarginV2))
			}
		}
	}
	t.timeline.add(sample{t.Uptime, captured}, t.Window, recent)
	t.raiseRetention(t.timeline.trim(t.Uptime - t.Window))
}

// ReplayRetention stands for SetRetention.
func (t *Table) ReplayRetention(s rules.Step, request *quarryv1.SetRetentionRequest) error {
	request.KeepWindow = false
	if s.Version < rules.Version4 {
		request.LostPoint = 0
	}
	if s.Version == rules.Version1 {
		request.MaxWaitMillis = nil
	}
	_, err := t.SetRetention(s, request)
	if err == nil && s.Version == rules.Version1 {
		t.sweepByClock(s.Now)
	}
	return err
}

// ReplayDrop stands for DropSubscription.
func (t *Table) ReplayDrop(s rules.Step, request *quarryv1.DropSubscriptionRequest) error {
	if _, found := t.subscriptions.Get(request.GetName()); found && s.Version == rules.Version2 {
		t.bury(request.GetName())
		return nil
	}
	_, err := t.DropSubscription(s, request)
	return err
}

// ReplaySave stands for SaveSubscription.
func (t *Table) ReplaySave(s rules.Step, request *quarryv1.SaveSubscriptionRequest) error {
	given := request.GetSubscription()
	// known is the part of the request that its version knew, and would have checked as today's does.
	known := &quarryv1.SaveSubscriptionRequest{MustExist: request.GetMustExist(), Subscription: &quarryv1.Subscription{
		Name: given.GetName(), Range: given.GetRange(), Checkpoint: given.GetCheckpoint(), TtlMillis: given.GetTtlMillis(),
	}}
	short := s.Version == rules.Version1 && given.GetTtlMillis() > 0 && given.GetTtlMillis() < rules.TickMillis
	if short {
		known.Subscription.TtlMillis = rules.TickMillis
	}
	if s.Version >= rules.Version2 {
		known.ResumeToken, known.Subscription.Owner = request.GetResumeToken(), given.GetOwner()
	}
	if s.Version >= rules.Version3 {
		known.Subscription.FencingToken = given.GetFencingToken()
	}
	old, _ := t.subscriptions.Get(given.GetName())
	saved, err := t.draft(s, known, old)
	if err == nil && s.Version >= rules.Version2 {
		err = t.replayLease(s, request, old, saved)
	}
	if err != nil {
		return err
	}
	if short {
		saved.TtlMillis, saved.ExpiresMillis = given.GetTtlMillis(), s.Now+given.GetTtlMillis()
	}
	t.subscriptions.Set(saved.GetName(), saved)
	return nil
}

// replayLease stands for renewLease. Versions 3 and 4 do not keep leaseHeld.
func (t *Table) replayLease(s rules.Step, request *quarryv1.SaveSubscriptionRequest, old, saved *quarryv1.Subscription) error {
	lease, given := t.leases[saved.GetName()], request.GetSubscription()
	err := checkOwner(request, old, saved, lease.flags)
	if err != nil {
		return err
	}
	if saved.Owner = cmp.Or(given.GetOwner(), old.GetOwner()); old == nil || request.GetResumeToken() != 0 || given.GetCheckpoint() != 0 {
		saved.Owner = cmp.Or(saved.GetOwner(), request.GetCaller())
	}
	switch {
	case old == nil:
		t.create(s, request, saved)
		return nil
	case s.Version == rules.Version2:
		lease.renewed = t.Uptime
		saved.FencingToken, lease.flags, err = fenceV2(request, old, lease.flags)
	default:
		if saved.FencingToken, err = fence(s, request, old, saved); t.noteProgress(request, old, saved) {
			lease.renewed = t.Uptime
		}
	}
	if err == nil {
		t.leases[saved.GetName()] = lease
	}
	return err
}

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
		return 0, 0, refusal.Denied.Because("the subscription %q is held by another subscriber", old.GetName())
	default:
		return token, flags, nil
	}
}

// bury stands for remove at version 2.
func (t *Table) bury(name string) {
	kept := t.tombstones[max(len(t.tombstones)+1-maxTombstones, 0):]
	t.remove(name)
	t.tombstones = slices.Concat(kept, []string{name})
}

// takeTombstone forgets the name's tombstone, and returns leaseRemade if it had one.
func (t *Table) takeTombstone(name string) leaseFlags {
	at := slices.Index(t.tombstones, name)
	if at < 0 {
		return 0
	}
	t.tombstones = slices.Delete(t.tombstones, at, at+1)
	return leaseRemade
}
