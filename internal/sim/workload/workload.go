// Package workload reads the files that describe a simulated cluster and its load.
//
// A file is a Workload as JSON. Every field is optional, and is zero unless its comment gives a default. Times count
// from the moment when the initial map is saved and indexed.
//
// Callers get a Workload from Open or Parse, which fill in every default and refuse what makes no
// sense. One that is changed afterwards must pass Validate again. A Workload is then read-only,
// and may be shared between goroutines.
package workload

import (
	"math"
	"time"
)

// Workload is one run of the simulator.
type Workload struct {
	Name string `json:"name"`
	// Seed is 1 by default.
	Seed uint64 `json:"seed"`
	// Duration is the length of the load, 60 by default.
	Duration    Seconds    `json:"duration_s"`
	Cluster     Cluster    `json:"cluster"`
	Keys        Keys       `json:"keys"`
	Heartbeats  Heartbeats `json:"heartbeats"`
	Delivery    Delivery   `json:"delivery"`
	Load        []Load     `json:"load"`
	Subscribers []Cohort   `json:"subscribers"`
	Abusers     []Abuser   `json:"abusers"`
	Watches     Watches    `json:"watches"`
	Events      []Event    `json:"events"`
	Limits      Limits     `json:"limits"`
}

// Seconds is a time or a duration in seconds.
type Seconds float64

// Duration converts s.
func (s Seconds) Duration() time.Duration { return time.Duration(math.Round(float64(s) * 1e9)) }

// Millis is a duration in milliseconds.
type Millis float64

// Duration converts m.
func (m Millis) Duration() time.Duration { return time.Duration(math.Round(float64(m) * 1e6)) }

// Cluster is the processes, the stores and the initial regions. By default it has 3 replicas, 2 feed servers, and 10,000
// regions of 64 MiB on 12 stores in 8 hosts.
type Cluster struct {
	Replicas int `json:"replicas"`
	// ReplicaCores is how many each replica may use: 8 by default, and at most. Where there are enough, each gets its own.
	ReplicaCores int `json:"replica_cores"`
	Stores       int `json:"stores"`
	// MoreHosts gives a run on one machine a host for every 50,000 writes a second, up to 32. It is the default unless the
	// file gives StoreHosts.
	MoreHosts bool `json:"more_hosts"`
	// StoreHosts is how many processes run the stores. It is never more than Stores.
	StoreHosts int `json:"store_hosts"`
	// FeedServers are started only if something uses them.
	FeedServers int `json:"feed_servers"`
	Gateways    int `json:"gateways"`
	Regions     int `json:"regions"`
	// StoreSkew is the Zipf exponent of leaders per store.
	StoreSkew   float64 `json:"store_skew"`
	RegionBytes Dist    `json:"region_bytes"`
	// Retention is the window of history, or 0 to leave the cluster's as it is.
	Retention Seconds `json:"retention_s"`
	// RetentionWait is the longest that retention waits for capture, or nil to leave that.
	RetentionWait *Seconds `json:"retention_wait_s"`
}

// The kinds of key suffix.
const (
	SuffixRandom  = "random"
	SuffixCounter = "counter"
	SuffixText    = "text"
)

// Keys is the shape of keys: a shared prefix, a group's prefix and a suffix, of 15 KiB at most. A group is a run of
// regions, like a table. By default there is one, with a prefix of 4 bytes and random suffixes of 16. Parts that are too
// short to tell keys apart are lengthened.
type Keys struct {
	SharedPrefixBytes int `json:"shared_prefix_bytes"`
	Groups            int `json:"groups"`
	// GroupSkew is the Zipf exponent of regions per group.
	GroupSkew        float64 `json:"group_skew"`
	GroupPrefixBytes Dist    `json:"group_prefix_bytes"`
	Suffix           string  `json:"suffix"`
	SuffixBytes      Dist    `json:"suffix_bytes"`
}

// The ways in which heartbeats fall due over their period.
const (
	// PhaseSpread is evenly over the period, and is the default.
	PhaseSpread = "spread"
	// PhasePerStore is in one burst for each store, and PhaseAligned has all those bursts together.
	PhasePerStore = "per_store"
	PhaseAligned  = "aligned"
)

// The orders in which a store goes through its regions.
const (
	// OrderStable starts as that of their keys, and is the default.
	OrderStable = "stable"
	OrderRandom = "random"
)

