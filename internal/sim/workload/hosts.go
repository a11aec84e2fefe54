package workload

import (
	"math"
	"slices"
)

const (
	// These are about what a store host spends, in seconds, on a heartbeat, on a message of them and on a write.
	heartbeatCost, messageCost, writeCost = 2.5e-6, 35e-6, 8e-6
	// messagePeriod is about how often a store without a tick sends a message.
	messagePeriod Millis = 6
	// hostCores is what one processor carries with its work under 2 ms late. See journal/simulator-cost.md.
	hostCores = 0.38
	// mostHosts is more than a machine of 32 cores has room for.
	mostHosts = 32
)

// HostsOnOneMachine returns how many store hosts suit a run on one machine. That is more than the default for a heavy
// load, unless the file gives a number, or has an event that would then hit fewer stores.
func (w *Workload) HostsOnOneMachine() int {
	c := &w.Cluster
	if !c.MoreHosts || slices.ContainsFunc(w.Events, func(e Event) bool { return e.Target == TargetStoreHost }) {
		return c.StoreHosts
	}
	heartbeats := float64(c.Regions) / float64(w.Heartbeats.Interval)
	messages := min(heartbeats, float64(c.Stores)/max(w.Heartbeats.Tick, messagePeriod).Duration().Seconds())
	cores := heartbeats*heartbeatCost + messages*messageCost
	for _, l := range w.Load {
		if l.Kind == Write {
			cores += l.PerSecond * writeCost
		}
	}
	return max(c.StoreHosts, int(min(math.Ceil(cores/hostCores), mostHosts, float64(c.Stores))))
}
