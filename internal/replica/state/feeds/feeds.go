// Package feeds is what the replicas keep for change feeds: the feed servers and their shards, the named
// subscriptions, and the retention point. It also counts uptime.
//
// Uptime and the retention point only rise, and so does a subscription's checkpoint. Expiry is measured in uptime, so an outage
// expires nothing. A save whose fencing token has been replaced, or whose conditions no longer hold, changes nothing.
package feeds

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tidwall/btree"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

// Limits and periods of what is kept for feeds. Times are milliseconds.
const (
	MaxFeedServers = 1 << 10
	feedServerLife = 30_000
	defaultWindow  = 10 * 60_000
	longestPeriod  = 3650 * defaultTTL
)

// Table is all of that. Its records are replaced, never changed, so that readers and snapshots can share them.
type Table struct {
	servers       map[string]*quarryv1.FeedServer
	subscriptions *btree.Map[string, *quarryv1.Subscription]
	Retention     region.Timestamp
	Window        int64
	// Swept is the leader's clock at the last tick, or 0 before the first entry.
	Swept int64

	Uptime         int64
	timeline       timeline
	serversRenewed map[string]int64
	leases         map[string]subscriptionLease
	// tombstones are the names last dropped or expired under version 2, oldest first.
	tombstones []string
	shards     shardTable
	holds      holds
	behind     behind
	// RestoredAt is the first timestamp after the last restore.
	// Checkpoints and the retention point may have been anywhere up to it before they fell back.
	RestoredAt region.Timestamp
	// lostPoint, if set, is an administrator's word that the point had not passed it. Only logs and snapshots of v0.7.0 or before have one.
	lostPoint region.Timestamp
	// missing are the feed servers that fell silent without stopping cleanly.
	missing map[string]*quarryv1.FeedServer
	// Closed says whether the cluster has yet to open after a restore. It is set from version 6 on.
	Closed func() bool
	// DoubtfulUntil is set with it. It returns the timestamp before which a restore has expired feeds, or 0.
	DoubtfulUntil func() region.Timestamp
	// mayRepeat says that a lost cluster may have handed out timestamps past RestoredAt. It lasts through later restores, when
	// repeatsAfter keeps that RestoredAt.
	mayRepeat    bool
	repeatsAfter region.Timestamp
}

// New returns an empty table.
func New() *Table {
	return &Table{
		servers: map[string]*quarryv1.FeedServer{}, subscriptions: new(btree.Map[string, *quarryv1.Subscription]), Window: defaultWindow,
		serversRenewed: map[string]int64{}, leases: map[string]subscriptionLease{}, shards: newShardTable(),
		missing: map[string]*quarryv1.FeedServer{},
	}
}

// Begin sets a new cluster's retention point by the clock of its first entry. After that, ticks move it.
func (t *Table) Begin(now int64) {
	t.Swept = now
	t.raiseRetention(region.TimestampAt(time.UnixMilli(now - t.Window)))
}

// Tick adds a period to the uptime, drops what has expired, and raises the retention point.
func (t *Table) Tick(s rules.Step) {
	t.advance(s)
	if s.Version >= rules.Version8 {
		t.sampleHolds(s)
	}
	// The window starts once a change is captured, so whoever waited for a range has all of it to catch up in.
	captured := t.shards.tick(sample{t.Uptime, s.Timestamp}, recentSamples)
	// It starts again if they have to wait once more: for a store's history, or for any feed server at all.
	if t.shards.unserved() {
		captured = min(captured, max(t.Retention, t.shards.givenUp(t.Uptime)))
	}
	t.timeline.lower(captured)
	t.timeline.add(sample{t.Uptime, captured}, t.Window, recentSamples)
	t.raiseRetention(t.timeline.trim(t.Uptime - t.Window))
}

// advance does not count its own period towards expiry, since a renewal can come just before a tick.
func (t *Table) advance(s rules.Step) {
	t.Swept = s.Now
	for _, address := range slices.Sorted(maps.Keys(t.servers)) {
		if t.Uptime-t.serversRenewed[address] >= feedServerLife {
			t.noteMissing(t.servers[address])
			delete(t.servers, address)
			delete(t.serversRenewed, address)
		}
	}
	for _, named := range t.subscriptions.Values() {
		if lease := t.leases[named.GetName()]; s.Version >= rules.Version7 && t.Closed() {
			// Nobody can renew it, so this time does not count.
			lease.renewed += rules.TickMillis
			t.leases[named.GetName()] = lease
		} else if t.timeLeft(named) <= 0 {
			t.remove(named.GetName())
		}
	}
	t.Uptime += rules.TickMillis
}

