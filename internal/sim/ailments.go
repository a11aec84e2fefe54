package sim

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"

	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/sim/keeper"
	"quarry.example/quarry/server/internal/sim/workload"
)

// rigOf says what the events need of a role's processes. Which of them is hit is not known beforehand.
func (r *run) rigOf(role string) (rig keeper.Rig) {
	for i := range r.Workload.Events {
		e := &r.Workload.Events[i]
		if role == localcluster.RoleMeta && e.HitsReplicas() || role == localcluster.RoleFeed && e.HitsFeedServer() ||
			role == localcluster.RoleGateway && e.Target == workload.TargetGateway {
			rig.Front, rig.Disk = rig.Front || e.AilsNetwork(), rig.Disk || e.Do == workload.SlowDisk
		}
	}
	return rig
}

// ail makes an event's servers slow. That is always undone for the final checks.
func (d *director) ail(ctx context.Context, index int, rng *rand.Rand) (happening, error) {
	victims, err := d.victimsOf(ctx, index, rng)
	if err != nil {
		return happening{}, err
	}
	event := &d.Workload.Events[index]
	set := func(active bool) error {
		return d.crew.tolerate(victims, func(p *process) error {
			f := d.faults[p]
			f.changing.Lock()
			defer f.changing.Unlock()
			d.faultsMu.Lock()
			if f.ailments = slices.DeleteFunc(f.ailments, func(e *workload.Event) bool { return e == event }); active {
				f.ailments = append(f.ailments, event)
			}
			d.faultsMu.Unlock()
			return p.tell(d.ctx, "Ail", ailmentsOf(f.ailments), nil)
		})
	}
	return happening{hit: namesOf(victims), undo: func() error { return set(false) }, blocksChecks: func() bool { return true }}, set(true)
}

// ailmentsOf joins events that overlap. Delays add up, and of the rest the worst counts.
func ailmentsOf(events []*workload.Event) (a keeper.Ailments) {
	for _, e := range events {
		switch e.Do {
		case workload.Delay:
			a.In.Delay += e.Delay.Duration()
		case workload.Lose:
			a.In.Loss, a.In.Stall = max(a.In.Loss, e.LossFraction), max(a.In.Stall, e.Stall())
		case workload.Starve:
			a.Stopped = max(a.Stopped, e.StoppedFraction)
		case workload.SlowDisk:
			a.Disk += e.Delay.Duration()
		}
	}
	isCut := func(direction string) bool {
		return slices.ContainsFunc(events, func(e *workload.Event) bool { return e.Direction == direction })
	}
	a.Out = a.In
	a.In.Cut, a.Out.Cut = isCut(workload.DirectionIn), isCut(workload.DirectionOut)
	return a
}

func namesOf(processes []*process) string {
	var names []string
	for _, p := range processes {
		names = append(names, p.name)
	}
	return strings.Join(names, ", ")
}
