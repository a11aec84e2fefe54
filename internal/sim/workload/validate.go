package workload

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"quarry.example/quarry/region"
)

// Bounds on what a file may ask for.
const (
	maxRegions      = 1 << 30
	maxCount        = 1 << 20 // of stores, clients or subscribers
	maxWatches      = 1000    // of each kind, since one process runs them all
	maxReplicaCores = 8
	maxSkew         = 20
	maxSeconds      = 30 * 24 * 3600
	maxRate         = 1e9
	// MaxInitialKeyBytes leaves room for split keys to be lengthened.
	MaxInitialKeyBytes = region.MaxKeyBytes - 1024
)

// problems collects what is wrong with the fields under one path.
type problems struct {
	path string
	all  *[]error
}

func (p problems) in(format string, args ...any) problems {
	return problems{p.path + fmt.Sprintf(format, args...) + ".", p.all}
}

func (p problems) refuse(wrong bool, field, format string, args ...any) {
	if wrong {
		*p.all = append(*p.all, &fieldError{p.path + field, fmt.Errorf(format, args...)})
	}
}

func (p problems) oneOf(field, value string, allowed ...string) {
	p.refuse(!slices.Contains(allowed, value), field, "want one of %s, not %q", strings.Join(allowed, ", "), value)
}

func between[T ~int | ~float64](p problems, field string, value, low, high T) {
	p.refuse(value < low || value > high, field, "want %.10g to %.10g, not %.10g", float64(low), float64(high), float64(value))
}

func (p problems) optional(field string, limit *float64, high float64) {
	if limit != nil {
		between(p, field, *limit, 0, high)
	}
}

// Validate says what is wrong with w, naming each field at fault.
func (w *Workload) Validate() error {
	var all []error
	p := problems{all: &all}
	between(p, "duration_s", w.Duration, 0.001, maxSeconds)
	w.Cluster.validate(p.in("cluster"))
	w.Keys.validate(p.in("keys"), w.Cluster.Regions)
	w.Heartbeats.validate(p.in("heartbeats"))
	between(p, "delivery.late_fraction", w.Delivery.LateFraction, 0, 1)
	between(p, "delivery.duplicate_fraction", w.Delivery.DuplicateFraction, 0, 1)
	for i := range w.Load {
		w.Load[i].validate(p.in("load[%d]", i), w)
	}
	for i := range w.Subscribers {
		w.Subscribers[i].validate(p.in("subscribers[%d]", i))
	}
	p.refuse(len(w.Subscribers) > 0 && w.Cluster.FeedServers == 0, "cluster.feed_servers", "subscribers need at least 1")
	for i := range w.Abusers {
		w.Abusers[i].validate(p.in("abusers[%d]", i), w)
	}
	between(p, "watches.count", w.Watches.Count, 1, maxWatches)
	between(p, "watches.route_caches", w.Watches.RouteCaches, 1, maxWatches)
	for i := range w.Events {
		w.Events[i].validate(p.in("events[%d]", i), w)
	}
	w.Limits.validate(p.in("limits"))
	return errors.Join(all...)
}

func (c *Cluster) validate(p problems) {
	between(p, "replicas", c.Replicas, 1, 9)
	between(p, "replica_cores", c.ReplicaCores, 1, maxReplicaCores)
	between(p, "stores", c.Stores, 1, maxCount)
	between(p, "store_hosts", c.StoreHosts, min(c.Stores, 1), c.Stores)
	between(p, "feed_servers", c.FeedServers, 0, 1000)
	between(p, "gateways", c.Gateways, 0, 1000)
	between(p, "regions", c.Regions, 1, maxRegions)
	between(p, "store_skew", c.StoreSkew, 0, maxSkew)
	if c.Retention != 0 {
		between(p, "retention_s", c.Retention, 1, maxSeconds)
	}
	p.optional("retention_wait_s", (*float64)(c.RetentionWait), maxSeconds)
	p.refuse(c.RetentionWait != nil && c.Retention == 0, "retention_wait_s", "only with retention_s")
}

func (k *Keys) validate(p problems, regions int) {
	between(p, "shared_prefix_bytes", k.SharedPrefixBytes, 0, MaxInitialKeyBytes)
	between(p, "groups", k.Groups, 1, maxRegions)
	p.refuse(k.Groups > regions, "groups", "each of %d groups needs a region, but there are %d", k.Groups, regions)
	between(p, "group_skew", k.GroupSkew, 0, maxSkew)
	p.oneOf("suffix", k.Suffix, SuffixRandom, SuffixCounter, SuffixText)
	length := float64(k.SharedPrefixBytes) + k.GroupPrefixBytes.usual() + k.SuffixBytes.usual()
	p.refuse(length > MaxInitialKeyBytes, "suffix_bytes",
		"with their prefixes, keys reach %.0f bytes, past the limit of %d", length, MaxInitialKeyBytes)
}

