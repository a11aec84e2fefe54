package report

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"quarry.example/quarry/server/internal/sim/measure"
)

// WriteText writes the report for a person, in columns separated by tabs.
func (r *Report) WriteText(w io.Writer) {
	fmt.Fprintln(w, "\nWORK\tOFFERED/S\tANSWERED/S\tP50 MS\tP99 MS\tWORST WINDOW\tP99.9 MS\tMAX MS")
	for i, l := range []Latency{r.Heartbeat, r.Notice, r.Lookup, r.Size, r.Scan, r.Timestamp} {
		if l.OfferedPerS > 0 {
			fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\n", []string{"reports", "  splits, merges, moves", "looked-up keys", "sizes", "scans", "timestamps"}[i],
				Figure(l.OfferedPerS), Figure(l.AnsweredPerS), Figure(l.P50MS), Figure(l.P99MS), Figure(l.WorstWindowP99MS), Figure(l.P999MS), Figure(l.MaxMS))
		}
	}
	if r.Feed.WritesPerS > 0 || r.Feed.DeliveriesPerS > 0 {
		fmt.Fprintf(w, "\nFeeds: %s writes and %s deliveries a second, %d repeats, %d reconnects\n",
			Figure(r.Feed.WritesPerS), Figure(r.Feed.DeliveriesPerS), r.Feed.Repeats, r.Feed.Reconnects)
		r.Feed.writeWaits(w)
		r.Feed.writeStalls(w)
	}
	if s := r.Surge; s != nil {
		fmt.Fprintf(w, "\nSurge: %s reports a second were offered and %s saved, against %s at best\n", Figure(s.OfferedPerS), Figure(s.SavedPerS), Figure(s.BestPerS))
	}
	if len(r.Events) > 0 {
		fmt.Fprintln(w, "\nAT S\tEVENT\tACK PAUSE MS\tLAST TAKEOVER S")
	}
	for _, e := range r.Events {
		fmt.Fprintf(w, "%s\t%s %s (%s)\t%s\t%s\n", Figure(e.AtS), e.Do, e.Target, e.Hit, Figure(e.AckPauseMS), Figure(e.LastTakeoverS))
	}
	r.writeAbusers(w)
	r.writeTime(w)
	r.writeStrain(w)
	fmt.Fprintln(w, "\nLIMIT\tAT MOST\tMEASURED\t")
	for _, l := range r.Limits {
		verdict := "held"
		if !l.Held {
			verdict = strings.TrimSpace("MISSED " + l.Note)
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\n", l.Name, Figure(l.Limit), Figure(l.Measured), verdict)
	}
	r.writeVerdict(w)
}

func (r *Report) writeVerdict(w io.Writer) {
	checked := func(counter measure.Counter) string { return Figure(float64(r.Checked[counter])) }
	fmt.Fprintf(w, "\nChecked %s reports, %s lookups, %s size answers (the sums of %s), %s scanned regions and %s changes.\n",
		checked(measure.CheckedReports), checked(measure.CheckedLookups), checked(measure.CheckedSizes),
		checked(measure.CheckedSizeSums), checked(measure.CheckedScanned), checked(measure.CheckedChanges))
	fmt.Fprintf(w, "Map watches were sent %s regions, and checked for %s changes. Route caches replaced %s answers, and ended with %s.\n",
		checked(measure.CheckedWatchedRegions), checked(measure.CheckedWatchedChanges), checked(measure.CheckedReplacedRoutes), checked(measure.CheckedRoutes))
	var slowestSync float64
	for _, window := range r.Windows {
		slowestSync = max(slowestSync, window.SlowestSyncMS)
	}
	fmt.Fprintf(w, "Elections: %d. Longest wait for any acknowledgement: %s ms. Slowest sync: %s ms. Stolen from the replicas' machines: %s core-seconds.\n",
		r.Elections, Figure(r.AckPauseMS), Figure(slowestSync), Figure(r.StolenCoreS))
	fmt.Fprintf(w, "The simulator's p99 lateness: stores %s ms, routers %s ms. Its clocks agree within %s ms.\n",
		Figure(r.Lateness.StoresP99MS), Figure(r.Lateness.RoutersP99MS), Figure(r.ClockErrorMS))
	for _, counter := range slices.Sorted(maps.Keys(r.Examples)) {
		for _, example := range r.Examples[counter] {
			fmt.Fprintf(w, "%s: %s\n", counter, example)
		}
	}
	for _, note := range slices.Concat(r.LateHosts, r.Notes) {
		fmt.Fprintln(w, "Note:", note)
	}
	switch {
	case r.Passed:
		fmt.Fprintln(w, "\nPASSED")
	case r.Void:
		fmt.Fprintln(w, "\nVOID:", strings.Join(r.VoidReasons, "; "))
	default:
		fmt.Fprintln(w, "\nFAILED")
	}
}

// Figure writes a number with as many digits as a reader needs.
func Figure(v float64) string {
	switch {
	case v == Endless:
		return "never"
	case v >= 100:
		return humanize.Comma(int64(v + 0.5))
	default:
		return fmt.Sprintf("%.3g", v)
	}
}
