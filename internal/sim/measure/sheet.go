package measure

import "fmt"

// Metric names a Series.
type Metric string

// The waits that are measured.
const (
	// Heartbeat is every report. Notice is those of them that told of a split, merge or move.
	Heartbeat Metric = "heartbeat"
	Notice    Metric = "notice"
	// Unsaved is the reports that were answered as outdated or superseded.
	Unsaved     Metric = "unsaved"
	Lookup      Metric = "lookup"
	Size        Metric = "size"
	Scan        Metric = "scan"
	Timestamp   Metric = "timestamp"
	Delivery    Metric = "delivery"
	ResolvedLag Metric = "resolved_lag"
	// Convergence is how long a range has been healthy, and behind.
	Convergence Metric = "convergence"
	// StoreLateness and RouterLateness are how late the simulator itself began its work.
	StoreLateness  Metric = "store_lateness"
	RouterLateness Metric = "router_lateness"
)

// OfCohort names the part of a metric that one cohort of subscribers measured.
func (m Metric) OfCohort(index int) Metric {
	return Metric(fmt.Sprintf("subscribers[%d].%s", index, m))
}

// OfLoad names the waits of one load entry's reads.
func OfLoad(entry int) Metric { return Metric(fmt.Sprintf("load[%d]", entry)) }

// Counter names a count. Those of faults are also the names of their limits.
type Counter string

// The faults that are counted. Each must be 0, and every answer is checked unless its comment says otherwise. A check also
// fails if it saw none of the traffic that the workload asks for.
const (
	// AckedLost counts gaps, overlaps, and regions that differ from the acknowledged reports, at each quiesce and at the end.
	// Only then are the sizes in lookups and scans checked.
	AckedLost Counter = "acked_lost"
	// StaleEpochLookups counts the spans of lookups and scans whose replacement was acknowledged before the call.
	StaleEpochLookups Counter = "stale_epoch_lookups"
	// MinorityAcks counts the reports acknowledged by a replica that events had cut off from a majority.
	MinorityAcks Counter = "minority_acks"
	// PartialSizeAnswers are below the total of the regions that have not changed lately, and InexactSizeAnswers differ from
	// the reports saved up to their position. Both sample 1 to 40 answers a second, and as many that were slow or jumped.
	PartialSizeAnswers Counter = "partial_size_answers"
	InexactSizeAnswers Counter = "inexact_size_answers"
	// FeedMissing counts the changes that a subscriber never got, and FeedSkipped those of them that it had resolved past.
	FeedMissing       Counter = "feed_missing"
	FeedSkipped       Counter = "feed_skipped"
	FeedOutOfOrder    Counter = "feed_out_of_order"
	FeedAfterResolved Counter = "feed_after_resolved"
	// FeedResolvedBack counts the resolved timestamps below the one before, or below the start.
	FeedResolvedBack Counter = "feed_resolved_back"
	// FeedUndrained counts the subscribers that had not resolved past the load a minute after it, or twice drain_s if that is
	// longer.
	FeedUndrained Counter = "feed_undrained"
	// FeedWrongContents counts those whose contents were not each live key's last change, once and in key order.
	FeedWrongContents Counter = "feed_wrong_contents"
	// FeedWrongPrevious counts the changes whose previous value was missing, or not that of the key's write before.
	FeedWrongPrevious Counter = "feed_wrong_previous"
	// StaleWatches counts the changes that a watch had not been sent when it claimed their position, the regions that no store
	// reported, and the watches that ended or had not caught up 15 s after the final check of the map.
	StaleWatches Counter = "stale_watches"
	// StaleRoutes counts the replaced regions that a route cache still gave then.
	StaleRoutes Counter = "stale_routes"
	// WrongTimestamps counts those that two calls got, or that are below one that was answered before their call began.
	WrongTimestamps Counter = "wrong_timestamps"
	// WrongAnswers counts the verdicts and answers that are wrong in any other way.
	WrongAnswers Counter = "wrong_answers"
	// GraceOverruns counts the excused reports that were answered too long after their grace.
	GraceOverruns Counter = "grace_overruns"
)

