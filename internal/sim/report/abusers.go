package report

import (
	"fmt"
	"io"
	"time"

	"github.com/dustin/go-humanize"

	"quarry.example/quarry/server/internal/sim/measure"
)

// starvedAfter is how long an entry of abusers may run and get nothing done.
const starvedAfter = time.Second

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
	// Failures counts broken connections.
	Failures uint64 `json:"failures"`
}

func (r *Run) abusers() []Abuser {
	abusers, counts := []Abuser{}, r.Sheet.Counts
	for i := range r.Workload.Abusers {
		a, of := &r.Workload.Abusers[i], measure.OfAbuser(i)
		active := r.active(a.When())
		abusers = append(abusers, Abuser{
			Kind: a.Kind, Protocol: a.Protocol, Clients: a.Clients, ServedClients: counts[of.Served], Failures: counts[of.Failed],
			DonePerS: rate(counts[of.Done], active), RefusedPerS: rate(counts[of.Refused], active), ReceivedBytesPerS: rate(counts[of.Received], active),
		})
	}
	return abusers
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
		fmt.Fprintln(w, "\nABUSERS\tCLIENTS SERVED\tDONE/S\tREFUSED/S\tRECEIVED/S\tFAILURES")
	}
	for _, a := range r.Abusers {
		fmt.Fprintf(w, "%s (%s)\t%d of %d\t%s\t%s\t%s\t%d\n", a.Kind, a.Protocol, a.ServedClients, a.Clients,
			Figure(a.DonePerS), Figure(a.RefusedPerS), humanize.IBytes(uint64(a.ReceivedBytesPerS)), a.Failures)
	}
}
