package report

import (
	"fmt"
	"io"
	"time"

	"github.com/dustin/go-humanize"

	"quarry.example/quarry/server/internal/sim/measure"
)

const (
	// starvedAfter is how long an entry of abusers may run and get nothing done.
	starvedAfter = time.Second
	// leastPressure is the share of its time for which an entry must be at work, or the run is void.
	leastPressure = 0.9
)

// Abuser is how much an entry of abusers got done, a second of the time that it ran.
type Abuser struct {
	Kind     string `json:"kind"`
	Protocol string `json:"protocol"`
	Clients  int    `json:"clients"`
	// ServedClients are those that got anything done.
	ServedClients     uint64  `json:"served_clients"`
	DonePerS          float64 `json:"done_per_s"`
	RefusedPerS       float64 `json:"refused_per_s"`
	ReceivedBytesPerS float64 `json:"received_bytes_per_s"`
	// Pressure is the share of their time for which the clients were at work: not waiting for a core,
	// nor to connect again. How much the leader lets them do is no part of it.
	Pressure float64 `json:"pressure"`
	// Failures counts broken connections.
	Failures uint64 `json:"failures"`
}

func (r *Run) abusers() []Abuser {
	abusers, counts := []Abuser{}, r.Sheet.Counts
	for i := range r.Workload.Abusers {
		a, of := &r.Workload.Abusers[i], measure.OfAbuser(i)
		active := r.active(a.When())
		abusers = append(abusers, Abuser{
			Kind: a.Kind, Protocol: a.Protocol, Clients: a.Clients, ServedClients: counts[of.Served], Failures: counts[of.Failed], Pressure: r.pressure(i),
			DonePerS: rate(counts[of.Done], active), RefusedPerS: rate(counts[of.Refused], active), ReceivedBytesPerS: rate(counts[of.Received], active),
		})
	}
	return abusers
}

func (r *Run) pressure(entry int) float64 {
	a := &r.Workload.Abusers[entry]
	return rate(r.Sheet.Counts[measure.OfAbuser(entry).Pressed], r.active(a.When())) / float64(a.Clients) / float64(time.Second)
}

// weakAbusers describes the entries that abused the leader less than the workload says.
func (r *Run) weakAbusers() (reasons []string) {
	for i := range r.Workload.Abusers {
		if a, pressure := &r.Workload.Abusers[i], r.pressure(i); pressure < leastPressure && r.active(a.When()) >= starvedAfter {
			reasons = append(reasons, fmt.Sprintf("abusers[%d] (%s) were at work for %.0f%% of their time, under %.0f%%", i, a.Kind, 100*pressure, 100*leastPressure))
		}
	}
	return reasons
}

// starvedAbusers counts the entries that were owed answers and got none, and those that were not
// even refused: they never reached the leader.
func (r *Run) starvedAbusers() (starved int) {
	for i := range r.Workload.Abusers {
		a, of := &r.Workload.Abusers[i], measure.OfAbuser(i)
		seen := r.Sheet.Counts[of.Done]
		if !a.IsOwedAnswers() {
			seen += r.Sheet.Counts[of.Refused] + r.Sheet.Counts[of.Failed]
		}
		if seen == 0 && r.active(a.When()) >= starvedAfter {
			starved++
		}
	}
	return starved
}

func (r *Report) writeAbusers(w io.Writer) {
	if len(r.Abusers) > 0 {
		fmt.Fprintln(w, "\nABUSERS\tCLIENTS SERVED\tAT WORK\tDONE/S\tREFUSED/S\tRECEIVED/S\tFAILURES")
	}
	for _, a := range r.Abusers {
		fmt.Fprintf(w, "%s (%s)\t%d of %d\t%.0f%%\t%s\t%s\t%s\t%d\n", a.Kind, a.Protocol, a.ServedClients, a.Clients, 100*a.Pressure,
			Figure(a.DonePerS), Figure(a.RefusedPerS), humanize.IBytes(uint64(a.ReceivedBytesPerS)), a.Failures)
	}
}