// Heartbeats is when regions report.
type Heartbeats struct {
	// Interval is the period, 10 by default.
	Interval Seconds `json:"interval_s"`
	Phase    string  `json:"phase"`
	// Burst is how long a burst lasts.
	Burst Millis `json:"burst_ms"`
	// Order is OrderStable, or OrderRandom for a new one in each period.
	Order string `json:"order"`
	// Tick is the stores' timer. With 0, each heartbeat is due by itself.
	Tick Millis `json:"tick_ms"`
	// ChangedFraction is the share that carry a new size.
	ChangedFraction float64 `json:"changed_fraction"`
	// Protocol is ProtocolFramed for the Go client, which is the default. With ProtocolGRPC a store sends one message a tick
	// on a plain stream, or each heartbeat alone if there is no tick.
	Protocol string `json:"protocol"`
}

// Delivery is how reports are held back and repeated.
type Delivery struct {
	LateFraction      float64 `json:"late_fraction"`
	DuplicateFraction float64 `json:"duplicate_fraction"`
	// LateMillis is the delay of those reports, 200 by default. It does not count as latency.
	LateMillis Dist `json:"late_ms"`
}

// Watches is how many clients follow the map, each in one of the two ways.
type Watches struct {
	// Count is the watches, 12 by default. The first follows the whole map, and the others its changes.
	Count int `json:"count"`
	// RouteCaches is 3 by default. Each is asked for the same keys, up to 16,384, every 0.25 to 2 s.
	RouteCaches int `json:"route_caches"`
}

// Span is a stretch of the initial regions in key order, as two fractions.
type Span [2]float64

// Everything is the span of the whole keyspace.
var Everything = Span{0, 1}

// The ways to pick a place in a span.
const (
	// PickUniform is evenly among the current regions, and is the default.
	PickUniform = "uniform"
	// PickZipf is among one fixed key of each initial region, with Skew as the exponent.
	PickZipf = "zipf"
	// PickTail is keys that only grow. A split cuts at the growing key.
	PickTail = "tail"
	// PickSweep steps through the initial regions, and for merges by two.
	PickSweep = "sweep"
)

// Where says where and when a load entry or a cohort of subscribers acts.
type Where struct {
	From Seconds `json:"from_s"`
	// To is 0 for the end of the run.
	To Seconds `json:"to_s"`
	// Span is Everything by default.
	Span Span    `json:"span"`
	Pick string  `json:"pick"`
	Skew float64 `json:"skew"`
	// Points is how many tails or sweeps there are, 1 by default.
	Points int `json:"points"`
	// Width is a range's length in initial regions, or nil for the whole span.
	Width *Dist `json:"width"`
}

// Until returns when the entry ends, in a run of the given length. A length of 0 is a run without
// an end.
func (w *Where) Until(run Seconds) time.Duration {
	end := time.Duration(math.MaxInt64)
	for _, limit := range []Seconds{w.To, run} {
		if limit > 0 {
			end = min(end, limit.Duration())
		}
	}
	return end
}

// The kinds of load.
const (
	Split     = "split"
	Merge     = "merge"
	Move      = "move"
	Write     = "write"
	Lookup    = "lookup"
	Size      = "size"
	Scan      = "scan"
	Timestamp = "timestamp"
)

// BackToBack is the rate of an entry whose clients each start a call when their last one ends.
const BackToBack = -1

// Load is one stream of work.
type Load struct {
	Kind string `json:"kind"`
	Where
	// PerSecond is the Poisson rate in total. Reads may leave it out, which is BackToBack.
	PerSecond float64 `json:"per_s"`
	// Clients is how many connections reads use, 1 by default.
	Clients int `json:"clients"`
	// Batch is a split's new regions, a lookup's or a write's keys, or a call's timestamps: 1 by default, and at most 16,383.
	// A split stops at 4 MiB of new keys, and a write at 8 MiB of keys and values.
	Batch Dist `json:"batch"`
	// ValueBytes is 100 by default, and at most 8 MiB.
	ValueBytes     Dist    `json:"value_bytes"`
	DeleteFraction float64 `json:"delete_fraction"`
	// HoldMillis is how long a write stays open after taking its timestamp.
	HoldMillis Dist `json:"hold_ms"`
}

// IsRead reports whether routers issue the entry's work. Stores do the rest.
func (l *Load) IsRead() bool {
	return l.Kind == Lookup || l.Kind == Size || l.Kind == Scan || l.Kind == Timestamp
}

// IsEager reports whether a read keeps a processor busy for long: it is a scan, or runs back to
// back. The other reads are paced, and must each begin on time.
func (l *Load) IsEager() bool { return l.Kind == Scan || l.PerSecond == BackToBack }

