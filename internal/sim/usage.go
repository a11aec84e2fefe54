package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/sim/keeper"
	"quarry.example/quarry/server/internal/sim/report"
	"quarry.example/quarry/server/internal/sim/worker"
)

// longestProfile is the most of a load that is profiled.
const longestProfile = 5 * time.Minute

// measureProcesses notes what each process uses during the load.
func (r *run) measureProcesses() error {
	used := r.meterProcesses()
	r.sleepUntil(r.ctx, r.result.Schedule.Load.To)
	processes := used()
	r.record(func(result *report.Run) { result.Processes = processes })
	return nil
}

// meterProcesses returns a function that says what each process has used since.
func (r *run) meterProcesses() func() []report.Process {
	before, began := r.crew.usages(), time.Now()
	return func() (processes []report.Process) {
		after, length := r.crew.usages(), time.Since(began)
		for i, p := range append(slices.Clone(r.crew.all), &process{role: localcluster.RoleLoad, name: "coordinator"}) {
			used := usedBetween(&before[i], &after[i], length)
			used.Role, used.Name = p.role, p.name
			if r.Listen == "" && i < len(r.crew.all) {
				used.Machine = nil // It is the coordinator's.
			}
			processes = append(processes, used)
		}
		return processes
	}
}

func usedBetween(before, after *keeper.Usage, length time.Duration) report.Process {
	rate := func(from, to float64) float64 { return math.Round(max(to-from, 0)*100/length.Seconds()) / 100 }
	share := func(from, to time.Duration) float64 { return rate(from.Seconds(), to.Seconds()) }
	a, b := &before.Cores, &after.Cores
	return report.Process{
		CPUCores: share(before.CPU, after.CPU), SystemCores: share(before.System, after.System), QueuedCores: share(before.Queued, after.Queued),
		PeakRSSBytes: after.PeakRSSBytes,
		Machine: &report.Machine{
			UserCores: rate(a.User+a.Nice, b.User+b.Nice), SystemCores: rate(a.System, b.System), InterruptCores: rate(a.IRQ+a.SoftIRQ, b.IRQ+b.SoftIRQ),
			DiskWaitCores: rate(a.Iowait, b.Iowait), StolenCores: rate(a.Steal, b.Steal), IdleCores: rate(a.Idle, b.Idle),
			DiskBusy: share(before.DiskBusy, after.DiskBusy), SegmentsPerS: rate(before.Segments, after.Segments),
		},
	}
}

// timePhase runs a phase of setting up, which calls finished as each of its members is done.
func (r *run) timePhase(name string, phase func(finished func(member string)) error) error {
	used, began, took := r.meterProcesses(), time.Now(), map[string]time.Duration{}
	err := phase(func(member string) {
		r.record(func(*report.Run) { took[member] = cmp.Or(took[member], time.Since(began)) })
	})
	processes := used()
	r.record(func(result *report.Run) { result.Setup = append(result.Setup, report.NewPhase(name, took, processes)) })
	return err
}

// timeHosts is a phase in which every store host is called.
func (r *run) timeHosts(name, method string) error {
	return r.timePhase(name, func(finished func(string)) error {
		return each(r.crew.hosts, func(h *process) error {
			defer finished(h.name)
			return h.call(r.ctx, method, none, nil)
		})
	})
}

// probeNetwork times handshakes from one store host's machine after another to the leader's, until the load ends.
func (r *run) probeNetwork() error {
	const period = 50 * time.Millisecond
	for turn := 0; r.sleepUntil(r.ctx, r.clock.Now()+period) && r.clock.Now() < r.result.Schedule.Load.To; turn++ {
		var trip time.Duration
		host, leader := r.crew.hosts[turn%len(r.crew.hosts)], r.watcher.runningLeader()
		ctx, cancel := context.WithTimeout(r.ctx, lateAfter)
		if leader != "" && !host.lost.Load() && host.tell(ctx, "TimeHandshake", leader, &trip) == nil && trip > 0 {
			r.record(func(result *report.Run) { result.Network.Add(trip, 1) })
		}
		cancel()
	}
	return nil
}

// takeProfiles profiles the coordinator, every server and the first few workers of each role. A process that is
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
	var taking errgroup.Group
	taking.Go(func() error {
		profile, err := worker.TakeProfile(length)
		if err != nil {
			r.notef("no profile of the coordinator: %v", err)
			return nil
		}
		return os.WriteFile(filepath.Join(r.ProfileDir, "coordinator.pprof"), profile, 0o600)
	})
	err := each(r.crew.all, func(p *process) error {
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
	return errors.Join(err, taking.Wait())
}
