package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/sim/ledger"
	"quarry.example/quarry/server/internal/sim/measure"
	"quarry.example/quarry/server/internal/sim/report"
	"quarry.example/quarry/server/internal/sim/worker"
	"quarry.example/quarry/server/internal/sim/workload"
)

// director brings on a workload's events, and undoes them.
type director struct {
	*run

	loadEnded chan struct{}
	endings   []ending
	// replicasHit counts the times that a fault of one has begun or ended.
	replicasHit atomic.Uint64
	// checking are the checks of quiesces.
	checking sync.WaitGroup

	// faultsMu guards the faults of processes.
	faultsMu sync.Mutex
	faults   map[*process]*faults
	cutoffs  []ledger.Cutoff
	// linksMu is held while the links between replicas are cut or mended.
	linksMu sync.Mutex

	// workersMu is held while workers are told of events, and while a store host stops or returns.
	workersMu sync.Mutex
	active    []worker.Active
	away      map[*process]bool
}

func newDirector(r *run) *director {
	d := &director{run: r, loadEnded: make(chan struct{}), faults: map[*process]*faults{}, away: map[*process]bool{}}
	for _, p := range r.crew.all {
		d.faults[p] = new(faults)
	}
	for range r.Workload.Events {
		d.endings = append(d.endings, ending{undone: make(chan struct{})})
	}
	return d
}

// prepareEvents refuses the events that need processes which this run does not start, and splits those of zones.
func (r *run) prepareEvents() error {
	for i, e := range r.Workload.Events {
		if len(r.Endpoints) > 0 && (e.HitsReplicas() || e.Target == workload.TargetZone) {
			return fmt.Errorf("events[%d]: the target %q needs replicas that the run starts, so it cannot be used with --endpoints", i, e.Target)
		}
	}
	r.Workload = r.Workload.WithZonesSplit()
	r.result.Workload = r.Workload
	return nil
}

// bringOnEvents returns when the load has ended, with the stores quiesced and every event undone
// that would be in the way of the final checks.
func (d *director) bringOnEvents() error {
	load := d.result.Schedule.Load
	events, ctx := errgroup.WithContext(d.ctx)
	events.Go(func() error {
		defer close(d.loadEnded)
		if !d.sleepUntil(ctx, load.To) {
			return nil
		}
		return d.setActive(worker.Active{Index: worker.FinalQuiesce}, true)
	})
	var beginning sync.WaitGroup
	for i := range d.Workload.Events {
		if at := load.From + d.Workload.Events[i].At.Duration(); at >= load.To {
			d.notef("events[%d] was left out: the load ends before it", i)
		} else {
			beginning.Add(1)
			events.Go(func() error {
				if err := d.play(ctx, i, at, &beginning); err != nil {
					return fmt.Errorf("events[%d]: %w", i, err)
				}
				return nil
			})
		}
	}
	err := events.Wait()
	if err != nil {
		d.fail(d.explain(err))
	}
	return err
}

// happening is an event that has begun.
type happening struct {
	// hit names what the target turned out to be.
	hit  string
	undo func() error
	// killed are the replicas that it killed.
	killed []*process
	// blocksChecks says whether the final checks need the event undone. It may be nil.
	blocksChecks func() bool
}

// isInTheWay asks blocksChecks again once every event has begun: one that is late may yet make this one matter.
func (h happening) isInTheWay(beginning *sync.WaitGroup) bool {
	if h.blocksChecks == nil {
		return false
	}
	if h.blocksChecks() {
		return true
	}
	beginning.Wait()
	return h.blocksChecks()
}

// play takes its event off beginning once that has begun, or never will.
func (d *director) play(ctx context.Context, index int, at time.Duration, beginning *sync.WaitGroup) error {
	event := &d.Workload.Events[index]
	if !d.sleepUntil(ctx, at) {
		beginning.Done()
		return nil
	}
	at += d.awaitTurn(ctx, index)
	h, err := d.begin(ctx, index, at)
	beginning.Done()
	if err != nil {
		return err
	}
	d.progressf("%4.0f s  %s %s", float64(event.At), event.Do, h.hit)
	var place int
	d.record(func(result *report.Run) {
		place = len(result.Events)
		result.Events = append(result.Events, report.Event{Index: index, Do: event.Do, Target: event.Target, AtS: float64(event.At), Hit: h.hit})
	})
	var over <-chan time.Time
	if event.For != nil {
		over = time.After(at + event.For.Duration() - d.clock.Now())
	}
	select {
	case <-over:
	case <-d.loadEnded:
		if event.For == nil && !h.isInTheWay(beginning) {
			return nil
		}
		d.notef("events[%d] was undone when the load ended, for the final checks", index)
	}
	undone := d.clock.Now()
	err = h.undo()
	d.endings[index].killed = h.killed
	if close(d.endings[index].undone); err != nil || len(h.killed) == 0 {
		return err
	}
	took := d.timeReturn(ctx, h.killed, undone)
	d.record(func(result *report.Run) { result.Events[place].ReplicaReturnS = report.Seconds(took) })
	return nil
}

