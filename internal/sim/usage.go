package sim

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/sim/report"
	"quarry.example/quarry/server/internal/sim/worker"
)

// longestProfile is the most of a load that is profiled.
const longestProfile = 5 * time.Minute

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