// raiseRetention moves the retention point towards point, as far as subscriptions allow.
func (t *Table) raiseRetention(point region.Timestamp) {
	oldest := t.oldestHold(t.holds.limit, t.Window)
	t.subscriptions.Scan(func(_ string, s *quarryv1.Subscription) bool {
		point = t.heldBackBy(s, point, oldest)
		return true
	})
	t.Retention = max(t.Retention, point)
}

// RegisterServer lists a feed server.
func (t *Table) RegisterServer(s rules.Step, request *quarryv1.RegisterFeedServerRequest) (*quarryv1.RegisterFeedServerResponse, error) {
	address := request.GetAddress()
	if err := rules.ValidateAddress(s.Version, address); err != nil {
		return nil, err
	}
	if t.servers[address] == nil && len(t.servers) == MaxFeedServers {
		return nil, refusal.Invalid.Because("the cluster already has its limit of %d feed servers", MaxFeedServers)
	}
	t.servers[address] = &quarryv1.FeedServer{Address: address, HeardMillis: s.Now}
	delete(t.missing, address)
	t.serversRenewed[address] = t.Uptime
	return &quarryv1.RegisterFeedServerResponse{}, nil
}

// SetRetention changes how much history is kept.
func (t *Table) SetRetention(_ rules.Step, request *quarryv1.SetRetentionRequest) (*quarryv1.SetRetentionResponse, error) {
	if request.GetLostPoint() != 0 {
		return &quarryv1.SetRetentionResponse{}, t.setLostPoint(region.Timestamp(request.GetLostPoint()))
	}
	window := request.GetWindowMillis()
	if request.GetKeepWindow() {
		window = t.Window
	}
	if window < rules.TickMillis || window > longestPeriod {
		return nil, refusal.Invalid.Because("history is kept for between a second and ten years, not %d ms", window)
	}
	if err := t.checkNoneExpires(t.holds.limit, window, "Let them catch up, drop them, or first raise --max-hold"); err != nil {
		return nil, err
	}
	if request.MaxWaitMillis != nil {
		wait := request.GetMaxWaitMillis()
		if wait < 0 || wait > longestPeriod {
			return nil, refusal.Invalid.Because("retention waits for capture for between no time and ten years, not %d ms", wait)
		}
		t.shards.maxWait = wait
	}
	t.Window = window
	t.raiseRetention(t.timeline.trim(t.Uptime - window))
	return &quarryv1.SetRetentionResponse{}, nil
}

func (t *Table) setLostPoint(point region.Timestamp) error {
	if t.RestoredAt <= t.Retention {
		return refusal.Invalid.Because("no history is in doubt: the cluster was never restored, or the retention point has passed the restore")
	}
	t.lostPoint = min(point, t.RestoredAt)
	return nil
}

// Servers returns the feed servers in order of address. The records must not be changed.
func (t *Table) Servers() []*quarryv1.FeedServer {
	servers := slices.Collect(maps.Values(t.servers))

	return byAddress(servers)
}

func byAddress(servers []*quarryv1.FeedServer) []*quarryv1.FeedServer {
	slices.SortFunc(servers, func(a, b *quarryv1.FeedServer) int { return cmp.Compare(a.GetAddress(), b.GetAddress()) })
	return servers
}

// NoteLoss records that checkpoints and the retention point may have been anywhere up to a timestamp.
func (t *Table) NoteLoss(upTo region.Timestamp) { t.RestoredAt, t.lostPoint = upTo, 0 }

// DescribeRetention returns the retention point and its limits. inherited says whether every store knows what the earlier
// owners of its keys have discarded: unless each does, a gap would not show.
func (t *Table) DescribeRetention(inherited func() bool) *quarryv1.GetRetentionResponse {
	answer := &quarryv1.GetRetentionResponse{
		Point: uint64(t.Retention), WindowMillis: t.Window, MaxWaitMillis: t.shards.maxWait, MaxHoldMillis: t.holds.limit, HeldMillis: t.age(t.Retention),
		BehindFrom: uint64(t.behind.from), BehindUntil: uint64(t.behind.until),
	}
	if t.RestoredAt > t.Retention {
		answer.RestoredAt = uint64(t.RestoredAt)
	}
	if doubt := cmp.Or(t.lostPoint, t.RestoredAt); doubt > t.Retention && !inherited() {
		answer.DoubtfulUntil = uint64(doubt)
	}
	return answer
}
