package feeds

import (
	"cmp"
	"slices"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/keytext"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

const (
	// MaxSubscriptions is how many named subscriptions a cluster may have.
	MaxSubscriptions = 1 << 14
	defaultTTL       = 24 * 60 * 60_000
)

// SaveSubscription creates, resumes or renews a named subscription.
func (t *Table) SaveSubscription(s rules.Step, request *quarryv1.SaveSubscriptionRequest) (*quarryv1.SaveSubscriptionResponse, error) {
	given := request.GetSubscription()
	name := given.GetName()
	old, _ := t.subscriptions.Get(name)
	if s.Version < rules.Version6 {
		request.Worker = nil
	}
	saved, err := t.draft(s, request, old)
	if err == nil && s.Version >= rules.Version6 {
		err = draftParts(given.GetParts(), old, saved)
	}
	if err == nil && s.Version >= rules.Version8 {
		err = draftScope(request, old, saved)
	}
	if err == nil && old == nil {
		err = t.checkRoomForKeys(s, request.GetCaller(), saved)
	}
	if err == nil && old != nil && s.Version == rules.Version8 {
		saved.Destination, err = t.destinationV8(given, old)
	}
	if err == nil && old != nil && s.Version >= rules.Version9 {
		err = t.draftConditions(request, old, saved)
	}
	if err == nil && s.Version >= rules.Version9 {
		err = t.checkOrigin(request, old)
	}
	if err == nil {
		err = t.renewLease(s, request, old, saved)
	}
	if err != nil {
		return nil, err
	}
	if old != nil && s.Version >= rules.Version9 {
		t.noteContents(request, old, saved)
		t.noteBookmark(request, old, saved)
		t.noteTried(request, old, saved)
	}
	if s.Version >= rules.Version9 {
		saved.ContentsEnd = contentsEnd(given, old, saved)
	}
	t.subscriptions.Set(name, saved)
	answer := t.describe(saved, s.Now, request.GetWorker().GetId())
	if old == nil || FromSubscriber(request) {
		// A part's save is answered with the part's token.
		answer.FencingToken = cmp.Or(request.GetResumeToken(), given.GetFencingToken(), saved.GetFencingToken())
	}
	return &quarryv1.SaveSubscriptionResponse{Subscription: answer, Rank: t.leases[name].rank * rules.Bit(request.GetResumeToken() != 0)}, nil
}

// contentsEnd returns a timestamp that no change has, to stand for "after the contents". The caller of SaveSubscription must keep it from
// being handed out. A checkpoint in the past has no such neighbour, and stands for that itself once a subscriber has said that it will.
func contentsEnd(given, old, saved *quarryv1.Subscription) uint64 {
	switch {
	case !saved.GetWithContents():
		return 0
	case old == nil && given.GetCheckpoint() == 0:
		return saved.GetCheckpoint() + 1
	case old.GetContentsEnd() == 0 && given.GetFencingToken() != 0 && given.GetContentsEnd() == saved.GetCheckpoint():
		return saved.GetCheckpoint()
	default:
		return old.GetContentsEnd()
	}
}

// FromSubscriber reports whether a save is by whoever consumes the subscription, and so may leave out its range.
func FromSubscriber(request *quarryv1.SaveSubscriptionRequest) bool {
	return request.GetResumeToken() != 0 || request.GetSubscription().GetFencingToken() != 0 || request.GetWorker() != nil
}

// draft returns what a save makes of old, which is nil for a new subscription, but for its owner and its token.
func (t *Table) draft(s rules.Step, request *quarryv1.SaveSubscriptionRequest, old *quarryv1.Subscription) (*quarryv1.Subscription, error) {
	given := request.GetSubscription()
	if err := ValidateSubscription(given, s.Timestamp); err != nil {
		return nil, err
	}
	name, keys, checkpoint := given.GetName(), wire.RangeFromProto(given.GetRange()), given.GetCheckpoint()
	oldKeys, bySubscriber := wire.RangeFromProto(old.GetRange()), FromSubscriber(request)
	if bySubscriber && given.GetRange() == nil && s.Version >= rules.Version6 {
		keys = oldKeys
	}
	switch {
	case old != nil && request.GetMustNotExist():
		return nil, refusal.Invalid.Because("the subscription %q exists already", name)
	case old != nil && keys.Equal(oldKeys):
		checkpoint = max(checkpoint, old.GetCheckpoint())
	case old != nil && s.Version >= rules.Version6:
		return nil, refusal.Invalid.Because("the subscription %q has the range %s: give that range, or use another name for other keys", name, keytext.Range(oldKeys))
	case old != nil:
		return nil, refusal.Invalid.Because("the subscription %q exists with another range; drop it to change that", name)
	case request.GetMustExist(), bySubscriber:
		return nil, NoSubscription(name)
	case t.subscriptions.Len() == MaxSubscriptions:
		return nil, refusal.Invalid.Because("the cluster already has its limit of %d named subscriptions", MaxSubscriptions)
	case s.Version >= rules.Version7 && t.hasItsShare(request.GetCaller()):
		return nil, refusal.Invalid.Because("%q already owns as many named subscriptions as the cluster has left for others: drop some, or have an administrator create this one", request.GetCaller())
	case checkpoint == 0:
		checkpoint = uint64(s.Timestamp)
	case region.Timestamp(checkpoint) < t.Retention:
		return nil, refusal.Expired.Because("the checkpoint %d is before the retention point %d", checkpoint, t.Retention)
	}
	ttl := cmp.Or(given.GetTtlMillis(), old.GetTtlMillis(), defaultTTL)
	contents := old == nil && s.Version >= rules.Version6 && given.GetWithContents() || old.GetWithContents() && checkpoint == old.GetCheckpoint()
	return &quarryv1.Subscription{
		Name: name, Id: old.GetId(), Range: wire.RangeToProto(keys), Checkpoint: checkpoint, TtlMillis: ttl, ExpiresMillis: s.Now + ttl, WithContents: contents,
	}, nil
}

// hasItsShare says whether a caller owns as many subscriptions as there is still room for. An administrator, who has no name here, never does.
func (t *Table) hasItsShare(caller string) bool {
	room := MaxSubscriptions - t.subscriptions.Len()
	if caller == "" || room > t.subscriptions.Len() {
		return false
	}
	t.subscriptions.Scan(func(_ string, s *quarryv1.Subscription) bool {
		if s.GetOwner() == caller {
			room--
		}
		return room > 0
	})
	return room <= 0
}

func (t *Table) hasExpired(s *quarryv1.Subscription) bool {
	return s.GetHistoryExpired() || region.Timestamp(s.GetCheckpoint()) < t.passed()
}

// describe leaves out the token, with which any reader could pass for the subscriber.
func (t *Table) describe(s *quarryv1.Subscription, nowMillis int64, forWorker uint64) *quarryv1.Subscription {
	parts, workers := t.describeParts(s, forWorker)
	checkpoint, bound := region.Timestamp(s.GetCheckpoint()), t.binding(s)
	return &quarryv1.Subscription{
		Name: s.GetName(), Id: s.GetId(), Range: s.GetRange(), Checkpoint: s.GetCheckpoint(), TtlMillis: s.GetTtlMillis(), ExpiresMillis: nowMillis + t.timeLeft(s),
		Owner: s.GetOwner(), HistoryExpired: t.hasExpired(s), WithContents: s.GetWithContents(), Parts: parts, Workers: workers,
		Destination: bound.GetDestination(), HeldMillis: t.age(checkpoint), Ranges: s.GetRanges(), PreviousValues: s.GetPreviousValues(),
		Format: bound.GetFormat(), Takeovers: s.GetTakeovers(), InUse: t.inUse(s), Bookmark: bound.GetBookmark(), ContentsEnd: s.GetContentsEnd(),
	}
}

// ValidateSubscription refuses what no subscription can be, while no timestamp is past newest.
func ValidateSubscription(given *quarryv1.Subscription, newest region.Timestamp) error {
	switch ttl := given.GetTtlMillis(); {
	case given.GetName() == "" || len(given.GetName()) > rules.MaxTextBytes:
		return refusal.Invalid.Because("a subscription's name has 1 to %d bytes, not %d", rules.MaxTextBytes, len(given.GetName()))
	case ttl < 0 || ttl > longestPeriod:
		return refusal.Invalid.Because("a subscription's expiry cannot be negative, or more than ten years")
	case ttl > 0 && ttl < rules.TickMillis:
		return refusal.Invalid.Because("a subscription's TTL is at least a second, not %d ms", ttl)
	case len(given.GetOwner()) > rules.MaxTextBytes:
		return refusal.Invalid.Because("an owner's name has at most %d bytes, not %d", rules.MaxTextBytes, len(given.GetOwner()))
	case region.Timestamp(given.GetCheckpoint()) > newest:
		return refusal.Invalid.Because("the checkpoint %d is in the future: the newest timestamp is %d", given.GetCheckpoint(), newest)
	default:
		return refusal.Invalid.If(wire.RangeFromProto(given.GetRange()).Validate())
	}
}

// NoSubscription is the refusal of a name that none has.
func NoSubscription(name string) error {
	return refusal.NotFound.Because("there is no subscription named %.256q: it may have been dropped, or have expired", name)
}

// DropSubscription forgets a named subscription.
func (t *Table) DropSubscription(s rules.Step, request *quarryv1.DropSubscriptionRequest) (*quarryv1.DropSubscriptionResponse, error) {
	name, caller, within := request.GetName(), request.GetCaller(), request.GetWithin()
	old, found := t.subscriptions.Get(name)
	outside := func(keys region.Range) bool {
		return !slices.ContainsFunc(within, func(own *quarryv1.KeyRange) bool { return wire.RangeFromProto(own).Covers(keys) })
	}
	switch checked := s.Version >= rules.Version8 && caller != ""; {
	case !found, checked && len(within) > 0 && slices.ContainsFunc(wire.KeysOf(old), outside):
		return nil, NoSubscription(name)
	case checked && (old.GetOwner() != caller || t.leases[name].flags&leaseCreatedByOwner == 0):
		return nil, refusal.Denied.Because("only an administrator can drop the subscription %q, or an owner that created it", name)
	}
	t.remove(name)
	return &quarryv1.DropSubscriptionResponse{}, nil
}

func (t *Table) remove(name string) {
	t.subscriptions.Delete(name)
	delete(t.leases, name)
	t.tombstones = nil
}

// timeLeft is how much more uptime the subscription can go without a save.
func (t *Table) timeLeft(s *quarryv1.Subscription) int64 {
	return t.leases[s.GetName()].renewed + s.GetTtlMillis() - t.Uptime
}

// Subscriptions returns, in order, up to limit of the subscriptions whose names sort after the given
// one, and whether there are more. Their expiry is reckoned from nowMillis, as if the cluster went on serving.
func (t *Table) Subscriptions(after string, limit int, nowMillis int64, onlyExpired bool) (page []*quarryv1.Subscription, more bool) {
	t.subscriptions.Ascend(after, func(name string, s *quarryv1.Subscription) bool {
		if name == after || onlyExpired && !t.hasExpired(s) {
			return true
		}
		more = len(page) == limit
		if !more {
			page = append(page, t.describe(s, nowMillis, 0))
		}
		return !more
	})
	return page, more
}

// SubscriptionRange returns the range of a named subscription, or nil if there is none, and its ranges.
func (t *Table) SubscriptionRange(name string) (*quarryv1.KeyRange, []*quarryv1.KeyRange) {
	s, _ := t.subscriptions.Get(name)
	return s.GetRange(), s.GetRanges()
}

func (t *Table) checkRoomForKeys(step rules.Step, caller string, added *quarryv1.Subscription) error {
	if step.Version < rules.Version8 {
		caller = ""
	}
	return t.checkRoom("the subscription's keys", caller, added.GetName(), sizeOf(added))
}

func sizeOf(s *quarryv1.Subscription) int {
	total := len(s.GetRange().GetStart()) + len(s.GetRange().GetEnd()) + groupBytes*min(len(s.GetParts()), 1) + bulkOf(s.GetBookmark())
	for _, p := range s.GetParts() {
		total += len(p.GetRange().GetStart()) + len(p.GetRange().GetEnd()) + bulkOf(p.GetBookmark())
	}
	for _, keys := range s.GetRanges() {
		total += rangeBytes + len(keys.GetStart()) + len(keys.GetEnd())
	}
	return total
}

// checkRoom refuses to let the subscription of a name take so many bytes, beside the others.
func (t *Table) checkRoom(what, caller, name string, size int) error {
	err := rules.CheckBulk(what, size, func(yield func(int) bool) {
		t.subscriptions.Scan(func(other string, s *quarryv1.Subscription) bool { return other == name || yield(sizeOf(s)) })
	})
	if err != nil || caller == "" {
		return err
	}
	// With its own counted twice, an owner takes no more than it leaves.
	if rules.CheckBulk("", size, func(yield func(int) bool) {
		t.subscriptions.Scan(func(other string, s *quarryv1.Subscription) bool {
			return other == name || yield(sizeOf(s)) && (s.GetOwner() != caller || yield(sizeOf(s)))
		})
	}) != nil {
		return refusal.Invalid.Because("%q already has as much room for subscriptions with parts or long keys as the cluster has left for others: "+
			"drop some, or have an administrator create this one", caller)
	}
	return nil
}
