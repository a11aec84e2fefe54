package workload

import (
	"math"
	"slices"
)

const (
	// writesPerHost a second are what a host's one processor carries. See journal/simulator/simulated-writes.md.
	writesPerHost = 50_000
	// mostHosts is more than a machine of 32 cores has room for.
	mostHosts = 32
)

// HostsOnOneMachine returns how many store hosts suit a run on one machine. That is more than the default for many
// writes, unless the file gives a number, or has an event that would then hit fewer stores.
func (w *Workload) HostsOnOneMachine() int {
	c := &w.Cluster
	if !c.MoreHosts || slices.ContainsFunc(w.Events, func(e Event) bool { return e.Target == TargetStoreHost }) {
		return c.StoreHosts
	}
	return max(c.StoreHosts, int(min(math.Ceil(w.WritesPerSecond()/writesPerHost), mostHosts, float64(c.Stores))))
}

// WritesPerSecond adds up the rates of all writes, whenever each runs.
func (w *Workload) WritesPerSecond() (total float64) {
	for _, l := range w.Load {
		if l.Kind == Write {
			total += l.PerSecond
		}
	}
	return total
}