// Share is a worker's place among those that take clients or subscribers in turn. With Of 0 it has none.
type Share struct {
	Index, Of int
}

// Has reports whether a turn is this worker's.
func (s Share) Has(turn int) bool { return s.Of > 0 && turn%s.Of == s.Index }

// What an event does.
const (
	// Kill stops any target but history abruptly. It restarts with its disk.
	Kill = "kill"
	// Wipe and Rollback kill one feed server, or one of several replicas. It restarts with an empty disk, or with its disk as
	// it was just before the load.
	Wipe     = "wipe"
	Rollback = "rollback"
	// Pause freezes any target, with its connections open.
	Pause = "pause"
	// Isolate stalls a replica's traffic with the other replicas, or a feed server's with the stores. That traffic goes
	// through proxies for the whole run.
	Isolate = "isolate"
	// Slow is for history, and needs call_ms or bytes_per_s.
	Slow = "slow"
	// Resize gives the regions of span sizes from region_bytes. It has no target, and nor do the next two.
	Resize = "resize"
	// Quiesce stops new reports and writes, releases those held back, and checks the whole map. It lasts until that is done,
	// which may mean until a stopped store is back.
	Quiesce = "quiesce"
	// Surge has heartbeats fall due factor times as often. Give it a grace_s that covers the recovery too.
	Surge = "surge"

	// The rest make any server slow, not dead. Where they overlap, delays add up, and otherwise the worst counts.

	// Delay adds delay_ms to its traffic, each way.
	Delay = "delay"
	// Lose stalls a connection for stall_ms at loss_fraction of its messages, as TCP does after a lost packet.
	Lose = "lose"
	// OneWayCut holds its traffic in one direction, and lets no new connection be made.
	OneWayCut = "cut"
	// Starve freezes it for stopped_fraction of every 100 ms, as a CPU quota does.
	Starve = "starve"
	// SlowDisk adds delay_ms to each sync, and to each read and write of a feed server's log. It needs Linux 5.8.
	SlowDisk = "slow_disk"
)

// What an event is done to.
const (
	// TargetLeader leads when the event begins. Any other singular is any one of its kind.
	TargetLeader      = "leader"
	TargetFollower    = "follower"
	TargetReplicas    = "replicas"
	TargetStores      = "stores"
	TargetStoreHost   = "store_host"
	TargetSubscribers = "subscribers"
	TargetFeedServer  = "feed_server"
	TargetGateway     = "gateway"
	// TargetZone is a third of the stores, the leader, a feed server and a gateway.
	TargetZone = "zone"
	// TargetCapturer is the feed server that captures the middle of the event's span.
	TargetCapturer = "capturer"
	// TargetHistory is the stores' reads of history and contents in the event's span.
	TargetHistory = "history"
)

// Event is a fault, or another change that is made during the run. Events may overlap. When the load ends, those with a
// For are undone, and so are any that would prevent the final checks.
type Event struct {
	At Seconds `json:"at_s"`
	// For is nil for an event that is never undone.
	For    *Seconds `json:"for_s"`
	Do     string   `json:"do"`
	Target string   `json:"target"`
	// Fraction is 1 if the file names no share of the target.
	Fraction float64 `json:"fraction"`
	// Cohort is nil for all subscribers.
	Cohort *int `json:"cohort"`
	// TakeoverMillis is nil if a stopped store's regions wait for its return.
	TakeoverMillis *Dist `json:"takeover_ms"`
	// Grace exempts the work that is open at At, or due this long after it, from the limits on latency, lag and unanswered
	// work.
	Grace Seconds `json:"grace_s"`
	// Span picks the stores that first lead it, or the keys that are concerned.
	Span        Span  `json:"span"`
	RegionBytes *Dist `json:"region_bytes"`
	// Call is what each slow read waits, and BytesPerSecond what a store's slow reads yield in all, unless 0.
	Call           Millis  `json:"call_ms"`
	BytesPerSecond float64 `json:"bytes_per_s"`
	Ailment
	// Factor is how many times as often heartbeats fall due in a surge.
	Factor float64 `json:"factor"`
}

