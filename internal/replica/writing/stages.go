package writing

import (
	"slices"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/stage"
	"quarry.example/quarry/internal/transport/poll"
)

// Stages describes the steps that a write passes through on this replica, in order.
func (s *Service) Stages() (described []*quarryv1.Stage) {
	reading := []stage.Named{{Name: "read-1", Meter: &poll.Main.Sweeps}}
	meters := slices.Concat(reading, []stage.Named{{Name: "propose", Meter: &s.proposing}}, s.node.Stages(), []stage.Named{{Name: "answer", Meter: &s.answering}})
	for _, meter := range meters {
		busy, recent := meter.Read()
		next := &quarryv1.Stage{Name: meter.Name, BusyMicros: busy.Microseconds()}
		for _, second := range recent {
			next.Seconds = append(next.Seconds, &quarryv1.StageSecond{UnixSeconds: second.Unix, BusyMicros: second.Busy.Microseconds(), SlowestMicros: second.Slowest.Microseconds()})
		}
		described = append(described, next)
	}
	return described
}
