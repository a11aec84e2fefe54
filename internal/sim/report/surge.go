package report

import (
	"cmp"
	"slices"
	"time"

	"quarry.example/quarry/server/internal/sim/measure"
	"quarry.example/quarry/server/internal/sim/workload"
)

// Surge is the figures of the steps that lie wholly in a surge, grace periods included.
type Surge struct {
	OfferedPerS float64 `json:"offered_per_s"`
	SavedPerS   float64 `json:"saved_per_s"`
	// BestPerS is the most reports that were saved in any step of the run.
	BestPerS    float64 `json:"best_per_s"`
	LookupP99MS float64 `json:"lookup_p99_ms"`
	LookupMaxMS float64 `json:"lookup_max_ms"`
	NoticeP99MS float64 `json:"notice_p99_ms"`
	// LatenessP99MS is the stores' own. Past a second they were not offering what was due, and the run is void.
	LatenessP99MS float64 `json:"lateness_p99_ms"`

	lookups, notices uint64
}

// savedIn leaves out the heartbeats that a client merges while it is behind, which the replicas never see.
func (r *Run) savedIn(step int) uint64 {
	return r.step(measure.Heartbeat, step).Answered - r.step(measure.Unsaved, step).Answered
}

// surge returns nil if no step lies in one.
func (r *Run) surge() *Surge {
	var reports, lookups, notices, lateness measure.Slice
	var length time.Duration
	var saved, best uint64
	for step := range r.steps() {
		slice, from, to := r.step(measure.Heartbeat, step), r.stepStart(step), r.stepStart(step+1)
		best = max(best, r.savedIn(step))
		if to <= r.Workload.Duration.Duration() && slices.ContainsFunc(r.Workload.Events, func(e workload.Event) bool {
			return e.Do == workload.Surge && e.At.Duration() <= from && (e.For == nil || to <= (e.At+*e.For).Duration())
		}) {
			length += r.Schedule.Step
			saved += r.savedIn(step)
			reports.Merge(slice)
			lateness.Merge(r.step(measure.StoreLateness, step))
			lookups.Merge(r.step(measure.Lookup, step))
			notices.Merge(r.step(measure.Notice, step))
		}
	}
	if length == 0 {
		return nil
	}
	return &Surge{
		OfferedPerS: rate(reports.All().Count(), length), SavedPerS: rate(saved, length), BestPerS: rate(best, r.Schedule.Step),
		LookupP99MS: Millis(lookups.All().Quantile(0.99)), LookupMaxMS: Millis(lookups.All().Quantile(1)), NoticeP99MS: Millis(notices.All().Quantile(0.99)),
		LatenessP99MS: Millis(lateness.All().Quantile(0.99)), lookups: lookups.All().Count(), notices: notices.All().Count(),
	}
}

func (r *Run) addSurgeLimits(add addLimit) {
	limits, s := &r.Workload.Limits, cmp.Or(r.surge(), new(Surge))
	add("surge_shortfall", limits.SurgeShortfall, 1-s.SavedPerS/max(s.BestPerS, 1), none(s.OfferedPerS == 0, 0, "reports of a surge"))
	add("surge_capacity", limits.SurgeCapacity, s.BestPerS/max(s.OfferedPerS, 1), none(s.OfferedPerS == 0, 0, "reports of a surge"))
	add("surge_lookup_p99_ms", limits.SurgeLookupP99, s.LookupP99MS, none(true, s.lookups, "lookups in a surge"))
	add("surge_lookup_max_ms", limits.SurgeLookupMax, s.LookupMaxMS, none(true, s.lookups, "lookups in a surge"))
	add("surge_notice_p99_ms", limits.SurgeNoticeP99, s.NoticeP99MS, none(true, s.notices, "splits, merges or moves in a surge"))
}
