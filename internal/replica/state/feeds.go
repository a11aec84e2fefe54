package state

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tidwall/btree"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// Limits and periods of what is kept for feeds. Times are milliseconds.
const (
	maxFeedServers = 1 << 10
	feedServerLife = 30_000
	sweepEvery     = 1000
	defaultWindow  = 10 * 60_000
	longestPeriod  = 3650 * defaultTTL
)

// feedTable's records are replaced, never changed, so that readers and snapshots can share them.
type feedTable struct {
	servers       map[string]*quarryv1.FeedServer
	subscriptions *btree.Map[string, *quarryv1.Subscription]
	retention     region.Timestamp
	window        int64
	// swept is the leader's clock at the last sweep.
	swept int64

	// The rest is from version 2 on. What dates from version 1 counts as renewed at uptime 0.
	uptime         int64
	timeline       timeline
	serversRenewed map[string]int64
	leases         map[string]subscriptionLease
	// tombstones are the names last dropped or expired under version 2, oldest first.
	tombstones []string
	shards     shardTable
	// restoredAt is the first timestamp after the last restore or forced recovery, from version 3 on.
	// Checkpoints and the retention point may have been anywhere up to it before they fell back.
	restoredAt region.Timestamp
	// lostPoint, if set, is an administrator's word that the point had not passed it. It is from version 4 on.
	lostPoint region.Timestamp
	// missing are the feed servers that fell silent without stopping cleanly. It is from version 4 on.
	missing map[string]*quarryv1.FeedServer
}

func newFeedTable() feedTable {
	return feedTable{
		servers: map[string]*quarryv1.FeedServer{}, subscriptions: new(btree.Map[string, *quarryv1.Subscription]), window: defaultWindow,
		serversRenewed: map[string]int64{}, leases: map[string]subscriptionLease{}, shards: newShardTable(),
		missing: map[string]*quarryv1.FeedServer{},
	}
}

// sweepDue says whether to sweep before an entry's commands. From version 2 on ticks do it, but for
// a new cluster's first entry.
func (t *feedTable) sweepDue(s step) bool {
	if s.version >= Version2 {
		return t.swept == 0
	}
	return s.now/sweepEvery != t.swept/sweepEvery
}

// sweepByClock drops what has expired by the leader's clock, and raises the retention point.
func (t *feedTable) sweepByClock(now int64) {
	t.swept = now
	maps.DeleteFunc(t.servers, func(_ string, s *quarryv1.FeedServer) bool { return now-s.GetHeardMillis() > feedServerLife })
	for _, s := range t.subscriptions.Values() {
		if now > s.GetExpiresMillis() {
			t.subscriptions.Delete(s.GetName())
		}
	}
	t.raiseRetention(region.TimestampAt(time.UnixMilli(now - t.window)))
}

// tick is sweepByClock in uptime. A renewal can come just before a tick, so that one does not count.
func (t *feedTable) tick(s step, newest region.Timestamp) {
	t.swept = s.now
	for _, address := range slices.Sorted(maps.Keys(t.servers)) {
		if t.uptime-t.serversRenewed[address] >= feedServerLife {
			t.noteMissing(s.version, t.servers[address])
			delete(t.servers, address)
			delete(t.serversRenewed, address)
		}
	}
	for _, named := range t.subscriptions.Values() {
		if t.timeLeft(named) <= 0 {
			t.remove(s.version, named.GetName())
		}
	}
	t.uptime += tickMillis
	// The window starts once a change is captured, so whoever waited for a range has all of it to catch up in.
	captured := t.shards.tick(s.version, t.uptime, newest)
	if s.version >= Version5 {
		// It starts again if they have to wait once more: for a store's history, or for any feed server at all.
		if t.shards.unserved() {
			captured = min(captured, max(t.retention, t.shards.givenUp(t.uptime)))
		}
		t.timeline.lower(captured)
	}
	t.timeline.add(s.version, sample{t.uptime, captured}, t.window)
	t.raiseRetention(t.timeline.trim(t.uptime - t.window))
}

// raiseRetention moves the retention point towards point, as far as subscriptions allow.
func (t *feedTable) raiseRetention(point region.Timestamp) {
	t.subscriptions.Scan(func(_ string, s *quarryv1.Subscription) bool {
		if t.holdsRetention(s) {
			point = min(point, region.Timestamp(s.GetCheckpoint()))
		}
		return true
	})
	t.retention = max(t.retention, point)
}

func (t *feedTable) registerServer(s step, request *quarryv1.RegisterFeedServerRequest) (*quarryv1.RegisterFeedServerResponse, error) {
	address := request.GetAddress()
	if err := validateAddress(s.version, address); err != nil {
		return nil, err
	}
	if t.servers[address] == nil && len(t.servers) == maxFeedServers {
		return nil, refusal.Invalid.Because("the cluster already has its limit of %d feed servers", maxFeedServers)
	}
	t.servers[address] = &quarryv1.FeedServer{Address: address, HeardMillis: s.now}
	delete(t.missing, address)
	if s.version >= Version2 {
		t.serversRenewed[address] = t.uptime
	}
	return &quarryv1.RegisterFeedServerResponse{}, nil
}

