package sim

import (
	"context"
	"time"

	"quarry.example/quarry/server/internal/sim/workload"
)

// ending is that of one event. killed is set before undone is closed.
type ending struct {
	undone chan struct{}
	killed []*process
}

func losesDisk(e *workload.Event) bool { return e.Do == workload.Wipe || e.Do == workload.Rollback }

// awaitTurn holds a fault of replicas back until the events that the workload ends before it are over, and the loss of a disk
// until those lost before have been refilled. On a slow machine, faults that are harmless in turn would otherwise take a
// majority's data, or fail a store host's return. The fault ends later by the time returned.
func (d *director) awaitTurn(ctx context.Context, index int) (waited time.Duration) {
	event, due := &d.Workload.Events[index], d.clock.Now()
	if !event.HitsReplicas() || event.Ails() {
		return 0
	}
	ctx, cancel := context.WithTimeout(ctx, readyWait)
	defer cancel()
	for i := range d.Workload.Events {
		earlier := &d.Workload.Events[i]
		if earlier.For == nil || earlier.At >= event.At || earlier.At+*earlier.For > event.At || earlier.Do == workload.Quiesce {
			continue
		}
		select {
		case <-d.endings[i].undone:
		case <-ctx.Done():
			continue
		}
		for _, p := range d.endings[i].killed {
			for losesDisk(earlier) && losesDisk(event) && d.mayRefill(p) && d.readFrom(ctx, p) != nil && ctx.Err() == nil {
				time.Sleep(probePause)
			}
		}
	}
	if waited = d.clock.Now() - due; waited > time.Second {
		d.notef("events[%d] began %.1f s late, since earlier ones were not over", index, waited.Seconds())
	}
	return waited
}

// mayRefill is false while the workload itself keeps a replica from that.
func (d *director) mayRefill(p *process) bool {
	return len(d.those([]*process{p}, (*faults).sound)) > 0 && !d.tooFewRun(p.role)
}

// awaitReplicas precedes a check of the map, since an event's end only starts their processes. The limit replica_return_s
// judges how long they then take. It returns replicasHit as of before they were found to serve.
func (d *director) awaitReplicas(ctx context.Context) (hit uint64) {
	for giveUp := d.clock.Now() + readyWait; ; time.Sleep(probePause) {
		if hit = d.replicasHit.Load(); d.commits() || ctx.Err() != nil || d.clock.Now() > giveUp {
			return hit
		}
	}
}
