package sim

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/server/internal/ops/probe"
	"quarry.example/quarry/server/internal/sim/keeper"
	"quarry.example/quarry/server/internal/sim/measure"
	"quarry.example/quarry/server/internal/sim/report"
)

const statusPeriod = time.Second

// watcher asks the replicas how they are: who leads, and where their time goes.
type watcher struct {
	*run

	mu            sync.Mutex
	members       []string
	leader, term  uint64
	leaderAddress string
	elections     uint64
	strains       strains
	// until is the end of the load, once that is known.
	until time.Duration
}

func newWatcher(r *run) *watcher { return &watcher{run: r, strains: newStrains()} }

func (w *watcher) start() error {
	replicas, err := w.waitUntil(probe.Replicas.Healthy)
	if err != nil {
		return err
	}
	leader, _ := replicas.Leader()
	w.leader, w.term = leader.ID, leader.Status.GetTerm()
	for _, replica := range replicas {
		w.members = append(w.members, replica.Address)
	}
	go func() {
		for w.sleepUntil(w.ctx, w.clock.Now()+statusPeriod) {
			w.look(w.ctx)
		}
	}()
	return nil
}

// addresses returns those of the replicas that no event has stopped.
func (w *watcher) addresses() []string {
	stopped := w.director.those(w.crew.replicas, func(f *faults) bool { return !f.runs() })
	return slices.DeleteFunc(slices.Clone(w.members), func(address string) bool {
		return slices.ContainsFunc(stopped, func(p *process) bool { return p.address == address })
	})
}

// look asks every running replica once, and reports whether the newest leader is among them.
func (w *watcher) look(ctx context.Context) (led bool) {
	ctx, cancel := context.WithTimeout(ctx, statusPeriod)
	defer cancel()
	addresses := w.addresses()
	statuses := make([]*quarryv1.StatusResponse, len(addresses))
	var asking sync.WaitGroup
	for i, address := range addresses {
		asking.Go(func() { statuses[i], _ = w.client.Status(ctx, address) }) // One that does not answer has no status.
	}
	stolen, known := w.stolen(ctx)
	asking.Wait()
	w.mu.Lock()
	defer w.mu.Unlock()
	for i, status := range statuses {
		if status.GetLeader() != 0 && status.GetTerm() > w.term {
			w.leader, w.term = status.GetLeader(), status.GetTerm()
			w.elections++
		}
		if status.GetId() == w.leader {
			w.leaderAddress = addresses[i]
		}
		w.strains.noteStatus(status)
		w.strains.notePieces(status, w.clock.Now() < w.until)
	}
	if known {
		w.strains.noteStolen(stolen)
	}
	return slices.ContainsFunc(statuses, func(s *quarryv1.StatusResponse) bool { return s.GetId() == w.leader && s.GetLeader() == w.leader })
}

// stolen returns what has been withheld from the replicas' machines in a fleet, and otherwise from this one.
func (w *watcher) stolen(ctx context.Context) (_ time.Duration, known bool) {
	if w.Listen == "" {
		return keeper.Stolen(), true
	}
	var total atomic.Int64
	err := each(w.crew.replicas, func(p *process) error {
		var stolen time.Duration
		if err := p.tell(ctx, "Stolen", none, &stolen); err != nil {
			return err
		}
		total.Add(int64(stolen))
		return nil
	})
	return time.Duration(total.Load()), err == nil
}

func (w *watcher) lastLeader() uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.leader
}

// runningLeader returns the last leader's address, unless an event has stopped it.
func (w *watcher) runningLeader() string {
	w.mu.Lock()
	address := w.leaderAddress
	w.mu.Unlock()
	if !slices.Contains(w.addresses(), address) {
		return ""
	}
	return address
}

// watchUntil has the replicas' pieces of work counted from now on.
func (w *watcher) watchUntil(end time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.until = end
}

func (w *watcher) finish() {
	w.look(w.ctx)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.record(func(result *report.Run) {
		result.Elections, result.Strains = w.elections, map[int]report.Strain{}
		result.Pieces, w.strains.pieces = w.strains.pieces, measure.Totals{}
		schedule := result.Schedule
		for second, strain := range w.strains.seconds {
			from := w.clock.Of(time.Unix(second, 0))
			if !schedule.Load.Meets(from, from+time.Second) {
				continue
			}
			result.Stolen += strain.Stolen
			// The watcher goes on looking, so the result must share no map with it.
			var copied report.Strain
			copied.Include(strain)
			result.StrainBySecond = append(result.StrainBySecond, copied)
			for step := schedule.StepOf(max(from, schedule.Load.From)); step <= schedule.StepOf(from+time.Second-1); step++ {
				worst := result.Strains[step]
				worst.Include(strain)
				result.Strains[step] = worst
			}
		}
	})
}
