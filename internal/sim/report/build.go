package report

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"quarry.example/quarry/server/internal/sim/measure"
	"quarry.example/quarry/server/internal/sim/workload"
)

const (
	// maxLateness is the simulator's own p99 lateness past which a run is void.
	maxLateness = 2 * time.Millisecond
	// leastDone is the share of each load entry's work without which a run is void.
	leastDone = 0.99
)

// Run is everything that was measured in a run. Times are on the run's clock.
type Run struct {
	Workload *workload.Workload
	Schedule *measure.Schedule
	Sheet    *measure.Sheet
	// Silences are the periods without an acknowledgement, and Quiesces those with nothing to acknowledge.
	Silences, Quiesces []measure.Period
	// Takeovers are by the Index of their event.
	Takeovers map[int]measure.Takeovers
	// Strains has, by step, the worst of the seconds that it touches. Stolen is the sum of the load's seconds.
	Strains map[int]Strain
	Stolen  time.Duration
	// StrainBySecond has each of the load's seconds once, in any order.
	StrainBySecond []Strain
	// Pieces has how long the replicas' pieces of work took, by stage, and Network the round trips from stores to the leader.
	Pieces  measure.Totals
	Network measure.Histogram
	Setup   []Phase
	// SizeExactAfter is the longest that size answers stayed wrong in any quiesce, and Drain how
	// long the subscribers took to drain. Either may be measure.Never.
	SizeExactAfter, Drain time.Duration
	// Skipped says, by the name of a limit, why it could not be checked.
	Skipped map[string]string
	// Incomplete says that a check was skipped because a worker could not be asked.
	Incomplete bool

	ClockError, WallClockSpread time.Duration
	Elections                   uint64
	Events                      []Event
	Processes                   []Process
	LostHosts, LateHosts        []string
	Notes                       []string
}

// Report judges the run.
func (r *Run) Report() *Report {
	w, counts := r.Workload, r.Sheet.Counts
	report := &Report{
		Workload: w.Name, Seed: w.Seed, DurationS: float64(w.Duration), SetupS: Seconds(r.Schedule.Load.From),
		Heartbeat: r.latency(measure.Heartbeat), Notice: r.latency(measure.Notice),
		Lookup: r.latency(measure.Lookup), Size: r.latency(measure.Size), Scan: r.latency(measure.Scan), Timestamp: r.latency(measure.Timestamp),
		Feed: r.feed(), Surge: r.surge(),
		Lateness: Lateness{
			StoresP99MS:  Millis(r.whole(measure.StoreLateness).Judged.Quantile(0.99)),
			RoutersP99MS: Millis(r.whole(measure.RouterLateness).Judged.Quantile(0.99)),
		},
		Checked: map[measure.Counter]uint64{}, Examples: r.Sheet.Examples, ClockErrorMS: Millis(r.ClockError),
		WallClockSpreadMS: Millis(r.WallClockSpread), Elections: r.Elections, StolenCoreS: Seconds(r.Stolen),
		AckPauseMS: Millis(r.longestSilence(r.Schedule.Load)), Windows: r.windows(), Series: r.series(), Events: r.events(),
		Limits: r.limits(), Load: []Load{}, Abusers: r.abusers(), Processes: list(r.Processes),
		LostHosts: list(r.LostHosts), LateHosts: list(r.LateHosts), Notes: list(r.Notes), VoidReasons: []string{},
	}
	for _, counter := range []measure.Counter{
		measure.CheckedReports, measure.CheckedLookups, measure.CheckedSizes, measure.CheckedChanges, measure.CheckedContents, measure.CheckedPrevious, measure.CheckedScanned,
		measure.CheckedOutdated, measure.CheckedSizeSums, measure.CheckedExactSums, measure.CheckedMapRegions, measure.CheckedTimestamps,
		measure.CheckedWatchedRegions, measure.CheckedWatchedChanges, measure.CheckedRoutes, measure.CheckedReplacedRoutes,
	} {
		report.Checked[counter] = counts[counter]
	}
	report.Stages = stagesOf(r.StrainBySecond)
	report.Setup, report.Path, report.Workers = list(r.Setup), r.path(), compareWorkers(r.Processes)
	report.Hops = hopsOf(r.Sheet.Hops)
	r.addLoad(report)
	report.Notes = append(slices.Clip(report.Notes), lateTakeovers(report.Events)...)
	if late := max(report.Lateness.StoresP99MS, report.Lateness.RoutersP99MS); late > Millis(maxLateness) {
		report.VoidReasons = append(report.VoidReasons, fmt.Sprintf("the simulator's own p99 lateness was %.2f ms, past %v", late, maxLateness))
	}
	if s := report.Surge; s != nil && s.LatenessP99MS > Millis(measure.Patience) {
		report.VoidReasons = append(report.VoidReasons, fmt.Sprintf("the stores fell %.0f ms behind their surge", s.LatenessP99MS))
	}
	if counts[measure.Unchecked] > 0 {
		report.VoidReasons = append(report.VoidReasons, "some answers could not be checked: "+strings.Join(r.Sheet.Examples[measure.Unchecked], "; "))
	}
	if r.Incomplete {
		report.VoidReasons = append(report.VoidReasons, "a check could not be made while a store host was frozen, or a worker lost")
	}
	report.VoidReasons = append(report.VoidReasons, r.weakAbusers()...)
	for _, name := range r.LostHosts {
		report.VoidReasons = append(report.VoidReasons, "lost "+name)
	}
	report.Void = len(report.VoidReasons) > 0
	report.Passed = !report.Void && !slices.ContainsFunc(report.Limits, func(l Limit) bool { return !l.Held })
	return report
}

