package report

import (
	"fmt"
	"io"
	"slices"

	"github.com/dustin/go-humanize"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/keyspace"
	"quarry.example/quarry/server/internal/sim/measure"
	"quarry.example/quarry/server/internal/sim/workload"
)

// Feed describes the change feeds.
type Feed struct {
	WritesPerS     float64 `json:"writes_per_s"`
	DeliveriesPerS float64 `json:"deliveries_per_s"`
	FeedWaits
	Repeats    uint64 `json:"repeats"`
	Reconnects uint64 `json:"reconnects"`
	// Expired counts the subscriptions that ended so, as their cohort allows.
	Expired    uint64      `json:"expired"`
	HistoryMiB float64     `json:"history_mib"`
	Cohorts    []FeedWaits `json:"cohorts"`
	// Stalls are in order of time.
	Stalls []measure.Stall `json:"stalls"`
}

// FeedWaits is what all subscribers, or one cohort, waited. The p99s are those of the worst window.
type FeedWaits struct {
	DeliveryP50MS    float64 `json:"delivery_p50_ms"`
	ResolvedLagP50MS float64 `json:"resolved_lag_p50_ms"`
	DeliveryP99MS    float64 `json:"delivery_p99_ms"`
	DeliveryMaxMS    float64 `json:"delivery_max_ms"`
	ResolvedLagP99MS float64 `json:"resolved_lag_p99_ms"`
	ResolvedLagMaxMS float64 `json:"resolved_lag_max_ms"`
	ConvergeS        float64 `json:"converge_s"`
}

// FeedFaults are the counts that the subscribers' final check makes.
var FeedFaults = []measure.Counter{
	measure.FeedMissing, measure.FeedSkipped, measure.FeedOutOfOrder, measure.FeedAfterResolved, measure.FeedResolvedBack,
	measure.FeedWrongContents, measure.FeedWrongPrevious, measure.FeedUndrained,
}

// audience is the index of a cohort, or everyone.
type audience int

const everyone audience = -1

func (a audience) has(cohort int) bool { return a == everyone || int(a) == cohort }

func (a audience) part(metric measure.Metric) measure.Metric {
	if a == everyone {
		return metric
	}
	return metric.OfCohort(int(a))
}

func (r *Run) feed() Feed {
	counts := r.Sheet.Counts
	feed := Feed{
		DeliveriesPerS: rate(counts[measure.Deliveries], r.Workload.Duration.Duration()), FeedWaits: r.feedWaits(everyone),
		Repeats: counts[measure.RepeatedDeliveries], Reconnects: counts[measure.Reconnects], Expired: counts[measure.ExpiredSubscribers],
		HistoryMiB: mebibytes(counts[measure.HistoryBytes]), Cohorts: []FeedWaits{}, Stalls: joinStalls(r.Sheet.Stalls),
	}
	for i := range r.Workload.Subscribers {
		feed.Cohorts = append(feed.Cohorts, r.feedWaits(audience(i)))
	}
	return feed
}

func mebibytes(bytes uint64) float64 { return float64(bytes) / humanize.MiByte }

func (r *Run) feedWaits(of audience) FeedWaits {
	delivery, lag := of.part(measure.Delivery), of.part(measure.ResolvedLag)
	return FeedWaits{
		DeliveryP50MS: Millis(r.whole(delivery).Judged.Quantile(0.5)), ResolvedLagP50MS: Millis(r.whole(lag).Judged.Quantile(0.5)),
		DeliveryP99MS: Millis(r.worstP99(delivery)), DeliveryMaxMS: Millis(r.whole(delivery).Judged.Quantile(1)),
		ResolvedLagP99MS: Millis(r.worstP99(lag)), ResolvedLagMaxMS: Millis(r.whole(lag).Judged.Quantile(1)),
		ConvergeS: Seconds(r.whole(of.part(measure.Convergence)).Judged.Quantile(1)),
	}
}

func (f *Feed) writeWaits(w io.Writer) {
	fmt.Fprintln(w, "COHORT\tDELIVERY P50 MS\tWORST WINDOW\tMAX\tRESOLVED LAG P50 MS\tWORST WINDOW\tMAX")
	for i, c := range f.Cohorts {
		fmt.Fprintf(w, "subscribers[%d]\t%s\t%s\t%s\t%s\t%s\t%s\n", i, Figure(c.DeliveryP50MS), Figure(c.DeliveryP99MS), Figure(c.DeliveryMaxMS),
			Figure(c.ResolvedLagP50MS), Figure(c.ResolvedLagP99MS), Figure(c.ResolvedLagMaxMS))
	}
}

// addLimit judges a limit unless it is nil. With a reason why the check was blind, it fails.
type addLimit = func(name string, limit *float64, measured float64, blind string)

