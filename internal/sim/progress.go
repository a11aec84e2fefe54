package sim

import (
	"fmt"
	"strings"
	"time"

	"quarry.example/quarry/server/internal/sim/measure"
	"quarry.example/quarry/server/internal/sim/report"
)

const (
	progressPeriod = 5 * time.Second
	// progressLag is how long it takes for a step's measurements to be in.
	progressLag = 3 * roundPeriod
)

// showProgress describes the load now and then, until it ends.
func (r *run) showProgress(period time.Duration) {
	schedule := r.result.Schedule
	steps := max(int(period/schedule.Step), 1)
	span := time.Duration(steps) * schedule.Step
	var deliveries uint64
	for first, end := 0, schedule.Load.From+span; end+progressLag < schedule.Load.To && r.sleepUntil(r.ctx, end+progressLag); first, end = first+steps, end+span {
		line := []string{fmt.Sprintf("%4.0f s", (end - schedule.Load.From).Seconds())}
		r.checker.locked(func() {
			sheet := r.checker.sheet
			for i, metric := range []measure.Metric{measure.Heartbeat, measure.Lookup, measure.Size} {
				if waits := sheet.Series(metric).Sum(first, first+steps).All(); waits.Count() > 0 {
					line = append(line, fmt.Sprintf("%s %s/s, p99 %s ms", report.Figure(float64(waits.Count())/span.Seconds()),
						[]string{"heartbeats", "lookups", "sizes"}[i], report.Figure(report.Millis(waits.Quantile(0.99)))))
				}
			}
			if total := sheet.Counts[measure.Deliveries]; total > 0 {
				line, deliveries = append(line, report.Figure(float64(total-deliveries)/span.Seconds())+" deliveries/s"), total
			}
			if schedule.Load.To == measure.Never {
				r.checker.forgetBefore(first + steps)
			}
		})
		r.Progress(strings.Join(line, "  |  "))
	}
}
