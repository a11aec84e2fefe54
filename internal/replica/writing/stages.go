package writing

import (
	"fmt"
	"slices"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/stage"
	"quarry.example/quarry/server/internal/transport/framedserver"
)

// Stages describes the steps that a write passes through on this replica, in order.
func (s *Service) Stages() (described []*quarryv1.Stage) {
	var reading []stage.Named
	for i, loop := range framedserver.WriteLoops() {
		reading = append(reading, stage.Named{Name: fmt.Sprint("read-", i+1), Meter: &loop.Sweeps})
	}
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