// The traffic that is counted.
const (
	CheckedReports        Counter = "reports"
	CheckedLookups        Counter = "lookups"
	CheckedSizes          Counter = "sizes"
	CheckedTimestamps     Counter = "timestamps"
	CheckedChanges        Counter = "changes"
	CheckedContents       Counter = "contents"
	CheckedPrevious       Counter = "previous_values"
	CheckedScanned        Counter = "scanned_regions"
	CheckedOutdated       Counter = "outdated_verdicts"
	CheckedSizeSums       Counter = "size_sums"
	CheckedExactSums      Counter = "size_sums_without_doubt"
	CheckedMapRegions     Counter = "map_regions"
	CheckedWatchedRegions Counter = "watched_regions"
	CheckedWatchedChanges Counter = "watched_changes"
	CheckedRoutes         Counter = "cached_routes"
	CheckedReplacedRoutes Counter = "replaced_routes"
	Deliveries            Counter = "deliveries"
	RepeatedDeliveries    Counter = "repeated_deliveries"
	Reconnects            Counter = "reconnects"
	ExpiredSubscribers    Counter = "expired_subscribers"
	// HistoryBytes counts the keys and values that stores read from their history for feed servers.
	HistoryBytes Counter = "history_bytes"
	// Subscribers only has examples, of any of the feeds' faults.
	Subscribers Counter = "subscribers"
	// Unchecked counts the checks that the simulator could not make.
	Unchecked Counter = "unchecked"
	// FailedCalls counts the reads that ended in an error.
	FailedCalls Counter = "failed_calls"
	// FailedAbuse counts the abusers' broken connections, and StarvedAbusers the entries that got nothing done.
	FailedAbuse    Counter = "failed_abusers"
	StarvedAbusers Counter = "starved_abusers"
)

// Offered names the count of the work that fell due for a load entry.
func Offered(entry int) Counter { return Counter(fmt.Sprintf("load[%d] offered", entry)) }

// Done names the count of a load entry's finished work.
func Done(entry int) Counter { return Counter(fmt.Sprintf("load[%d] done", entry)) }

// AbuserCounters names the counts of one entry of abusers. Served is its clients that got something done,
// and Pressed the nanoseconds for which its clients really were at work, added up.
type AbuserCounters struct {
	Done, Refused, Failed, Received, Served, Pressed Counter
}

// OfAbuser returns the names of an entry's counts.
func OfAbuser(entry int) AbuserCounters {
	name := func(what string) Counter { return Counter(fmt.Sprintf("abusers[%d] %s", entry, what)) }
	return AbuserCounters{name("done"), name("refused"), name("failed"), name("received"), name("served"), name("pressed")}
}

// maxExamples is how many examples of each fault are kept.
const maxExamples = 5

// Sheet is measurements that can be added to others.
type Sheet struct {
	Waits    map[Metric]Series
	Counts   map[Counter]uint64
	Examples map[Counter][]string
	Stalls   []Stall
	// Hops has a sample of the judged heartbeats.
	Hops Bands
}

// Stall is a moment at which live subscribers were seconds behind, rightly or not.
type Stall struct {
	AtS float64 `json:"at_s"`
	// Waiting counts them, by the feed server that they waited for and how they came to it.
	Waiting map[string]int `json:"waiting"`
	// Worst describes the one that was furthest behind, by LagS. Servers has each feed server's account of its keys.
	LagS    float64  `json:"lag_s"`
	Worst   string   `json:"worst"`
	Servers []string `json:"servers"`
}

// NewSheet returns an empty sheet.
func NewSheet() *Sheet {
	return &Sheet{Waits: map[Metric]Series{}, Counts: map[Counter]uint64{}, Examples: map[Counter][]string{}, Hops: Bands{}}
}

// Series returns a metric's series, to read or to record in.
func (s *Sheet) Series(metric Metric) Series {
	if s.Waits[metric] == nil {
		s.Waits[metric] = Series{}
	}
	return s.Waits[metric]
}

// Fault counts one, and describes it if it is among the first.
func (s *Sheet) Fault(counter Counter, format string, args ...any) {
	s.Counts[counter]++
	if len(s.Examples[counter]) < maxExamples {
		s.Examples[counter] = append(s.Examples[counter], fmt.Sprintf(format, args...))
	}
}

// Merge adds other, which may be nil, to s.
func (s *Sheet) Merge(other *Sheet) {
	if other == nil {
		return
	}
	for metric, series := range other.Waits {
		s.Series(metric).Merge(series)
	}
	for counter, count := range other.Counts {
		s.Counts[counter] += count
	}
	s.Hops.Merge(other.Hops)
	s.Stalls = append(s.Stalls, other.Stalls...)
	for counter, examples := range other.Examples {
		room := maxExamples - len(s.Examples[counter])
		s.Examples[counter] = append(s.Examples[counter], examples[:min(room, len(examples))]...)
	}
}

// Take returns what s holds, and leaves it empty.
func (s *Sheet) Take() *Sheet {
	taken := *s
	*s = *NewSheet()
	return &taken
}

// Totals is judged waits, whenever they were.
type Totals map[Metric]*Histogram

// Of returns a metric's histogram, to read or to record in.
func (t Totals) Of(metric Metric) *Histogram {
	if t[metric] == nil {
		t[metric] = new(Histogram)
	}
	return t[metric]
}

// Add adds those of a sheet's waits by which workers are compared.
func (t Totals) Add(s *Sheet) {
	for _, metric := range []Metric{Heartbeat, StoreLateness, Lookup, RouterLateness, Delivery} {
		for _, slice := range s.Waits[metric] {
			t.Of(metric).Merge(&slice.Judged)
		}
	}
}
