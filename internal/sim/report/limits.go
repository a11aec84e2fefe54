package report

import (
	"cmp"
	"fmt"
	"slices"

	"quarry.example/quarry/internal/sim/measure"
	"quarry.example/quarry/internal/sim/workload"
)

// The names of the limits that are neither percentiles nor counts of faults.
const (
	SizeExactWithin = "size_exact_within_s"
	Drain           = "drain_s"
)

// surelySome is how much Poisson work must be expected before its absence is a fault, not chance.
const surelySome = 20

func (r *Run) limits() (all []Limit) {
	limits, counts := &r.Workload.Limits, r.Sheet.Counts
	add := func(name string, limit *float64, measured float64, blind string) {
		if limit != nil {
			note := cmp.Or(r.Skipped[name], blind)
			all = append(all, Limit{Name: name, Limit: *limit, Measured: measured, Held: measured <= *limit && note == "", Note: note})
		}
	}
	p99 := func(limit *float64, metric measure.Metric, blind string) {
		add(string(metric)+"_p99_ms", limit, Millis(r.worstP99(metric)), blind)
	}
	count := func(counter measure.Counter, limit uint64, blind string) {
		add(string(counter), new(float64(limit)), float64(counts[counter]), blind)
	}
	none := func(wanted bool, seen uint64, what string) string {
		if wanted && seen == 0 {
			return "no " + what + " were seen"
		}
		return ""
	}
	noReports := none(r.asksForHeartbeats(), counts[measure.CheckedReports], "reports")
	noSums := none(true, counts[measure.CheckedSizeSums], "size answers")
	noChanges := none(r.asksForChanges(false), counts[measure.CheckedChanges], "changes")

	p99(limits.HeartbeatP99, measure.Heartbeat, noReports)
	p99(limits.LookupP99, measure.Lookup, r.idleWindow(workload.Lookup))
	p99(limits.SizeP99, measure.Size, r.idleWindow(workload.Size))
	p99(limits.DeliveryP99, measure.Delivery, none(r.asksForChanges(true), r.whole(measure.Delivery).All().Count(), "deliveries"))
	p99(limits.ResolvedLagP99, measure.ResolvedLag, none(r.hasSubscribers(true), r.whole(measure.ResolvedLag).All().Count(), "resolved timestamps"))
	add("unanswered_fraction", limits.UnansweredFraction, max(r.unanswered(measure.Lookup), r.unanswered(measure.Size)), "")
	add(Drain, limits.Drain, seconds(r.Drain), "")
	add(SizeExactWithin, new(float64(limits.SizeExactWithin)), seconds(r.SizeExactAfter), noSums)

	count(measure.AckedLost, limits.AckedLost, none(true, counts[measure.CheckedMapRegions], "regions of the map"))
	count(measure.StaleEpochLookups, limits.StaleEpochLookups, none(r.asksFor(workload.Lookup), counts[measure.CheckedLookups], "lookups"))
	count(measure.MinorityAcks, limits.MinorityAcks, noReports)
	count(measure.PartialSizeAnswers, limits.PartialSizeAnswers, noSums)
	count(measure.InexactSizeAnswers, limits.InexactSizeAnswers, noSums)
	count(measure.FeedMissing, limits.FeedMissing, noChanges)
	count(measure.FeedOutOfOrder, limits.FeedOutOfOrder, noChanges)
	count(measure.FeedAfterResolved, limits.FeedAfterResolved, noChanges)
	count(measure.WrongAnswers, 0, cmp.Or(none(r.asksFor(workload.Scan), counts[measure.CheckedScanned], "scans"),
		none(r.asksFor(workload.Size), counts[measure.CheckedSizes], "size answers")))
	count(measure.GraceOverruns, 0, "")
	return all
}

func (r *Run) unanswered(metric measure.Metric) float64 {
	whole := r.whole(metric)
	return float64(whole.Unanswered) / float64(max(whole.Judged.Count(), 1))
}

func (r *Run) asksForHeartbeats() bool {
	return r.Workload.Duration >= r.Workload.Heartbeats.Interval && !slices.ContainsFunc(r.Quiesces, func(q measure.Period) bool {
		return q.From < r.Schedule.Load.From+r.Workload.Heartbeats.Interval.Duration()
	})
}

// asksIn reports whether a load entry surely has work between two times of the load.
func (r *Run) asksIn(l *workload.Load, in measure.Period) bool {
	overlap := min(l.Until(r.Workload.Duration), in.To) - max(l.From.Duration(), in.From)
	return overlap > 0 && l.PerSecond == workload.BackToBack || overlap > 0 && l.PerSecond*overlap.Seconds() >= surelySome
}

func (r *Run) asksFor(kind string) bool {
	return slices.ContainsFunc(r.Workload.Load, func(l workload.Load) bool {
		return l.Kind == kind && r.asksIn(&l, measure.Period{To: measure.Never})
	})
}

// idleWindow describes the first window that should have seen a kind of read, and saw none.
func (r *Run) idleWindow(kind string) string {
	for first := 0; first < r.steps(); first += r.Schedule.StepsPerWindow {
		window := measure.Period{From: r.stepStart(first), To: r.stepStart(first + r.Schedule.StepsPerWindow)}
		start := r.Schedule.Load.From
		_, graced := r.Schedule.Excuse(start+window.From, start+window.To)
		asked := slices.ContainsFunc(r.Workload.Load, func(l workload.Load) bool { return l.Kind == kind && r.asksIn(&l, window) })
		if asked && !graced && r.window(measure.Metric(kind), first).All().Count() == 0 {
			return fmt.Sprintf("no %s was seen in the window from %v", kind, window.From)
		}
	}
	return ""
}

// timed reports whether a cohort counts towards the delivery and lag limits. Killed and paused
// subscribers are left out one by one, so a cohort that an event can hit is not relied on.
func (r *Run) timed(index int) bool {
	c := &r.Workload.Subscribers[index]
	return c.ReadPerSecond == 0 && c.Rewind == 0 && !slices.ContainsFunc(r.Workload.Events, func(e workload.Event) bool {
		return e.Target == workload.TargetSubscribers && (e.Cohort == nil || *e.Cohort == index)
	})
}

func (r *Run) hasSubscribers(onlyTimed bool) bool {
	for i := range r.Workload.Subscribers {
		c := &r.Workload.Subscribers[i]
		if c.Count > 0 && r.active(&c.Where) > measure.Patience && (!onlyTimed || r.timed(i)) {
			return true
		}
	}
	return false
}

// asksForChanges reports whether some subscriber's span and time meet those of some writes.
func (r *Run) asksForChanges(onlyTimed bool) bool {
	for i := range r.Workload.Subscribers {
		c := &r.Workload.Subscribers[i]
		listening := measure.Period{From: (c.From - c.Rewind).Duration(), To: c.Until(r.Workload.Duration)}
		if c.Count > 0 && (!onlyTimed || r.timed(i)) && slices.ContainsFunc(r.Workload.Load, func(l workload.Load) bool {
			return l.Kind == workload.Write && r.asksIn(&l, listening) && l.Span[0] < c.Span[1] && c.Span[0] < l.Span[1]
		}) {
			return true
		}
	}
	return false
}