func (r *Run) addFeedLimits(add addLimit) {
	limits, counts := &r.Workload.Limits, r.Sheet.Counts
	r.addWaitLimits(add, everyone, "", &limits.FeedLimits)
	for i := range r.Workload.Subscribers {
		r.addWaitLimits(add, audience(i), fmt.Sprintf("subscribers[%d].", i), &r.Workload.Subscribers[i].Limits)
	}
	add(Drain, limits.Drain, Seconds(r.Drain), "")
	peak := r.peakRSS("feed")
	add("feed_server_peak_rss_mib", limits.FeedServerPeakRSS, mebibytes(peak), none(true, peak, "figures of a feed server's memory"))
	add("history_mib", limits.HistoryMiB, mebibytes(counts[measure.HistoryBytes]), "")

	// Whether changes were asked for takes long to work out, and matters only if there were none.
	noChanges := none(counts[measure.CheckedChanges] == 0 && r.asksForChanges(everyone.has), 0, "changes")
	blind := map[measure.Counter]string{
		measure.FeedMissing: noChanges, measure.FeedSkipped: noChanges, measure.FeedOutOfOrder: noChanges, measure.FeedAfterResolved: noChanges,
	}
	allowed := map[measure.Counter]uint64{
		measure.FeedMissing: limits.FeedMissing, measure.FeedSkipped: limits.FeedMissing,
		measure.FeedOutOfOrder: limits.FeedOutOfOrder, measure.FeedAfterResolved: limits.FeedAfterResolved,
	}
	for _, counter := range FeedFaults {
		add(string(counter), new(float64(allowed[counter])), float64(counts[counter]), blind[counter])
	}
}

func (r *Run) addWaitLimits(add addLimit, of audience, prefix string, limits *workload.FeedLimits) {
	waits := r.feedWaits(of)
	timed := func(cohort int) bool { return of.has(cohort) && r.timed(cohort) }
	seen := func(metric measure.Metric) uint64 { return r.whole(of.part(metric)).All().Count() }
	noDeliveries := none(seen(measure.Delivery) == 0 && r.asksForChanges(timed), 0, "deliveries")
	noResolved := none(r.hasSubscribers(timed), seen(measure.ResolvedLag), "resolved timestamps")
	add(prefix+"delivery_p99_ms", limits.DeliveryP99, waits.DeliveryP99MS, noDeliveries)
	add(prefix+"delivery_max_ms", limits.DeliveryMax, waits.DeliveryMaxMS, noDeliveries)
	add(prefix+"resolved_lag_p99_ms", limits.ResolvedLagP99, waits.ResolvedLagP99MS, noResolved)
	add(prefix+"resolved_lag_max_ms", limits.ResolvedLagMax, waits.ResolvedLagMaxMS, noResolved)
	// A cohort that is capped, rewound or given contents counts towards its own limit.
	converging := func(cohort int) bool { return timed(cohort) || int(of) == cohort && !r.mayBeHit(cohort) }
	add(prefix+"converge_s", limits.Converge, waits.ConvergeS, none(r.hasSubscribers(converging), seen(measure.Convergence), "subscribers"))
}

// timed reports whether a cohort counts towards the delivery and lag limits. Killed and paused
// subscribers are left out one by one, so a cohort that an event can hit is not relied on.
func (r *Run) timed(index int) bool {
	return r.Workload.Subscribers[index].IsLive() && !r.mayBeHit(index)
}

func (r *Run) mayBeHit(index int) bool {
	return slices.ContainsFunc(r.Workload.Events, func(e workload.Event) bool {
		return e.Target == workload.TargetSubscribers && (e.Cohort == nil || *e.Cohort == index)
	})
}

func (r *Run) hasSubscribers(among func(cohort int) bool) bool {
	for i := range r.Workload.Subscribers {
		c := &r.Workload.Subscribers[i]
		if c.Count > 0 && r.active(&c.Where) > measure.Patience && among(i) {
			return true
		}
	}
	return false
}

// asksForChanges reports whether enough writes fall in some cohort's ranges while it listens.
func (r *Run) asksForChanges(among func(cohort int) bool) bool {
	keys := keyspace.New(r.Workload, 0)
	for i := range r.Workload.Subscribers {
		c := &r.Workload.Subscribers[i]
		if c.From >= r.Workload.Duration || c.MayExpire || !among(i) {
			continue
		}
		ranges, listening := keys.CohortRanges(i), measure.Period{From: (c.From - c.Rewind).Duration(), To: c.Until(r.Workload.Duration)}
		if slices.ContainsFunc(r.Workload.Load, func(l workload.Load) bool {
			return l.Kind == workload.Write && r.writesMeet(keys, &l, ranges, listening)
		}) {
			return true
		}
	}
	return false
}

// writesMeet draws an entry's writes, until enough have fallen in some ranges during a period of the load.
func (r *Run) writesMeet(keys *keyspace.Map, l *workload.Load, ranges []region.Range, in measure.Period) bool {
	picker, rng, met := keys.NewPicker(&l.Where), r.Workload.Rand("expected writes"), 0
	end := min(l.Until(r.Workload.Duration), in.To)
	var key []byte
	for due := l.From.Duration(); met < surelySome; {
		due += workload.PoissonGap(rng, l.PerSecond)
		if due >= end {
			return false
		}
		key = picker.AppendKey(key[:0], picker.Next(rng, due))
		if due >= in.From && !r.halted(due, due) && slices.ContainsFunc(ranges, func(keys region.Range) bool { return keys.Contains(key) }) {
			met++
		}
	}
	return true
}
