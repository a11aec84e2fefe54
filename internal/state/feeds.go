package state

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tidwall/btree"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/refusal"
	"quarry.example/quarry/internal/wire"
	"quarry.example/quarry/region"
)

// Limits and periods of what is kept for feeds. Times are milliseconds.
const (
	maxSubscriptions = 1 << 14
	maxFeedServers   = 1 << 10
	feedServerLife   = 30_000
	sweepEvery       = 1000
	defaultWindow    = 10 * 60_000
	defaultTTL       = 24 * 60 * 60_000
	longestPeriod    = 3650 * defaultTTL
)

// feedTable's records are replaced, never changed, so that readers and snapshots can share them.
type feedTable struct {
	servers       map[string]*quarryv1.FeedServer
	subscriptions *btree.Map[string, *quarryv1.Subscription]
	retention     region.Timestamp
	window        int64
	swept         int64
}

func newFeedTable() feedTable {
	return feedTable{servers: map[string]*quarryv1.FeedServer{}, subscriptions: new(btree.Map[string, *quarryv1.Subscription]), window: defaultWindow}
}

func (t *feedTable) sweepDue(now int64) bool { return now/sweepEvery != t.swept/sweepEvery }

// sweep drops what has expired, and raises the retention point as far as subscriptions allow.
func (t *feedTable) sweep(now int64) {
	t.swept = now
	maps.DeleteFunc(t.servers, func(_ string, s *quarryv1.FeedServer) bool { return now-s.GetHeardMillis() > feedServerLife })
	point := region.TimestampAt(time.UnixMilli(now - t.window))
	for _, s := range t.subscriptions.Values() {
		if now > s.GetExpiresMillis() {
			t.subscriptions.Delete(s.GetName())
		} else {
			point = min(point, region.Timestamp(s.GetCheckpoint()))
		}
	}
	t.retention = max(t.retention, point)
}

func (t *feedTable) registerServer(s step, request *quarryv1.RegisterFeedServerRequest) (*quarryv1.RegisterFeedServerResponse, error) {
	address := request.GetAddress()
	if err := validateAddress(address); err != nil {
		return nil, err
	}
	if t.servers[address] == nil && len(t.servers) == maxFeedServers {
		return nil, refusal.Invalid.Because("the cluster already has its limit of %d feed servers", maxFeedServers)
	}
	t.servers[address] = &quarryv1.FeedServer{Address: address, HeardMillis: s.now}
	return &quarryv1.RegisterFeedServerResponse{}, nil
}

func (m *Machine) saveSubscription(s step, payload []byte) error {
	m.catchUpTimestamps(s.now)
	s.timestamp = m.lastTimestamp
	return runMessage(m, s, payload, m.feeds.save)
}

func (t *feedTable) save(s step, request *quarryv1.SaveSubscriptionRequest) (*quarryv1.SaveSubscriptionResponse, error) {
	given := request.GetSubscription()
	if err := validateSubscription(given, s.timestamp); err != nil {
		return nil, err
	}
	name, keys := given.GetName(), wire.RangeFromProto(given.GetRange())
	old, _ := t.subscriptions.Get(name)
	checkpoint := given.GetCheckpoint()
	switch {
	case old != nil && !keys.Equal(wire.RangeFromProto(old.GetRange())):
		return nil, refusal.Invalid.Because("the subscription %q exists with another range; drop it to change that", name)
	case old != nil:
		checkpoint = max(checkpoint, old.GetCheckpoint())
	case request.GetMustExist():
		return nil, noSubscription(name)
	case t.subscriptions.Len() == maxSubscriptions:
		return nil, refusal.Invalid.Because("the cluster already has its limit of %d named subscriptions", maxSubscriptions)
	case checkpoint == 0:
		checkpoint = uint64(s.timestamp)
	case region.Timestamp(checkpoint) < t.retention:
		return nil, refusal.Expired.Because("the checkpoint %d is before the retention point %d", checkpoint, t.retention)
	}
	ttl := cmp.Or(given.GetTtlMillis(), old.GetTtlMillis(), defaultTTL)
	saved := &quarryv1.Subscription{Name: name, Range: wire.RangeToProto(keys), Checkpoint: checkpoint, TtlMillis: ttl, ExpiresMillis: s.now + ttl}
	t.subscriptions.Set(name, saved)
	return &quarryv1.SaveSubscriptionResponse{Subscription: saved}, nil
}

func validateSubscription(s *quarryv1.Subscription, now region.Timestamp) error {
	switch {
	case s.GetName() == "" || len(s.GetName()) > maxTextBytes:
		return refusal.Invalid.Because("a subscription's name has 1 to %d bytes, not %d", maxTextBytes, len(s.GetName()))
	case s.GetTtlMillis() < 0 || s.GetTtlMillis() > longestPeriod:
		return refusal.Invalid.Because("a subscription's expiry cannot be negative, or more than ten years")
	case region.Timestamp(s.GetCheckpoint()) > now:
		return refusal.Invalid.Because("the checkpoint %d is in the future: the newest timestamp is %d", s.GetCheckpoint(), now)
	default:
		return refusal.Invalid.If(wire.RangeFromProto(s.GetRange()).Validate())
	}
}

func noSubscription(name string) error {
	return refusal.NotFound.Because("there is no subscription named %.256q: it may have been dropped, or have expired", name)
}

func (t *feedTable) drop(_ step, request *quarryv1.DropSubscriptionRequest) (*quarryv1.DropSubscriptionResponse, error) {
	if _, found := t.subscriptions.Delete(request.GetName()); !found {
		return nil, noSubscription(request.GetName())
	}
	return &quarryv1.DropSubscriptionResponse{}, nil
}

func (t *feedTable) setRetention(s step, request *quarryv1.SetRetentionRequest) (*quarryv1.SetRetentionResponse, error) {
	window := request.GetWindowMillis()
	if window < sweepEvery || window > longestPeriod {
		return nil, refusal.Invalid.Because("history is kept for between a second and ten years, not %d ms", window)
	}
	t.window = window
	t.sweep(s.now)
	return &quarryv1.SetRetentionResponse{}, nil
}

// FeedServers returns the feed servers in order of address. The records must not be changed.
func (m *Machine) FeedServers() []*quarryv1.FeedServer {
	m.mu.RLock()
	servers := slices.Collect(maps.Values(m.feeds.servers))
	m.mu.RUnlock()
	return byAddress(servers)
}

// Subscriptions returns, in order, up to limit of the subscriptions whose names sort after the given
// one, and whether there are more. The records must not be changed.
func (m *Machine) Subscriptions(after string, limit int) (page []*quarryv1.Subscription, more bool) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	m.feeds.subscriptions.Ascend(after, func(name string, s *quarryv1.Subscription) bool {
		if more = len(page) == limit; !more && name != after {
			page = append(page, s)
		}
		return !more
	})
	return page, more
}

func byAddress(servers []*quarryv1.FeedServer) []*quarryv1.FeedServer {
	slices.SortFunc(servers, func(a, b *quarryv1.FeedServer) int { return cmp.Compare(a.GetAddress(), b.GetAddress()) })
	return servers
}

// Retention returns the retention point, and the least history that is kept, in milliseconds.
func (m *Machine) Retention() (point region.Timestamp, windowMillis int64) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.feeds.retention, m.feeds.window
}
