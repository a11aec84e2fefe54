package report

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"quarry.example/quarry/server/internal/sim/measure"
	"quarry.example/quarry/server/internal/sim/workload"
)

// The names of the limits that are neither percentiles nor counts of faults.
const (
	SizeExactWithin = "size_exact_within_s"
	Drain           = "drain_s"
)

// Absent work is a fault, not chance, once surelySome of a Poisson rate was expected, or clients
// were to run back to back for surelyLong.
const surelySome, surelyLong = 20, 100 * time.Millisecond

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
	noReports := none(r.asksForHeartbeats(), counts[measure.CheckedReports], "reports")
	noSums := none(true, counts[measure.CheckedSizeSums], "size answers")

	p99(limits.HeartbeatP99, measure.Heartbeat, noReports)
	p99(limits.LookupP99, measure.Lookup, r.idleWindow(workload.Lookup))
	p99(limits.SizeP99, measure.Size, r.idleWindow(workload.Size))
	add("unanswered_fraction", limits.UnansweredFraction, max(r.unanswered(measure.Lookup), r.unanswered(measure.Size)), "")
	peak := r.peakRSS("meta")
	add("replica_peak_rss_mib", limits.ReplicaPeakRSS, float64(peak>>20), none(true, peak, "replicas' processes"))
	var slowestReturn float64
	for _, e := range r.Events {
		slowestReturn = max(slowestReturn, e.ReplicaReturnS)
	}
	add("replica_return_s", limits.ReplicaReturn, slowestReturn, none(slowestReturn == 0, 0, "restarts of a replica"))
	add("elections", limits.Elections, float64(r.Elections), "")
	if len(r.Workload.Abusers) > 0 {
		add(string(measure.StarvedAbusers), new(0.0), float64(r.starvedAbusers()), "")
	}
	add(SizeExactWithin, new(float64(limits.SizeExactWithin)), Seconds(r.SizeExactAfter), noSums)

	count(measure.AckedLost, limits.AckedLost, none(true, counts[measure.CheckedMapRegions], "regions of the map"))
	count(measure.StaleEpochLookups, limits.StaleEpochLookups, none(r.asksFor(workload.Lookup), counts[measure.CheckedLookups], "lookups"))
	count(measure.MinorityAcks, limits.MinorityAcks, noReports)
	count(measure.PartialSizeAnswers, limits.PartialSizeAnswers, noSums)
	count(measure.InexactSizeAnswers, limits.InexactSizeAnswers, noSums)
	r.addSurgeLimits(add)
	r.addFeedLimits(add)
	count(measure.StaleWatches, 0, cmp.Or(none(true, counts[measure.CheckedWatchedRegions], "watched regions"),
		none(r.changedRoutes(), counts[measure.CheckedWatchedChanges], "watched changes")))
	count(measure.StaleRoutes, 0, none(true, counts[measure.CheckedRoutes], "cached routes"))
	count(measure.WrongTimestamps, 0, none(r.asksFor(workload.Timestamp), counts[measure.CheckedTimestamps], "timestamps"))
	count(measure.WrongAnswers, 0, cmp.Or(none(r.asksFor(workload.Scan), counts[measure.CheckedScanned], "scans"),
		none(r.asksFor(workload.Size), counts[measure.CheckedSizes], "size answers")))
	count(measure.GraceOverruns, 0, "")
	return all
}

func (r *Run) peakRSS(role string) (peak uint64) {
	for _, p := range r.Processes {
		if p.Role == role {
			peak = max(peak, p.PeakRSSBytes)
		}
	}
	return peak
}

// none says why a check fails that saw nothing of what the file asks for.
func none(wanted bool, seen uint64, what string) string {
	if wanted && seen == 0 {
		return "no " + what + " were seen"
	}
	return ""
}

func (r *Run) unanswered(metric measure.Metric) float64 {
	whole := r.whole(metric)
	return float64(whole.Unanswered) / float64(max(whole.Judged.Count(), 1))
}

// changedRoutes reports whether the stores did any split, merge or move.
func (r *Run) changedRoutes() bool {
	for i := range r.Workload.Load {
		if l := &r.Workload.Load[i]; !l.IsRead() && l.Kind != workload.Write && r.Sheet.Counts[measure.Done(i)] > 0 {
			return true
		}
	}
	return false
}

// asksForHeartbeats reports whether the stores ran through some whole period.
func (r *Run) asksForHeartbeats() bool {
	period := r.Workload.Heartbeats.Interval.Duration()
	for end := period; end <= r.Workload.Duration.Duration(); end += period {
		if !r.halted(end-period, end-1) {
			return true
		}
	}
	return false
}

// halted reports whether, at some moment between two times of the load, no store had anything due.
func (r *Run) halted(from, to time.Duration) bool {
	w, start := r.Workload, r.Schedule.Load.From
	return slices.ContainsFunc(r.Quiesces, func(q measure.Period) bool { return q.Meets(start+from, start+to) }) ||
		slices.ContainsFunc(w.Events, func(e workload.Event) bool {
			return w.StoresStopped(&e) == w.Cluster.Stores && e.At.Duration() <= to && (e.For == nil || from < (e.At+*e.For).Duration())
		})
}

// asksIn reports whether a load entry surely has work between two times of the load.
func (r *Run) asksIn(l *workload.Load, in measure.Period) bool {
	overlap := min(l.Until(r.Workload.Duration), in.To) - max(l.From.Duration(), in.From)
	return overlap >= surelyLong && l.PerSecond == workload.BackToBack || overlap > 0 && l.PerSecond*overlap.Seconds() >= surelySome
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
