package state

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

const (
	maxSubscriptions = 1 << 14
	defaultTTL       = 24 * 60 * 60_000
)

func (m *Machine) saveSubscription(s step, payload []byte) error {
	m.catchUpTimestamps(s)
	s.timestamp = m.lastTimestamp
	return runMessage(m, s, payload, m.feeds.save)
}

func (t *feedTable) save(s step, request *quarryv1.SaveSubscriptionRequest) (*quarryv1.SaveSubscriptionResponse, error) {
	given := request.GetSubscription()
	if err := validateSubscription(s, given); err != nil {
		return nil, err
	}
	name, keys := given.GetName(), wire.RangeFromProto(given.GetRange())
	old, _ := t.subscriptions.Get(name)
	checkpoint := given.GetCheckpoint()
	switch {
	case old != nil && s.version >= Version5 && request.GetMustNotExist():
		return nil, refusal.Invalid.Because("the subscription %q exists already", name)
	case old != nil && !keys.Equal(wire.RangeFromProto(old.GetRange())):
		return nil, refusal.Invalid.Because("the subscription %q exists with another range; drop it to change that", name)
	case old != nil:
		checkpoint = max(checkpoint, old.GetCheckpoint())
	case request.GetMustExist(), s.version >= Version2 && request.GetResumeToken() != 0, s.version >= Version3 && given.GetFencingToken() != 0:
		return nil, noSubscription(name)
	case t.subscriptions.Len() == maxSubscriptions:
		return nil, refusal.Invalid.Because("the cluster already has its limit of %d named subscriptions", maxSubscriptions)
	case checkpoint == 0:
		checkpoint = uint64(s.timestamp)
	case region.Timestamp(checkpoint) < t.retention:
		return nil, refusal.Expired.Because("the checkpoint %d is before the retention point %d", checkpoint, t.retention)
	}
	if old == nil && s.version >= Version5 {
		if err := t.checkRoomForKeys(given); err != nil {
			return nil, err
		}
	}
	ttl := cmp.Or(given.GetTtlMillis(), old.GetTtlMillis(), defaultTTL)
	saved := &quarryv1.Subscription{Name: name, Range: wire.RangeToProto(keys), Checkpoint: checkpoint, TtlMillis: ttl, ExpiresMillis: s.now + ttl}
	if s.version >= Version2 {
		if err := t.renewLease(s, request, old, saved); err != nil {
			return nil, err
		}
	}
	t.subscriptions.Set(name, saved)
	if s.version == Version1 {
		return &quarryv1.SaveSubscriptionResponse{Subscription: saved}, nil
	}
	answer := describeSubscription(saved, s.now+t.timeLeft(saved))
	if old == nil || request.GetResumeToken() != 0 || given.GetFencingToken() != 0 {
		answer.FencingToken = saved.GetFencingToken()
	}
	return &quarryv1.SaveSubscriptionResponse{Subscription: answer, Rank: t.leases[name].rank * bit(request.GetResumeToken() != 0)}, nil
}

// describeSubscription leaves out the token, with which any reader could pass for the subscriber.
func describeSubscription(s *quarryv1.Subscription, expiresMillis int64) *quarryv1.Subscription {
	s = proto.CloneOf(s)
	s.FencingToken, s.ExpiresMillis = 0, expiresMillis
	return s
}

func validateSubscription(s step, given *quarryv1.Subscription) error {
	switch ttl := given.GetTtlMillis(); {
	case given.GetName() == "" || len(given.GetName()) > maxTextBytes:
		return refusal.Invalid.Because("a subscription's name has 1 to %d bytes, not %d", maxTextBytes, len(given.GetName()))
	case ttl < 0 || ttl > longestPeriod:
		return refusal.Invalid.Because("a subscription's expiry cannot be negative, or more than ten years")
	case s.version >= Version2 && ttl > 0 && ttl < tickMillis:
		return refusal.Invalid.Because("a subscription's TTL is at least a second, not %d ms", ttl)
	case s.version >= Version2 && len(given.GetOwner()) > maxTextBytes:
		return refusal.Invalid.Because("an owner's name has at most %d bytes, not %d", maxTextBytes, len(given.GetOwner()))
	case region.Timestamp(given.GetCheckpoint()) > s.timestamp:
		return refusal.Invalid.Because("the checkpoint %d is in the future: the newest timestamp is %d", given.GetCheckpoint(), s.timestamp)
	default:
		return refusal.Invalid.If(wire.RangeFromProto(given.GetRange()).Validate())
	}
}

func noSubscription(name string) error {
	return refusal.NotFound.Because("there is no subscription named %.256q: it may have been dropped, or have expired", name)
}

func (t *feedTable) drop(s step, request *quarryv1.DropSubscriptionRequest) (*quarryv1.DropSubscriptionResponse, error) {
	name := request.GetName()
	if _, found := t.subscriptions.Delete(name); !found {
		return nil, noSubscription(name)
	}
	t.remove(s.version, name)
	return &quarryv1.DropSubscriptionResponse{}, nil
}

func (t *feedTable) remove(version Version, name string) {
	t.subscriptions.Delete(name)
	delete(t.leases, name)
	if version == Version2 {
		t.addTombstone(name)
	} else {
		t.tombstones = nil
	}
}

// timeLeft is how much more uptime the subscription can go without a save.
func (t *feedTable) timeLeft(s *quarryv1.Subscription) int64 {
	return t.leases[s.GetName()].renewed + s.GetTtlMillis() - t.uptime
}

// Subscriptions returns, in order, up to limit of the subscriptions whose names sort after the given
// one, and whether there are more. Their expiry is reckoned from nowMillis, as if the cluster went on serving.
func (m *Machine) Subscriptions(after string, limit int, nowMillis int64) (page []*quarryv1.Subscription, more bool) {
	var timeLeft []int64
	m.mu.RLock()
	m.feeds.subscriptions.Ascend(after, func(name string, s *quarryv1.Subscription) bool {
		more = len(page) == limit
		if !more && name != after {
			page, timeLeft = append(page, s), append(timeLeft, m.feeds.timeLeft(s))
		}
		return !more
	})
	m.mu.RUnlock()
	if m.Version() == Version1 {
		return page, more
	}
	for i := range page {
		page[i] = describeSubscription(page[i], nowMillis+timeLeft[i])
	}
	return page, more
}