func (h *Heartbeats) validate(p problems) {
	between(p, "interval_s", h.Interval, 0.001, maxSeconds)
	p.oneOf("order", h.Order, OrderStable, OrderRandom)
	p.oneOf("phase", h.Phase, PhaseSpread, PhasePerStore, PhaseAligned)
	p.oneOf("protocol", h.Protocol, ProtocolFramed, ProtocolGRPC)
	between(p, "burst_ms", h.Burst, 0, Millis(h.Interval*1000))
	between(p, "tick_ms", h.Tick, 0, maxSeconds*1000)
	between(p, "changed_fraction", h.ChangedFraction, 0, 1)
}

func (w *Where) validateTimes(p problems) {
	between(p, "from_s", w.From, 0, maxSeconds)
	between(p, "to_s", w.To, 0, maxSeconds)
	p.refuse(w.To != 0 && w.To <= w.From, "to_s", "%v is not after from_s, %v", w.To, w.From)
}

func (w *Where) validate(p problems) {
	w.validateTimes(p)
	p.oneOf("pick", w.Pick, PickUniform, PickZipf, PickTail, PickSweep)
	between(p, "skew", w.Skew, 0, maxSkew)
	p.refuse(w.Skew != 0 && w.Pick != PickZipf, "skew", `only for "pick": "zipf"`)
	between(p, "points", w.Points, 1, maxCount)
	p.refuse(w.Points != 1 && w.Pick != PickTail && w.Pick != PickSweep, "points", `only for "pick": "tail" or "sweep"`)
}

func (l *Load) validate(p problems, w *Workload) {
	p.oneOf("kind", l.Kind, Split, Merge, Move, Write, Lookup, Size, Scan, Timestamp)
	l.Where.validate(p)
	if l.PerSecond != BackToBack {
		between(p, "per_s", l.PerSecond, 0, maxRate)
	}
	p.refuse(l.PerSecond == BackToBack && !l.IsRead(), "per_s", "needed: only lookups, size queries, scans and timestamps have clients to run back to back")
	between(p, "clients", l.Clients, 1, maxCount)
	between(p, "delete_fraction", l.DeleteFraction, 0, 1)
	between(p, "batch", l.Batch.usual(), 1, region.MaxBatch-1)
	between(p, "value_bytes", l.ValueBytes.usual(), 0, region.MaxValueBytes)
	p.refuse(l.Kind == Move && w.Cluster.Stores < 2, "kind", "a move needs at least 2 stores")

	plain := NewLoad(l.Kind)
	onlyFor := func(field string, given bool, kinds ...string) {
		p.refuse(given && !slices.Contains(kinds, l.Kind), field, "only for %s, not for %s", strings.Join(kinds, ", "), l.Kind)
	}
	onlyFor("width", l.Width != nil, Size, Scan)
	onlyFor("batch", l.Batch != plain.Batch, Split, Lookup, Write, Timestamp)
	onlyFor("value_bytes", l.ValueBytes != plain.ValueBytes, Write)
	onlyFor("delete_fraction", l.DeleteFraction != 0, Write)
	onlyFor("hold_ms", l.HoldMillis != plain.HoldMillis, Write)
}

// targetsOf lists what each kind of event can be done to.
var targetsOf = map[string][]string{
	Kill:     {TargetLeader, TargetFollower, TargetReplicas, TargetStores, TargetStoreHost, TargetSubscribers, TargetFeedServer, TargetCapturer, TargetGateway, TargetZone},
	Pause:    {TargetLeader, TargetFollower, TargetReplicas, TargetStores, TargetStoreHost, TargetSubscribers, TargetFeedServer, TargetCapturer, TargetGateway, TargetZone, TargetHistory},
	Wipe:     {TargetLeader, TargetFollower, TargetFeedServer, TargetCapturer},
	Rollback: {TargetLeader, TargetFollower, TargetFeedServer, TargetCapturer},
	Isolate:  {TargetLeader, TargetFollower, TargetReplicas, TargetFeedServer, TargetCapturer},
	Slow:     {TargetHistory},
	Delay:    servers, Lose: servers, OneWayCut: servers, Starve: servers,
	SlowDisk: {TargetLeader, TargetFollower, TargetReplicas, TargetFeedServer, TargetCapturer},
}

