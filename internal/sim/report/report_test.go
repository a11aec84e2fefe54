package report_test

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/sim/measure"
	"quarry.example/quarry/server/internal/sim/report"
	"quarry.example/quarry/server/internal/sim/workload"
)

const second = time.Second

// goodRun has a thousand waits of a millisecond, of every kind, in each second.
func goodRun(t *testing.T) *report.Run {
	w, err := workload.Parse([]byte(`{"duration_s":100,
		"load":[{"kind":"split","per_s":10},{"kind":"lookup","per_s":1000},{"kind":"size"},{"kind":"write","per_s":10}],
		"subscribers":[{"count":1}], "events":[{"at_s":50,"do":"kill","target":"leader","grace_s":2}],
		"limits":{"heartbeat_p99_ms":20,"lookup_p99_ms":20,"size_p99_ms":20,"delivery_p99_ms":20,"resolved_lag_p99_ms":20,
			"unanswered_fraction":0,"drain_s":3}}`))
	require.NoError(t, err)
	r := &report.Run{Workload: w, Schedule: measure.NewSchedule(w, 0), Sheet: measure.NewSheet(), Skipped: map[string]string{}}
	for at := range 100 {
		for _, metric := range []measure.Metric{measure.Heartbeat, measure.Lookup, measure.Size, measure.Delivery, measure.ResolvedLag, measure.Convergence, measure.StoreLateness} {
			record(r, metric, time.Duration(at)*second, time.Millisecond, 1000)
		}
	}
	for _, counter := range []measure.Counter{
		measure.CheckedReports, measure.CheckedLookups, measure.CheckedSizes, measure.CheckedSizeSums, measure.CheckedChanges,
		measure.CheckedMapRegions, measure.Offered(0), measure.Done(0), measure.CheckedWatchedRegions, measure.CheckedWatchedChanges, measure.CheckedRoutes,
	} {
		r.Sheet.Counts[counter] = 1000
	}
	return r
}

func record(r *report.Run, metric measure.Metric, due, wait time.Duration, weight uint64) {
	r.Sheet.Series(metric).Record(r.Schedule, due, due+wait, weight)
}

func missed(outcome *report.Report) string {
	var names []string
	for _, limit := range outcome.Limits {
		if !limit.Held {
			names = append(names, limit.Name)
		}
	}
	return strings.Join(names, " ")
}

func TestEachLimitCanBeMissed(t *testing.T) {
	for _, c := range []struct {
		name, missed string
		spoil        func(*report.Run)
	}{
		{"nothing wrong", "", func(*report.Run) {}},
		{"slow in a grace period", "", func(r *report.Run) { record(r, measure.Heartbeat, 51*second, second, 1e6) }},
		{"a stale watch", "stale_watches", func(r *report.Run) { r.Sheet.Counts[measure.StaleWatches] = 1 }},
		{"splits that no watch was checked for", "stale_watches", func(r *report.Run) { r.Sheet.Counts[measure.CheckedWatchedChanges] = 0 }},
		{"a stale route", "stale_routes", func(r *report.Run) { r.Sheet.Counts[measure.StaleRoutes] = 1 }},
		{"no cached routes", "stale_routes", func(r *report.Run) { r.Sheet.Counts[measure.CheckedRoutes] = 0 }},
		{"one bad window", "heartbeat_p99_ms", func(r *report.Run) { record(r, measure.Heartbeat, 31*second, 21*time.Millisecond, 150) }},
		{"late deliveries", "delivery_p99_ms", func(r *report.Run) { record(r, measure.Delivery, 0, second, 150) }},
		{"one refusal", "unanswered_fraction", func(r *report.Run) { r.Sheet.Series(measure.Size).RecordFailure(r.Schedule, 0, 1, 1) }},
		{"one slow answer", "unanswered_fraction", func(r *report.Run) { record(r, measure.Lookup, 0, second+1, 1) }},
		{"a window without lookups", "lookup_p99_ms", func(r *report.Run) {
			for step := 20; step < 30; step++ {
				delete(r.Sheet.Series(measure.Lookup), step)
			}
		}},
		{"a rewound cohort that never read", "subscribers[0].converge_s", func(r *report.Run) {
			r.Workload.Subscribers[0].Rewind, r.Workload.Subscribers[0].Limits.Converge = 5, new(15.0)
		}},
		{"a replica that came back slowly", "replica_return_s", func(r *report.Run) {
			r.Workload.Limits.ReplicaReturn, r.Events = new(15.0), []report.Event{{ReplicaReturnS: 16}, {ReplicaReturnS: 1}}
		}},
		{"no replica came back", "replica_return_s", func(r *report.Run) { r.Workload.Limits.ReplicaReturn = new(15.0) }},
		{"never drained", "drain_s", func(r *report.Run) { r.Drain = measure.Never }},
		{"a gap", "feed_skipped", func(r *report.Run) { r.Sheet.Counts[measure.FeedSkipped] = 1 }},
		{"undrained without a limit", "feed_undrained", func(r *report.Run) { r.Sheet.Counts[measure.FeedUndrained] = 1 }},
		{"a resolved timestamp goes back", "feed_resolved_back", func(r *report.Run) { r.Sheet.Counts[measure.FeedResolvedBack] = 1 }},
		{"a healthy range stays behind", "converge_s", func(r *report.Run) { record(r, measure.Convergence, 0, 16*second, 1) }},
		{"one cohort's one late change", "subscribers[0].delivery_max_ms", func(r *report.Run) {
			r.Workload.Subscribers[0].Limits.DeliveryMax = new(250.0)
			record(r, measure.Delivery.OfCohort(0), 0, 251*time.Millisecond, 1)
		}},
		{"a large feed server", "feed_server_peak_rss_mib", func(r *report.Run) {
			r.Workload.Limits.FeedServerPeakRSS, r.Processes = new(1.0), []report.Process{{Role: "feed", PeakRSSBytes: 2 << 20}}
		}},
		{"sizes stay wrong", "size_exact_within_s", func(r *report.Run) { r.SizeExactAfter = 6 * second }},
		{"one fault", "minority_acks", func(r *report.Run) { r.Sheet.Fault(measure.MinorityAcks, "once") }},
		{"a skipped check", "acked_lost", func(r *report.Run) { r.Skipped["acked_lost"] = "not checked" }},
		{"no lookup checked", "stale_epoch_lookups", func(r *report.Run) { r.Sheet.Counts[measure.CheckedLookups] = 0 }},
		{"no change checked", "feed_missing feed_skipped feed_out_of_order feed_after_resolved", func(r *report.Run) { r.Sheet.Counts[measure.CheckedChanges] = 0 }},
	} {
		r := goodRun(t)
		c.spoil(r)
		outcome := r.Report()
		require.Equal(t, c.missed, missed(outcome), c.name)
		require.Equal(t, c.missed == "", outcome.Passed, c.name)
		require.False(t, outcome.Void, c.name)
		_, err := json.Marshal(outcome)
		require.NoError(t, err, c.name)
	}
}

