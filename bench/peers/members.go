package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"
)

// members are the cluster's processes, in the order of its endpoints, or none if it runs elsewhere.
type members []procfs.Proc

func findMembers(pids []int) (found members, err error) {
	for _, pid := range pids {
		p, err := procfs.NewProc(pid)
		if err != nil {
			return nil, err
		}
		found = append(found, p)
	}
	return found, nil
}

// watchCPU returns a function that gives the mean cores used since, by the busiest member and by
// the driver. A process that has ended has used none.
func (m members) watchCPU() func() (busiest, driver float64) {
	sample := func() (seconds []float64) {
		for _, p := range m {
			seconds = append(seconds, cpuSeconds(p.PID))
		}
		return append(seconds, cpuSeconds(os.Getpid()))
	}
	before, start := sample(), time.Now()
	return func() (busiest, driver float64) {
		cores := sample()
		for i := range cores {
			cores[i] = (cores[i] - before[i]) / time.Since(start).Seconds()
		}
		return slices.Max(append([]float64{0}, cores[:len(m)]...)), cores[len(m)]
	}
}

func cpuSeconds(pid int) float64 {
	p, err := procfs.NewProc(pid)
	if err != nil {
		return 0
	}
	stat, _ := p.Stat() // The zero value stands for a process that has just ended.
	return stat.CPUTime()
}

// memory gives each member's peak resident memory so far, and how much is mapped files now.
func (b *bench) memory(context.Context) (string, error) {
	var each []string
	for _, p := range b.members {
		status, err := p.NewStatus()
		if err != nil {
			return "", err
		}
		each = append(each, fmt.Sprintf("%d (%d)", status.VmHWM>>20, status.RssFile>>20))
	}
	return "peak MiB (mapped) " + strings.Join(each, " "), nil
}
