package sim

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/ops/probe"
	"quarry.example/quarry/server/internal/sim/keeper"
	"quarry.example/quarry/server/internal/sim/ledger"
	"quarry.example/quarry/server/internal/sim/measure"
	"quarry.example/quarry/server/internal/sim/worker"
	"quarry.example/quarry/server/internal/sim/workload"
)

// electionWait is how long replicas that are able to elect a leader may take over it.
const electionWait = 2 * time.Second

// faults counts the events that keep a process down, frozen and cut off. Events may overlap.
type faults struct {
	kills, pauses, isolations int
	// cuts has the stores that a feed server is cut off from, by event.
	cuts map[int][]uint64
	// ailments are the events that make it slow.
	ailments []*workload.Event
	// changing is held while the process is made to match the counts.
	changing sync.Mutex
	// felt says that a fault has been brought about, and not only counted.
	felt bool
	// since is when a store host stopped.
	since time.Duration
}

func (f *faults) runs() bool  { return f.kills == 0 && f.pauses == 0 }
func (f *faults) sound() bool { return f.runs() && f.isolations == 0 && len(f.cuts) == 0 }

func (d *director) those(processes []*process, are func(*faults) bool) []*process {
	d.faultsMu.Lock()
	defer d.faultsMu.Unlock()
	return slices.DeleteFunc(slices.Clone(processes), func(p *process) bool { return !are(d.faults[p]) })
}

// tooFewRun reports whether the final checks need more processes of a role than are sound.
func (d *director) tooFewRun(role string) bool {
	all := *d.crew.ofRole(role)
	sound := len(d.those(all, (*faults).sound))
	switch role {
	case localcluster.RoleMeta:
		return sound <= len(all)/2
	case localcluster.RoleFeed:
		return sound == 0
	default:
		return true
	}
}

// commits reports whether the replicas can write. A majority of sound ones may not: one that has
// restarted may be waiting to hear from one that is still away.
func (d *director) commits() bool {
	ctx, cancel := context.WithTimeout(d.ctx, electionWait)
	defer cancel()
	_, err := d.client.Timestamp(ctx)
	return err == nil
}

// resolve finds the processes that a target stands for just now.
func (d *director) resolve(ctx context.Context, target string, rng *rand.Rand) ([]*process, error) {
	anyOf := func(processes []*process) []*process {
		for _, better := range []func(*faults) bool{(*faults).sound, func(f *faults) bool { return len(f.ailments) == 0 }} {
			if preferred := d.those(processes, better); len(preferred) > 0 {
				processes = preferred
			}
		}
		return processes[rng.IntN(len(processes)):][:1]
	}
	switch target {
	case workload.TargetReplicas:
		return d.crew.replicas, nil
	case workload.TargetStoreHost:
		return anyOf(d.crew.hosts), nil
	case workload.TargetGateway:
		return anyOf(d.crew.gateways), nil
	case workload.TargetFeedServer, workload.TargetCapturer:
		return anyOf(d.crew.feeds), nil
	}
	leader, err := d.findLeader(ctx)
	if target == workload.TargetLeader {
		return []*process{leader}, err
	}
	return anyOf(slices.DeleteFunc(slices.Clone(d.crew.replicas), func(p *process) bool { return p == leader })), err
}

// findLeader returns the replica that leads. If none does for a while, the one that led last stands in.
func (d *director) findLeader(ctx context.Context) (*process, error) {
	const poll = 20 * time.Millisecond
	for giveUp := d.clock.Now() + electionWait; d.clock.Now() < giveUp && !d.tooFewRun(localcluster.RoleMeta); {
		if d.watcher.look(ctx) {
			break
		}
		if !d.sleepUntil(ctx, d.clock.Now()+poll) {
			return nil, context.Cause(ctx)
		}
	}
	if id := d.watcher.lastLeader(); id > 0 && id <= uint64(len(d.crew.replicas)) {
		return d.crew.replicas[id-1], nil
	}
	return nil, errors.New("none of the run's own replicas leads")
}

// copyDisks keeps the disks as they are before the load, for the events that roll one back.
func (d *director) copyDisks() error {
	var victims []*process
	for _, e := range d.Workload.Events {
		if e.Do == workload.Rollback && e.HitsFeedServer() {
			victims = append(victims, d.crew.feeds...)
		} else if e.Do == workload.Rollback {
			victims = append(victims, d.crew.replicas...)
		}
	}
	for _, p := range d.crew.all {
		if slices.Contains(victims, p) {
			if err := p.tell(d.ctx, "Do", keeper.CopyDisk, nil); err != nil {
				return err
			}
		}
	}
	_, err := d.waitUntil(probe.Replicas.Healthy)
	return err
}

