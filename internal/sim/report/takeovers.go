package report

import (
	"fmt"
	"time"

	"quarry.example/quarry/server/internal/sim/measure"
)

// lateTakeover is how late a takeover must be for the report to say so in words.
const lateTakeover = 250 * time.Millisecond

// AddTakeovers takes in a host's.
func (r *Run) AddTakeovers(byEvent map[int]measure.Takeovers) {
	if r.Takeovers == nil {
		r.Takeovers = map[int]measure.Takeovers{}
	}
	for event, takeovers := range byEvent {
		takeovers.Add(r.Takeovers[event])
		r.Takeovers[event] = takeovers
	}
}

func lateTakeovers(events []Event) (notes []string) {
	for _, e := range events {
		if e.TakeoversLateS > Seconds(lateTakeover) {
			notes = append(notes, fmt.Sprintf("the simulator's own takeovers were up to %.1f s late after the event at %s s, and feeds had to wait for them",
				e.TakeoversLateS, Figure(e.AtS)))
		}
	}
	return notes
}