func TestOnlyTrafficThatTheFileAsksForIsMissed(t *testing.T) {
	const feedChecks = "delivery_p99_ms feed_missing feed_skipped feed_out_of_order feed_after_resolved"
	for _, c := range []struct {
		name, missed string
		change       func(*report.Run)
	}{
		{"a subscriber of a tenth of the keys", feedChecks, func(r *report.Run) { r.Workload.Subscribers[0].Width = new(workload.Fixed(1000)) }},
		{"a subscriber of one region", "", func(r *report.Run) { r.Workload.Subscribers[0].Width = new(workload.Fixed(1)) }},
		{"writes at a tail outside the subscriber's span", "", func(r *report.Run) {
			r.Workload.Load[3].Pick, r.Workload.Subscribers[0].Span = workload.PickTail, workload.Span{0, 0.5}
		}},
		{"a quiesce from the start", "", func(r *report.Run) { r.Quiesces = []measure.Period{{To: measure.Never}} }},
		{"every store stopped from the start", "", func(r *report.Run) {
			r.Workload.Events[0] = workload.Event{Do: workload.Pause, Target: workload.TargetStores, Span: workload.Everything, Fraction: 1}
		}},
		{"most stores stopped from the start", feedChecks, func(r *report.Run) {
			r.Workload.Events[0] = workload.Event{Do: workload.Pause, Target: workload.TargetStores, Span: workload.Everything, Fraction: 0.9}
		}},
		{"reads that begin with a window whose steps are rounded", feedChecks, func(r *report.Run) {
			r.Workload.Limits.Window, r.Workload.Load[2].From = 2.5, 2.5
			r.Schedule = measure.NewSchedule(r.Workload, 0)
			r.Workload.Duration, r.Schedule.Load.To = 50, 50*second
			for step := range 3 {
				delete(r.Sheet.Series(measure.Size), step)
			}
		}},
	} {
		r := goodRun(t)
		r.Sheet.Counts[measure.CheckedChanges] = 0
		delete(r.Sheet.Waits, measure.Delivery)
		c.change(r)
		require.Equal(t, c.missed, missed(r.Report()), c.name)
	}
}

func TestAShortHaltDoesNotExcuseARunWithoutReports(t *testing.T) {
	r := goodRun(t)
	r.Sheet.Counts[measure.CheckedReports] = 0
	r.Workload.Events[0] = workload.Event{Do: workload.Pause, Target: workload.TargetStores, Span: workload.Everything, Fraction: 1, For: new(workload.Seconds(1))}
	r.Quiesces = []measure.Period{{From: 2 * second, To: 3 * second}}
	require.Contains(t, missed(r.Report()), "heartbeat_p99_ms")
	r.Workload.Events[0].For = nil
	require.Empty(t, missed(r.Report()))
}