func (d *director) begin(ctx context.Context, index int, at time.Duration) (happening, error) {
	event, rng := &d.Workload.Events[index], d.Workload.Rand("event", index)
	active := worker.Active{Index: index}
	h := happening{hit: "every store", undo: func() error { return d.setActive(active, false) }}
	switch {
	case event.Do == workload.Quiesce:
		return d.quiesce(active, at)
	case event.Do == workload.Resize || event.Do == workload.Surge:
	case event.Ails():
		return d.ail(ctx, index, rng)
	case event.Target == workload.TargetStores:
		active.Stores = d.keys.StoresHit(index)
		h.hit = fmt.Sprintf("%d stores", len(active.Stores))
		h.blocksChecks = func() bool { return d.mayStrand(event) }
	case event.Target == workload.TargetSubscribers:
		h.hit = fmt.Sprintf("%.3g%% of the subscribers", 100*event.Fraction)
		if event.Cohort != nil {
			h.hit += fmt.Sprintf(" of cohort %d", *event.Cohort)
		}
	case event.Target == workload.TargetHistory:
		active.Stores = d.keys.StoresHit(index)
		h.hit, h.blocksChecks = fmt.Sprintf("the history of %d stores", len(active.Stores)), func() bool { return true }
	case event.HitsFeedServer():
		return d.afflictFeedServer(ctx, index, rng)
	default:
		victims, err := d.resolve(ctx, event.Target, rng)
		if err != nil {
			return h, err
		}
		if h, err = d.afflict(event.Do, victims); err != nil || event.Target != workload.TargetStoreHost {
			return h, err
		}
		// The other hosts are told, since they cannot tell a stopped host from a slow one.
		active.Host = victims[0].index
		bringBack := h.undo
		h.undo = func() error { return errors.Join(bringBack(), d.setActive(active, false)) }
	}
	return h, d.setActive(active, true)
}

// mayStrand reports whether an event that stops stores may leave regions without a leader for as
// long as it lasts: it has no takeover, or other events may leave no live store to make one.
func (d *director) mayStrand(event *workload.Event) bool {
	stopped := 0
	for i := range d.Workload.Events {
		stopped += d.Workload.StoresStopped(&d.Workload.Events[i])
	}
	return event.TakeoverMillis == nil || stopped >= d.Workload.Cluster.Stores
}

// hasStranded reports whether some regions may have no leader just now. Their last reports may be
// lost, so the map may rightly have gaps.
func (d *director) hasStranded() bool {
	d.workersMu.Lock()
	defer d.workersMu.Unlock()
	return slices.ContainsFunc(d.crew.hosts, func(h *process) bool { return d.away[h] }) ||
		slices.ContainsFunc(d.active, func(a worker.Active) bool {
			return len(a.Stores) > 0 && d.Workload.Events[a.Index].Target == workload.TargetStores && d.mayStrand(&d.Workload.Events[a.Index])
		})
}

// setActive begins or ends an event that the workers carry out.
func (d *director) setActive(a worker.Active, active bool) error {
	return d.withRunningHosts(func(hosts []*process) error {
		d.active = slices.DeleteFunc(slices.Clone(d.active), func(other worker.Active) bool { return other.Index == a.Index })
		if active {
			d.active = append(d.active, a)
		}
		return d.crew.tolerate(slices.Concat(hosts, d.crew.loads), func(p *process) error { return p.call(d.ctx, "SetEvents", d.active, nil) })
	})
}

// withRunningHosts keeps store hosts from stopping or returning while it does something with the others.
func (d *director) withRunningHosts(do func([]*process) error) error {
	d.workersMu.Lock()
	defer d.workersMu.Unlock()
	return do(slices.DeleteFunc(slices.Clone(d.crew.hosts), func(h *process) bool { return d.away[h] }))
}

// quiesce stops the stores and checks the map. It lasts until that is done, if that is later than its end.
// Once the load has ended the stores stay stopped, so the checks hold nothing up: they would count as the feeds' drain.
func (d *director) quiesce(active worker.Active, at time.Duration) (happening, error) {
	var index int
	d.record(func(result *report.Run) {
		index, result.Quiesces = len(result.Quiesces), append(result.Quiesces, measure.Period{From: at, To: measure.Never})
	})
	if err := d.setActive(active, true); err != nil {
		return happening{}, err
	}
	checked, q := make(chan struct{}), new(quiet)
	d.checking.Go(func() {
		defer close(checked)
		if _, err := d.drainStores(d.ctx); err != nil {
			d.skip(err, string(measure.AckedLost), report.SizeExactWithin)
			return
		}
		d.checkQuiesce(d.ctx, q)
	})
	return happening{hit: "every store", undo: func() error {
		due := d.clock.Now()
		select {
		case <-checked:
		case <-d.loadEnded:
			d.notef("events[%d] lasted until the load ended, to finish its checks", active.Index)
			return nil
		}
		if longer := d.clock.Now() - due; longer > roundPeriod {
			d.notef("events[%d] lasted %.1f s longer, to finish its checks", active.Index, longer.Seconds())
		}
		d.checker.endQuiet(q)
		d.record(func(result *report.Run) { result.Quiesces[index].To = d.clock.Now() })
		return d.setActive(active, false)
	}}, nil
}

// afflict gives each of some processes a fault.
func (d *director) afflict(fault string, victims []*process) (happening, error) {
	change := func(by int) error {
		return d.crew.tolerate(victims, func(p *process) error { return d.changeFault(p, fault, by) })
	}
	var killed []*process
	if victims[0].role == localcluster.RoleMeta && fault != workload.Pause && fault != workload.Isolate {
		killed = victims
	}
	return happening{
		hit: namesOf(victims), killed: killed, undo: func() error { return change(-1) },
		blocksChecks: func() bool {
			role := victims[0].role
			return d.tooFewRun(role) || role == localcluster.RoleMeta && !d.commits()
		},
	}, change(+1)
}