func (t *feedTable) setRetention(s step, request *quarryv1.SetRetentionRequest) (*quarryv1.SetRetentionResponse, error) {
	if s.version >= Version4 && request.GetLostPoint() != 0 {
		return &quarryv1.SetRetentionResponse{}, t.setLostPoint(region.Timestamp(request.GetLostPoint()))
	}
	window := request.GetWindowMillis()
	if s.version >= Version5 && request.GetKeepWindow() {
		window = t.window
	}
	if window < sweepEvery || window > longestPeriod {
		return nil, refusal.Invalid.Because("history is kept for between a second and ten years, not %d ms", window)
	}
	if s.version >= Version2 && request.MaxWaitMillis != nil {
		wait := request.GetMaxWaitMillis()
		if wait < 0 || wait > longestPeriod {
			return nil, refusal.Invalid.Because("retention waits for capture for between no time and ten years, not %d ms", wait)
		}
		t.shards.maxWait = wait
	}
	t.window = window
	if s.version == Version1 {
		t.sweepByClock(s.now)
	} else {
		t.raiseRetention(t.timeline.trim(t.uptime - window))
	}
	return &quarryv1.SetRetentionResponse{}, nil
}

func (t *feedTable) setLostPoint(point region.Timestamp) error {
	if t.restoredAt <= t.retention {
		return refusal.Invalid.Because("no history is in doubt: the cluster was never restored, or the retention point has passed the restore")
	}
	t.lostPoint = min(point, t.restoredAt)
	return nil
}

// saveFeeds writes uptime, the timeline and the tombstones, and then one item for each feed server
// and subscription, in their lists' order. Version 3 adds restoredAt, and version 4 lostPoint.
func saveFeeds(all *tables) []byte {
	t := &all.feeds
	buf := t.timeline.appendTo(wire.AppendUints(nil, uint64(t.uptime)))
	buf = wire.AppendUints(buf, uint64(len(t.tombstones)))
	for _, name := range t.tombstones {
		buf = wire.AppendBytes(buf, []byte(name))
	}
	for _, address := range slices.Sorted(maps.Keys(t.servers)) {
		buf = wire.AppendUints(buf, uint64(t.serversRenewed[address]))
	}
	for _, name := range t.subscriptions.Keys() {
		buf = wire.AppendUints(buf, uint64(t.leases[name].renewed), uint64(t.leases[name].flags))
	}
	if all.version >= Version3 {
		buf = wire.AppendUints(buf, uint64(t.restoredAt))
	}
	if all.version >= Version4 {
		buf = wire.AppendUints(buf, uint64(t.lostPoint))
	}
	return buf
}

func loadFeeds(all *tables, d *wire.Decoder) {
	t := &all.feeds
	t.uptime = int64(d.Uint())
	t.timeline = readTimeline(d)
	readEach(d, func() { t.tombstones = append(t.tombstones, string(d.Bytes())) })
	for _, address := range slices.Sorted(maps.Keys(t.servers)) {
		t.serversRenewed[address] = int64(d.Uint())
	}
	for _, name := range t.subscriptions.Keys() {
		t.leases[name] = subscriptionLease{renewed: int64(d.Uint()), flags: leaseFlags(d.Uint())}
	}
	if all.version >= Version3 {
		t.restoredAt = region.Timestamp(d.Uint())
	}
	if all.version >= Version4 {
		t.lostPoint = region.Timestamp(d.Uint())
	}
}

// FeedServers returns the feed servers in order of address. The records must not be changed.
func (m *Machine) FeedServers() []*quarryv1.FeedServer {
	m.mu.RLock()
	servers := slices.Collect(maps.Values(m.feeds.servers))
	m.mu.RUnlock()
	return byAddress(servers)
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

// DescribeRetention returns the retention point and its limits, as of one log position.
func (m *Machine) DescribeRetention() *quarryv1.GetRetentionResponse {
	m.mu.RLock()
	defer m.mu.RUnlock()
	t := &m.feeds
	answer := &quarryv1.GetRetentionResponse{Point: uint64(t.retention), WindowMillis: t.window, MaxWaitMillis: t.shards.maxWait, RestoredFrom: m.ancestors}
	answer.AheadUntil = uint64(m.ahead.until)
	if t.restoredAt > t.retention {
		answer.RestoredAt = uint64(t.restoredAt)
	}
	// A store knows what it has discarded itself. Unless each also knows what earlier owners did, a gap would not show.
	doubt := cmp.Or(t.lostPoint, t.restoredAt)
	if doubt > t.retention && slices.ContainsFunc(m.stores.sorted, func(s *store) bool { return !s.record.GetInheritsExpiry() && !s.record.GetRemoved() }) {
		answer.DoubtfulUntil = uint64(doubt)
	}
	return answer
}
