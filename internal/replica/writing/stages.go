package writing

import (
	"fmt"
	"slices"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/stage"
	"quarry.example/quarry/server/internal/serving/framedserver"
)

// Stages describes the steps that a write passes through on this replica.
func (s *Service) Stages() (described []*quarryv1.Stage) {
	var reading []stage.Named
	for i, loop := range framedserver.WriteLoops() {
		reading = append(reading, stage.Named{Name: fmt.Sprint("read-", i+1), Meter: &loop.Sweeps})
	}
	meters := slices.Concat(reading, []stage.Named{{Name: "propose", Meter: &s.proposing}}, s.node.Stages(), []stage.Named{{Name: "commit", Meter: &s.committing.Meter}, {Name: "answer", Meter: &s.answering}})
	for _, meter := range meters {
		busy, recent := meter.Read()
		next := &quarryv1.Stage{Name: meter.Name, BusyMicros: busy.Microseconds()}
		for _, second := range recent {
			next.Seconds = append(next.Seconds, &quarryv1.StageSecond{UnixSeconds: second.Unix, BusyMicros: second.Busy.Microseconds(), SlowestMicros: second.Slowest.Microseconds()})
		}
		for i, count := range meter.Pieces() {
			next.Pieces = append(next.Pieces, &quarryv1.LatencyBucket{UpperMicros: stage.BoundMicros[i], Count: count})
		}
		described = append(described, next)
	}
	return described
}

// commitMeter measures entries from their place in the log until they are committed. The consensus node's lock guards appended.
type commitMeter struct {
	stage.Meter
	appended [1024]struct {
		index uint64
		at    time.Time
	}
}

func (m *commitMeter) noteAppended(index uint64) {
	entry := &m.appended[index%uint64(len(m.appended))]
	entry.index, entry.at = index, time.Now()
}

func (m *commitMeter) noteCommitted(index uint64) {
	if entry := &m.appended[index%uint64(len(m.appended))]; entry.index == index {
		m.Record(time.Since(entry.at), 0)
	}
}