func TestASloppyRunIsVoid(t *testing.T) {
	for reason, spoil := range map[string]func(*report.Run){
		"lateness":          func(r *report.Run) { record(r, measure.StoreLateness, 0, 3*time.Millisecond, 2000) },
		"989 of the 1000":   func(r *report.Run) { r.Sheet.Counts[measure.Done(0)] = 989 },
		"got region 7":      func(r *report.Run) { r.Sheet.Fault(measure.Unchecked, "a call got region 7") },
		"could not be made": func(r *report.Run) { r.Incomplete = true },
		"at work for 45%": func(r *report.Run) {
			r.Workload.Abusers = []workload.Abuser{{Kind: workload.Scan, Clients: 2}}
			r.Sheet.Counts[measure.OfAbuser(0).Done], r.Sheet.Counts[measure.OfAbuser(0).Pressed] = 1, uint64(90*second)
		},
		"lost store_host-17": func(r *report.Run) { r.LostHosts = []string{"store_host-17"} },
	} {
		r := goodRun(t)
		spoil(r)
		outcome := r.Report()
		require.True(t, outcome.Void && !outcome.Passed, reason)
		var text strings.Builder
		outcome.WriteText(&text)
		require.Contains(t, text.String(), reason)
	}
}

func TestEachEventGetsItsOwnAckPause(t *testing.T) {
	r := goodRun(t)
	r.Events = []report.Event{{AtS: 10}, {AtS: 20}, {AtS: 30}}
	r.Quiesces = []measure.Period{{From: 30 * second, To: 40 * second}}
	r.Silences = []measure.Period{
		{From: 10*second - time.Millisecond, To: 11 * second}, {From: 20*second - time.Millisecond, To: 23 * second},
		{From: 30*second + 5*time.Millisecond, To: 40*second + 7*time.Millisecond},
	}
	outcome := r.Report()
	require.Equal(t, []report.Event{{AtS: 10, AckPauseMS: 1001}, {AtS: 20, AckPauseMS: 3001}, {AtS: 30, AckPauseMS: 7}}, outcome.Events)
	require.InDelta(t, 3001, outcome.AckPauseMS, 0)
}

func TestSeriesCountKeysWhenTheyAreAnswered(t *testing.T) {
	r := goodRun(t)
	for _, metric := range []measure.Metric{measure.Lookup, measure.OfLoad(1)} {
		record(r, metric, 3*second, 2*second, 50)
		record(r, metric, 99*second, 2*second, 50)
		r.Sheet.Series(metric).RecordFailure(r.Schedule, 7*second, 7*second, 50)
	}
	outcome := r.Report()
	for step, keys := range map[int]uint64{3: 1000, 5: 1050, 7: 1000, 99: 1000} {
		require.Equal(t, keys, outcome.Series[step].KeysAnswered, "second %d", step)
	}
	require.Empty(t, outcome.Load[0].Series)
	series := outcome.Load[1].Series
	require.Equal(t, []report.LoadStep{{FromS: 3, P99MS: 2000}, {FromS: 4}, {FromS: 5, Answered: 50}, {FromS: 6}, {FromS: 7, P99MS: report.Endless}}, series[3:8])
}

func TestASurgeIsJudgedDespiteItsGrace(t *testing.T) {
	r := goodRun(t)
	r.Workload.Limits.SurgeShortfall, r.Workload.Limits.SurgeLookupP99 = new(0.1), new(100.0)
	require.Equal(t, "surge_shortfall surge_lookup_p99_ms", missed(r.Report()), "there was no surge")
	r.Workload.Events = append(r.Workload.Events, workload.Event{At: 50, For: new(workload.Seconds(2)), Do: workload.Surge})
	require.Empty(t, missed(r.Report()))

	record(r, measure.Heartbeat, 50*second, time.Millisecond, 1000)
	record(r, measure.Unsaved, 51*second, time.Millisecond, 500)
	record(r, measure.Lookup, 51*second, 200*time.Millisecond, 1000)
	r.Sheet.Series(measure.Heartbeat).RecordFailure(r.Schedule, 51*second, 51*second, 5000)
	outcome := r.Report()
	require.Equal(t, "surge_shortfall surge_lookup_p99_ms", missed(outcome))
	require.Equal(t, []float64{4000, 1250, 2000}, []float64{outcome.Surge.OfferedPerS, outcome.Surge.SavedPerS, outcome.Surge.BestPerS})
	require.False(t, outcome.Void)
	record(r, measure.StoreLateness, 51*second, 2*second, 1000)
	require.True(t, r.Report().Void)
}

func TestASurgeFailsIfItIsTooMildOrOneLookupIsRefused(t *testing.T) {
	r := goodRun(t)
	r.Workload.Limits.SurgeCapacity, r.Workload.Limits.SurgeLookupMax = new(0.5), new(1000.0)
	r.Workload.Events = append(r.Workload.Events, workload.Event{At: 50, For: new(workload.Seconds(2)), Do: workload.Surge})
	require.Equal(t, "surge_capacity", missed(r.Report()))
	r.Sheet.Series(measure.Heartbeat).RecordFailure(r.Schedule, 51*second, 51*second, 5000)
	r.Sheet.Series(measure.Lookup).RecordFailure(r.Schedule, 51*second, 51*second, 1)
	require.Equal(t, "surge_lookup_max_ms", missed(r.Report()))
}