// Limits is what a run must hold to pass. A nil limit is not checked.
type Limits struct {
	// Window is 10 by default. Each p99 is that of the worst window, from the time when the work fell due.
	Window       Seconds  `json:"window_s"`
	HeartbeatP99 *float64 `json:"heartbeat_p99_ms"`
	LookupP99    *float64 `json:"lookup_p99_ms"`
	SizeP99      *float64 `json:"size_p99_ms"`
	// UnansweredFraction is of the lookups, or size queries, that failed or took over a second.
	UnansweredFraction *float64 `json:"unanswered_fraction"`
	// Drain is from the end of the load until every subscriber has resolved past the last write.
	Drain          *float64 `json:"drain_s"`
	ReplicaPeakRSS *float64 `json:"replica_peak_rss_mib"`
	// ReplicaReturn is from a replica's restart until it has itself answered a lookup and a size query.
	ReplicaReturn *float64 `json:"replica_return_s"`
	Elections     *float64 `json:"elections"`
	// SizeExactWithin is how long after a quiesce's last acknowledgement a size may still be wrong, 5 by default.
	SizeExactWithin Seconds `json:"size_exact_within_s"`
	// SurgeShortfall is the share by which the reports saved a second in surges fall below the run's best second. No Grace
	// applies to the limits on surges.
	SurgeShortfall *float64 `json:"surge_shortfall"`
	SurgeLookupP99 *float64 `json:"surge_lookup_p99_ms"`
	SurgeLookupMax *float64 `json:"surge_lookup_max_ms"`
	// SurgeCapacity is the run's best second as a share of what a surge offers. If it is missed, the surge was too mild.
	SurgeCapacity *float64 `json:"surge_capacity"`
	// SurgeNoticeP99 is for the reports of splits, merges and moves.
	SurgeNoticeP99 *float64 `json:"surge_notice_p99_ms"`
	FeedLimits
	FeedServerPeakRSS *float64 `json:"feed_server_peak_rss_mib"`
	// HistoryMiB is the keys and values that stores read from their history for feed servers.
	HistoryMiB *float64 `json:"history_mib"`

	AckedLost          uint64 `json:"acked_lost"`
	StaleEpochLookups  uint64 `json:"stale_epoch_lookups"`
	MinorityAcks       uint64 `json:"minority_acks"`
	PartialSizeAnswers uint64 `json:"partial_size_answers"`
	InexactSizeAnswers uint64 `json:"inexact_size_answers"`
	FeedMissing        uint64 `json:"feed_missing"`
	FeedOutOfOrder     uint64 `json:"feed_out_of_order"`
	FeedAfterResolved  uint64 `json:"feed_after_resolved"`
}

// Has reports whether some load entry is of the given kind.
func (w *Workload) Has(kind string) bool {
	for i := range w.Load {
		if w.Load[i].Kind == kind {
			return true
		}
	}
	return false
}

// StoresStopped returns how many stores an event stops. For a store host or a span that is the most it can be.
func (w *Workload) StoresStopped(e *Event) int {
	switch stores := w.Cluster.Stores; {
	case e.Do != Kill && e.Do != Pause:
	case e.Target == TargetStores:
		if e.Span != Everything {
			stores = min(stores, int(math.Ceil((e.Span[1]-e.Span[0])*float64(w.Cluster.Regions)))+1)
		}
		return e.ShareOf(stores)
	case e.Target == TargetStoreHost:
		return (stores-1)/w.Cluster.StoreHosts + 1
	}
	return 0
}

// Default returns the workload of an empty file.
func Default() *Workload {
	return &Workload{
		Name:     "unnamed",
		Seed:     1,
		Duration: 60,
		Cluster: Cluster{
			Replicas: 3, ReplicaCores: maxReplicaCores, Stores: 12, StoreHosts: 8, FeedServers: 2, Regions: 10_000,
			RegionBytes: Fixed(64 << 20),
		},
		Keys:       Keys{Groups: 1, GroupPrefixBytes: Fixed(4), Suffix: SuffixRandom, SuffixBytes: Fixed(16)},
		Heartbeats: Heartbeats{Interval: 10, Phase: PhaseSpread, Order: OrderStable, Protocol: ProtocolFramed},
		Delivery:   Delivery{LateMillis: Fixed(200)},
		Watches:    Watches{Count: 12, RouteCaches: 3},
		Limits:     Limits{Window: 10, SizeExactWithin: 5, FeedLimits: FeedLimits{Converge: new(15.0)}},
	}
}

func defaultWhere() Where { return Where{Span: Everything, Pick: PickUniform, Points: 1} }

// NewLoad returns a load entry with every default.
func NewLoad(kind string) Load {
	return Load{Kind: kind, Where: defaultWhere(), PerSecond: BackToBack, Clients: 1, Batch: Fixed(1), ValueBytes: Fixed(100)}
}