// list makes a nil slice an empty one, which scripts can loop over.
func list[T any](items []T) []T { return append([]T{}, items...) }

func (r *Run) addLoad(report *Report) {
	var writes uint64
	for i := range r.Workload.Load {
		l := &r.Workload.Load[i]
		offered, done := r.Sheet.Counts[measure.Offered(i)], r.Sheet.Counts[measure.Done(i)]
		active := r.active(&l.Where)
		report.Load = append(report.Load, Load{l.Kind, rate(offered, active), rate(done, active), r.loadSeries(i)})
		if l.Kind == workload.Write {
			writes += done
		}
		// Every read that falls due is issued. One that fails counts against the service instead.
		if !l.IsRead() && float64(done) < leastDone*float64(offered) {
			report.VoidReasons = append(report.VoidReasons, fmt.Sprintf("only %d of the %d %ss of load[%d] were done", done, offered, l.Kind, i))
		}
	}
	report.Feed.WritesPerS = rate(writes, r.Workload.Duration.Duration())
}

func (r *Run) loadSeries(entry int) (series []LoadStep) {
	if !r.Workload.Load[entry].IsRead() {
		return nil
	}
	for step := range r.steps() {
		slice := r.step(measure.OfLoad(entry), step)
		series = append(series, LoadStep{FromS: Seconds(r.stepStart(step)), Answered: slice.Answered, P99MS: Millis(slice.All().Quantile(0.99))})
	}
	return series
}

func (r *Run) active(where *workload.Where) time.Duration {
	return max(where.Until(r.Workload.Duration)-where.From.Duration(), 0)
}

func (r *Run) steps() int { return r.Schedule.StepOf(r.Schedule.Load.To) + 1 }

func (r *Run) whole(metric measure.Metric) *measure.Slice {
	return r.Sheet.Series(metric).Sum(0, r.steps())
}

func (r *Run) step(metric measure.Metric, step int) *measure.Slice {
	return r.Sheet.Series(metric).Sum(step, step+1)
}

func (r *Run) window(metric measure.Metric, first int) *measure.Slice {
	return r.Sheet.Series(metric).Sum(first, first+r.Schedule.StepsPerWindow)
}

func (r *Run) worstP99(metric measure.Metric) (worst time.Duration) {
	for first := 0; first < r.steps(); first += r.Schedule.StepsPerWindow {
		worst = max(worst, r.window(metric, first).Judged.Quantile(0.99))
	}
	return worst
}

