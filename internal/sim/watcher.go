package sim

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/localcluster"
	"quarry.example/quarry/internal/sim/measure"
	"quarry.example/quarry/internal/sim/report"
	"quarry.example/quarry/internal/survey"
)

const (
	statusPeriod   = time.Second
	progressPeriod = 5 * time.Second
	// progressLag is how long it takes for a step's measurements to be in.
	progressLag = 3 * roundPeriod
	// longestProfile is the most of a load that is profiled.
	longestProfile = 5 * time.Minute
)

// watcher asks the replicas how they are: who leads, and how slow their disks have been.
type watcher struct {
	*run

	mu           sync.Mutex
	members      []string
	leader, term uint64
	elections    uint64
	// syncs holds the slowest sync of any replica, by Unix second.
	syncs map[int64]time.Duration
}

func newWatcher(r *run) *watcher { return &watcher{run: r, syncs: map[int64]time.Duration{}} }

func (w *watcher) start() error {
	replicas, err := w.waitUntil(survey.Replicas.Healthy)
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
	asking.Wait()
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, status := range statuses {
		if status.GetLeader() != 0 && status.GetTerm() > w.term {
			w.leader, w.term = status.GetLeader(), status.GetTerm()
			w.elections++
		}
		for _, sync := range status.GetSlowestSyncs() {
			w.syncs[sync.GetUnixSeconds()] = max(w.syncs[sync.GetUnixSeconds()], time.Duration(sync.GetMicros())*time.Microsecond)
		}
	}
	return slices.ContainsFunc(statuses, func(s *quarryv1.StatusResponse) bool { return s.GetId() == w.leader && s.GetLeader() == w.leader })
}

func (w *watcher) lastLeader() uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.leader
}

func (w *watcher) finish() {
	w.look(w.ctx)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.record(func(result *report.Run) {
		result.Elections, result.SlowestSyncs = w.elections, map[int]time.Duration{}
		schedule := result.Schedule
		for second, slowest := range w.syncs {
			from := w.clock.Of(time.Unix(second, 0))
			if !schedule.Load.Meets(from, from+time.Second) {
				continue
			}
			for step := schedule.StepOf(max(from, schedule.Load.From)); step <= schedule.StepOf(from+time.Second-1); step++ {
				result.SlowestSyncs[step] = max(result.SlowestSyncs[step], slowest)
			}
		}
	})
}

// showProgress describes the load now and then, until it ends.
func (r *run) showProgress(period time.Duration) {
	schedule := r.result.Schedule
	steps := max(int(period/schedule.Step), 1)
	span := time.Duration(steps) * schedule.Step
	var deliveries uint64
	for first, end := 0, schedule.Load.From+span; end+progressLag < schedule.Load.To && r.sleepUntil(r.ctx, end+progressLag); first, end = first+steps, end+span {
		line := []string{fmt.Sprintf("%4.0f s", (end - schedule.Load.From).Seconds())}
		r.checker.locked(func() {
			sheet := r.checker.sheet
			for i, metric := range []measure.Metric{measure.Heartbeat, measure.Lookup, measure.Size} {
				if waits := sheet.Series(metric).Sum(first, first+steps).All(); waits.Count() > 0 {
					line = append(line, fmt.Sprintf("%s %s/s, p99 %s ms", report.Figure(float64(waits.Count())/span.Seconds()),
						[]string{"heartbeats", "lookups", "sizes"}[i], report.Figure(report.Millis(waits.Quantile(0.99)))))
				}
			}
			if total := sheet.Counts[measure.Deliveries]; total > 0 {
				line, deliveries = append(line, report.Figure(float64(total-deliveries)/span.Seconds())+" deliveries/s"), total
			}
			if schedule.Load.To == measure.Never {
				r.checker.forgetBefore(first + steps)
			}
		})
		r.Progress(strings.Join(line, "  |  "))
	}
}

// measureProcesses notes the CPU time that each process uses during the load.
func (r *run) measureProcesses() error {
	before, began, self := r.crew.usages(), time.Now(), localcluster.UsageOf(os.Getpid())
	r.sleepUntil(r.ctx, r.result.Schedule.Load.To)
	after, length, selfAfter := r.crew.usages(), time.Since(began), localcluster.UsageOf(os.Getpid())
	r.record(func(result *report.Run) {
		add := func(role, name string, before, after localcluster.Usage) {
			cores := float64(max(after.CPU-before.CPU, 0)*100/length) / 100
			result.Processes = append(result.Processes, report.Process{Role: role, Name: name, CPUCores: cores, PeakRSSBytes: after.PeakRSSBytes})
		}
		for i, p := range r.crew.all {
			add(p.role, p.name, before[i], after[i])
		}
		add(localcluster.RoleLoad, "coordinator", self, selfAfter)
	})
	return nil
}

// takeProfiles profiles every server and the first few workers of each role. A process that is
// killed meanwhile leaves none.
func (r *run) takeProfiles() error {
	if r.ProfileDir == "" {
		return nil
	}
	if err := os.MkdirAll(r.ProfileDir, 0o750); err != nil {
		return err
	}
	const mostOfARole = 9
	length := min(r.Workload.Duration.Duration(), longestProfile)
	ctx, cancel := context.WithTimeout(r.ctx, length+lateAfter)
	defer cancel()
	return each(r.crew.all, func(p *process) error {
		if p.index >= mostOfARole {
			return nil
		}
		call, profile := p.tell, new([]byte)
		if p.worker.Load() != nil {
			call = p.call
		}
		if err := call(ctx, "Profile", length, profile); err != nil {
			r.notef("no profile of %v", err)
			return nil
		}
		return os.WriteFile(filepath.Join(r.ProfileDir, fmt.Sprintf("%s-%d.pprof", p.role, p.index+1)), *profile, 0o600)
	})
}