// changeFault gives a process a fault, or with a change of -1 takes it away.
func (d *director) changeFault(p *process, fault string, change int) error {
	f := d.faults[p]
	f.changing.Lock()
	defer f.changing.Unlock()
	count := &f.kills
	switch fault {
	case workload.Pause:
		count = &f.pauses
	case workload.Isolate:
		count = &f.isolations
	}
	d.faultsMu.Lock()
	before := stateOf(f)
	*count += change
	after := stateOf(f)
	d.faultsMu.Unlock()

	// A replica counts as cut off only while it surely is: from after a fault until before its end.
	if change < 0 {
		d.noteCutoffs(false)
	}
	if p.role == localcluster.RoleMeta {
		defer d.replicasHit.Add(1)
	}
	var err error
	switch {
	case fault == workload.Isolate:
		err = d.cutLinks()
	case p.role == localcluster.RoleStoreHost:
		err = d.changeHost(p, f, before, after)
	default:
		err = d.changeServer(p, fault, change, before, after)
	}
	if change > 0 {
		d.faultsMu.Lock()
		f.felt = !f.sound()
		d.faultsMu.Unlock()
		d.noteCutoffs(true)
	}
	return err
}

// state is what a process is doing.
type state int

const (
	running state = iota
	frozen
	dead
)

func stateOf(f *faults) state {
	switch {
	case f.kills > 0:
		return dead
	case f.pauses > 0:
		return frozen
	default:
		return running
	}
}

func (d *director) changeServer(p *process, fault string, change int, before, after state) error {
	var orders []keeper.Order
	switch {
	case change > 0 && fault != workload.Pause:
		orders = append(orders, map[string]keeper.Order{workload.Kill: keeper.Kill, workload.Wipe: keeper.Wipe, workload.Rollback: keeper.RollBack}[fault])
	case before == dead && after != dead:
		orders = append(orders, keeper.Start)
	case before == frozen && after == running:
		orders = append(orders, keeper.Resume)
	}
	if after == frozen {
		orders = append(orders, keeper.Pause)
	}
	for _, order := range orders {
		if err := p.tell(d.ctx, "Do", order, nil); err != nil {
			return err
		}
	}
	return nil
}

// changeHost stops a store host or brings it back. One that goes from frozen to dead, or back,
// runs for a moment in between, to keep its ledger whole.
func (d *director) changeHost(h *process, f *faults, before, after state) error {
	if before == after {
		return nil
	}
	if before != running {
		if err := d.bringBack(h, before, f.since); err != nil {
			return err
		}
	}
	if after == running {
		return nil
	}
	return d.withRunningHosts(func([]*process) error {
		d.away[h], f.since = true, d.clock.Now()
		order := map[state]keeper.Order{frozen: keeper.Pause, dead: keeper.Kill}[after]
		return d.checker.hold(h, after == dead, func() error { return h.tell(d.ctx, "Do", order, nil) })
	})
}

func (d *director) bringBack(h *process, from state, since time.Duration) error {
	if err := h.tell(d.ctx, "Do", map[state]keeper.Order{frozen: keeper.Resume, dead: keeper.Start}[from], nil); err != nil {
		return err
	}
	if from == dead {
		if err := d.enlist(h); err != nil {
			return err
		}
		d.checker.admit(h)
		if err := h.call(d.ctx, "Open", none, nil); err != nil {
			return err
		}
	}
	return d.withRunningHosts(func([]*process) error {
		d.away[h] = false
		comeback := worker.Comeback{Since: since, Events: d.active}
		if from == dead {
			return h.call(d.ctx, "Rejoin", comeback, nil)
		}
		return d.checker.release(h, comeback)
	})
}

// cutLinks cuts every link between replicas that has an isolated one at either end, and no other.
func (d *director) cutLinks() error {
	d.linksMu.Lock()
	defer d.linksMu.Unlock()
	isolated := d.those(d.crew.replicas, func(f *faults) bool { return f.isolations > 0 })
	return d.crew.tolerate(d.crew.replicas, func(from *process) error {
		var peers []uint64
		for _, to := range d.crew.replicas {
			if slices.Contains(isolated, from) || slices.Contains(isolated, to) {
				peers = append(peers, uint64(to.index+1))
			}
		}
		return from.tell(d.ctx, "CutOff", peers, nil)
	})
}

// noteCutoffs tells the checker which replicas cannot reach a majority from now on.
func (d *director) noteCutoffs(afterFault bool) {
	d.faultsMu.Lock()
	defer d.faultsMu.Unlock()
	reachable := 0
	for _, p := range d.crew.replicas {
		f := d.faults[p]
		f.felt = f.felt && !f.sound()
		if !f.felt {
			reachable++
		}
	}
	for _, p := range d.crew.replicas {
		id, all := uint64(p.index+1), len(d.crew.replicas)
		cut := all > 1 && (d.faults[p].felt || reachable <= all/2)
		open := slices.IndexFunc(d.cutoffs, func(c ledger.Cutoff) bool { return c.Replica == id && c.To == measure.Never })
		if cut && open < 0 && afterFault {
			d.cutoffs = append(d.cutoffs, ledger.Cutoff{Replica: id, Period: measure.Period{From: d.clock.Now(), To: measure.Never}})
		} else if !cut && open >= 0 {
			d.cutoffs[open].To = d.clock.Now()
		}
	}
}

func (d *director) allCutoffs() []ledger.Cutoff {
	d.faultsMu.Lock()
	defer d.faultsMu.Unlock()
	return slices.Clone(d.cutoffs)
}