func (r *Run) latency(metric measure.Metric) Latency {
	whole, length := r.whole(metric), r.Workload.Duration.Duration()
	all, judged := whole.All(), &whole.Judged
	return Latency{
		OfferedPerS: rate(all.Count(), length), AnsweredPerS: rate(all.Count()-all.Endless, length),
		P50MS: Millis(judged.Quantile(0.5)), P99MS: Millis(judged.Quantile(0.99)), WorstWindowP99MS: Millis(r.worstP99(metric)),
		P999MS: Millis(judged.Quantile(0.999)), MaxMS: Millis(judged.Quantile(1)),
	}
}

func (r *Run) slowestSync(first, end int) float64 {
	var slowest time.Duration
	for step := first; step < end; step++ {
		slowest = max(slowest, r.Strains[step].SlowestSync)
	}
	return Millis(slowest)
}

func (r *Run) stepStart(step int) time.Duration { return time.Duration(step) * r.Schedule.Step }

func (r *Run) windows() (windows []Window) {
	for first := 0; first < r.steps(); first += r.Schedule.StepsPerWindow {
		p99 := func(metric measure.Metric) float64 { return Millis(r.window(metric, first).Judged.Quantile(0.99)) }
		windows = append(windows, Window{
			FromS: Seconds(r.stepStart(first)), HeartbeatP99MS: p99(measure.Heartbeat), LookupP99MS: p99(measure.Lookup),
			SizeP99MS: p99(measure.Size), DeliveryP99MS: p99(measure.Delivery), ResolvedLagP99MS: p99(measure.ResolvedLag),
			SlowestSyncMS: r.slowestSync(first, first+r.Schedule.StepsPerWindow),
		})
	}
	return windows
}

func (r *Run) series() (series []Step) {
	for step := range r.steps() {
		p99 := func(metric measure.Metric) float64 { return Millis(r.step(metric, step).All().Quantile(0.99)) }
		reports := r.step(measure.Heartbeat, step).All()
		series = append(series, Step{
			FromS: Seconds(r.stepStart(step)), Reports: reports.Count(), ReportsSaved: r.savedIn(step),
			HeartbeatP99MS: p99(measure.Heartbeat),
			HeartbeatMaxMS: Millis(reports.Quantile(1)), KeysAnswered: r.step(measure.Lookup, step).Answered,
			LookupP99MS: p99(measure.Lookup), SizeP99MS: p99(measure.Size), DeliveryP99MS: p99(measure.Delivery), ResolvedLagP99MS: p99(measure.ResolvedLag),
			LatenessP99MS: max(p99(measure.StoreLateness), p99(measure.RouterLateness)), SlowestSyncMS: r.slowestSync(step, step+1),
			StoresLatenessP99MS: p99(measure.StoreLateness), Stages: r.Strains[step].Stages, StolenCoreS: Seconds(r.Strains[step].Stolen),
		})
	}
	return series
}

func (r *Run) events() []Event {
	events := list(r.Events)
	at := func(e Event) time.Duration { return r.Schedule.Load.From + workload.Seconds(e.AtS).Duration() }
	for i, event := range events {
		period := measure.Period{From: at(event), To: r.Schedule.Load.To}
		for _, other := range events {
			if other.AtS > event.AtS {
				period.To = min(period.To, at(other))
			}
		}
		events[i].AckPauseMS = Millis(r.longestSilence(period))
		takeovers := r.Takeovers[event.Index]
		events[i].LastTakeoverS, events[i].TakeoversLateS = Seconds(takeovers.Last), Seconds(takeovers.Late)
	}
	return events
}

// longestSilence returns the longest of the silences that begin in a period, or are under way at
// its start. A quiesce ends one, and another begins with the quiesce's end.
func (r *Run) longestSilence(in measure.Period) (longest time.Duration) {
	// The silence that the next event causes begins with the last acknowledgement before it.
	const nextEvents = 100 * time.Millisecond
	for _, s := range r.Silences {
		s.From, s.To = max(s.From, r.Schedule.Load.From), min(s.To, r.Schedule.Load.To)
		if s.To < in.From || s.From > in.To || in.To < s.To && s.From > max(in.To-nextEvents, in.From) {
			continue
		}
		for _, quiesce := range r.Quiesces {
			if quiesce.Meets(s.From, s.To) {
				longest, s.From = max(longest, quiesce.From-s.From), quiesce.To
			}
		}
		longest = max(longest, s.To-s.From)
	}
	return longest
}
