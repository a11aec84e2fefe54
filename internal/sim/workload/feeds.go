package workload

import "math"

// Cohort is a number of like subscribers.
type Cohort struct {
	Where
	// Count is 1 by default.
	Count int `json:"count"`
	// ReadPerSecond is the most changes that each reads, or 0 for no cap.
	ReadPerSecond float64 `json:"read_per_s"`
	// Rewind is how far back each starts. With Contents it first asks for its range as it stood then.
	Rewind   Seconds `json:"rewind_s"`
	Contents bool    `json:"contents"`
	// Previous has each ask for previous values, which are all checked.
	Previous bool `json:"previous"`
	// Named gives each a named subscription, which is created at the time that it starts after.
	Named bool `json:"named"`
	// Protocol is ProtocolFramed for the Go client, which is the default, or ProtocolGRPC.
	Protocol string `json:"protocol"`
	// PerConnection is how many share one client, 1 by default.
	PerConnection int `json:"per_connection"`
	// MayExpire allows a subscription to end because its history is gone.
	MayExpire bool       `json:"may_expire"`
	Limits    FeedLimits `json:"limits"`
}

// FeedLimits is what all subscribers, or one cohort, must hold. A nil limit is not checked.
type FeedLimits struct {
	// Delivery is from commit to arrival, and resolved lag is how long a later timestamp has been safe. Both are sampled, from
	// subscribers that were never capped, rewound, paused or given contents.
	DeliveryP99    *float64 `json:"delivery_p99_ms"`
	DeliveryMax    *float64 `json:"delivery_max_ms"`
	ResolvedLagP99 *float64 `json:"resolved_lag_p99_ms"`
	ResolvedLagMax *float64 `json:"resolved_lag_max_ms"`
	// Converge is the longest that a range was healthy and yet unresolved. For all subscribers it is 15 by default. A range is
	// not healthy while part of it has no leader, or in one of the FeedOutages. A write that is open for over 0.1 s excuses
	// the subscribers that have come within a second of it.
	Converge *float64 `json:"converge_s"`
}

// Connections returns how many the cohort's subscribers share.
func (c *Cohort) Connections() int { return (c.Count + c.PerConnection - 1) / c.PerConnection }

// IsLive reports whether the cohort starts in the present and reads at once, so that it can be timed.
func (c *Cohort) IsLive() bool { return c.ReadPerSecond == 0 && c.Rewind == 0 && !c.Contents }

// IsBystander reports whether the cohort has limits of its own on delivery or lag. It then runs apart
// from the others, whose work would delay it.
func (c *Cohort) IsBystander() bool { return c.Limits != FeedLimits{Converge: c.Limits.Converge} }

func (c *Cohort) validate(p problems) {
	c.Where.validate(p)
	between(p, "count", c.Count, 0, maxCount)
	between(p, "read_per_s", c.ReadPerSecond, 0, maxRate)
	between(p, "rewind_s", c.Rewind, 0, maxSeconds)
	p.oneOf("protocol", c.Protocol, ProtocolFramed, ProtocolGRPC)
	between(p, "per_connection", c.PerConnection, 1, maxCount)
	// Calls past a server's limit on HTTP/2 streams would wait for ever.
	const maxStreams = 1024
	p.refuse(c.Protocol == ProtocolGRPC && c.PerConnection > maxStreams, "per_connection", "a gRPC connection carries at most %d calls", maxStreams)
	c.Limits.validate(p.in("limits"))
	p.refuse(!c.IsLive() && c.IsBystander(), "limits",
		"a cohort with read_per_s, rewind_s or contents is behind by design, so only converge_s can be limited")
}

func (l *FeedLimits) validate(p problems) {
	p.optional("delivery_p99_ms", l.DeliveryP99, maxSeconds*1000)
	p.optional("delivery_max_ms", l.DeliveryMax, maxSeconds*1000)
	p.optional("resolved_lag_p99_ms", l.ResolvedLagP99, maxSeconds*1000)
	p.optional("resolved_lag_max_ms", l.ResolvedLagMax, maxSeconds*1000)
	p.optional("converge_s", l.Converge, maxSeconds)
}

func (e *Event) validateSlowness(p problems) {
	between(p, "call_ms", e.Call, 0, maxSeconds*1000)
	if e.BytesPerSecond != 0 {
		between(p, "bytes_per_s", e.BytesPerSecond, 1, 1000*maxRate)
	}
	p.refuse(e.Do != Slow && e.Call != 0, "call_ms", "only for slow")
	p.refuse(e.Do != Slow && e.BytesPerSecond != 0, "bytes_per_s", "only for slow")
	p.refuse(e.Do == Slow && e.Call == 0 && e.BytesPerSecond == 0, "do", "slow needs call_ms or bytes_per_s")
}

// HitsFeedServer reports whether the event is done to a feed server.
func (e *Event) HitsFeedServer() bool {
	return e.Target == TargetFeedServer || e.Target == TargetCapturer
}

// CutsStores reports whether the event cuts a feed server off from stores.
func (e *Event) CutsStores() bool { return e.Do == Isolate && e.HitsFeedServer() }

// ShareOf returns the event's fraction of a count, rounded up.
func (e *Event) ShareOf(count int) int { return int(math.Ceil(e.Fraction*float64(count) - 1e-9)) }

func (e *Event) onlySlows() bool { return e.Ails() && e.Do != OneWayCut }

func (e *Event) end() Seconds {
	if e.For == nil {
		return maxSeconds
	}
	return e.At + *e.For
}

// FeedOutages returns the times, from and to, in which events may keep any feed from advancing.
// Stopped stores are not among them, since they hold only their own ranges.
func (w *Workload) FeedOutages() (outages [][2]Seconds) {
	for i := range w.Events {
		e := &w.Events[i]
		replicas, feedServers, end := 0, 0, e.end()
		for j := range w.Events {
			switch other := &w.Events[j]; {
			case other.At > e.At || other.end() < e.At || other.onlySlows():
			case other.Target == TargetLeader || other.Target == TargetFollower:
				// A replica that has restarted may wait to hear from one that is still away.
				replicas, end = replicas+1, max(end, other.end())
			case other.HitsFeedServer():
				feedServers++
			}
		}
		switch {
		case e.onlySlows():
		case e.Target == TargetReplicas, e.Target == TargetStoreHost, e.Target == TargetHistory && e.Do == Pause,
			e.HitsFeedServer() && feedServers >= w.Cluster.FeedServers:
			outages = append(outages, [2]Seconds{e.At, e.end()})
		case (e.Target == TargetLeader || e.Target == TargetFollower) && replicas > (w.Cluster.Replicas-1)/2:
			outages = append(outages, [2]Seconds{e.At, end})
		}
	}
	return outages
}