var servers = []string{TargetLeader, TargetFollower, TargetReplicas, TargetFeedServer, TargetCapturer, TargetGateway}

func (e *Event) validate(p problems, w *Workload) {
	between(p, "at_s", e.At, 0, maxSeconds)
	if e.For != nil {
		between(p, "for_s", *e.For, 0, maxSeconds)
	}
	between(p, "grace_s", e.Grace, 0, maxSeconds)
	between(p, "fraction", e.Fraction, 0, 1)
	p.oneOf("do", e.Do, Kill, Wipe, Rollback, Pause, Isolate, Slow, Resize, Quiesce, Surge, Delay, Lose, OneWayCut, Starve, SlowDisk)
	if targets, ok := targetsOf[e.Do]; ok {
		p.oneOf("target", e.Target, targets...)
	} else if e.Do == Resize || e.Do == Quiesce || e.Do == Surge {
		p.refuse(e.Target != "" && e.Target != TargetStores, "target", "%s acts on all stores, not on %q", e.Do, e.Target)
	}
	stops := e.Do == Kill || e.Do == Pause
	stores, subscribers := stops && e.Target == TargetStores, stops && e.Target == TargetSubscribers
	p.refuse(e.TakeoverMillis != nil && !stores && e.Target != TargetZone, "takeover_ms", `only for the targets "stores" and "zone"`)
	p.refuse(e.Fraction != 1 && !stores && !subscribers && !e.CutsStores() && e.Target != TargetHistory, "fraction",
		`only for the targets "stores", "subscribers" and "history", and to isolate a feed server`)
	e.validateSlowness(p)
	e.validateLevels(p)
	p.refuse(e.Cohort != nil && !subscribers, "cohort", `only for the target "subscribers"`)
	if e.Cohort != nil {
		p.refuse(*e.Cohort < 0 || *e.Cohort >= len(w.Subscribers), "cohort", "there is no subscribers[%d]", *e.Cohort)
	}
	p.refuse((e.RegionBytes != nil) != (e.Do == Resize), "region_bytes", "needed for resize, and only for it")
	p.refuse(e.Span != Everything && e.Do != Resize && e.Target != TargetCapturer && e.Target != TargetHistory && !stores && !e.CutsStores(), "span",
		`only for resize, for the targets "stores", "capturer" and "history", and to isolate a feed server`)
	p.refuse(e.Target == TargetFollower && w.Cluster.Replicas == 1, "target", "a single replica has no follower")
	p.refuse((e.Do == Wipe || e.Do == Rollback) && e.Target == TargetLeader && w.Cluster.Replicas == 1, "do", "a single replica has no peer to catch up from")
	p.refuse(e.HitsFeedServer() && w.Cluster.FeedServers == 0, "target", "there is no feed server")
	p.refuse(e.Target == TargetGateway && w.Cluster.Gateways == 0, "target", "there is no gateway")
	p.refuse(subscribers && len(w.Subscribers) == 0, "target", "there are no subscribers")
}

func (l *Limits) validate(p problems) {
	between(p, "window_s", l.Window, 0.1, maxSeconds)
	between(p, "size_exact_within_s", l.SizeExactWithin, 0, maxSeconds)
	p.optional("heartbeat_p99_ms", l.HeartbeatP99, maxSeconds*1000)
	p.optional("lookup_p99_ms", l.LookupP99, maxSeconds*1000)
	p.optional("size_p99_ms", l.SizeP99, maxSeconds*1000)
	p.optional("surge_shortfall", l.SurgeShortfall, 1)
	p.optional("surge_lookup_p99_ms", l.SurgeLookupP99, maxSeconds*1000)
	p.optional("surge_lookup_max_ms", l.SurgeLookupMax, maxSeconds*1000)
	p.optional("surge_capacity", l.SurgeCapacity, 1)
	p.optional("surge_notice_p99_ms", l.SurgeNoticeP99, maxSeconds*1000)
	l.FeedLimits.validate(p)
	p.optional("feed_server_peak_rss_mib", l.FeedServerPeakRSS, maxRate)
	p.optional("history_mib", l.HistoryMiB, maxRate)
	p.optional("unanswered_fraction", l.UnansweredFraction, 1)
	p.optional("replica_return_s", l.ReplicaReturn, maxSeconds)
	p.optional("drain_s", l.Drain, maxSeconds)
	p.optional("replica_peak_rss_mib", l.ReplicaPeakRSS, maxRate)
	p.optional("elections", l.Elections, maxRate)
}
