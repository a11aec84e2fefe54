package sim

import (
	"cmp"
	"os"
	"slices"

	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/transport/cores"
)

// busyMessages a second take about half a core of the worker that sends them.
const busyMessages = 15_000

// reserveCores gives each busy worker that keeps time a core that no other process uses, on a machine that can spare
// them. The kernel would often queue it behind another thread while cores are idle. See journal/bad-day.md.
func (r *run) reserveCores() error {
	const mostEighths = 3
	busy, all := r.busyWorkers(), cores.Usable(os.Getpid())
	if r.crew.cluster == nil || len(busy) == 0 || len(busy) > len(all)*mostEighths/8 {
		return nil
	}
	pids := []int{os.Getpid()}
	var ofReplicas [][]int
	for _, p := range r.crew.cluster.Processes() {
		if pids = append(pids, p.PID()); p.Role == localcluster.RoleMeta {
			ofReplicas = append(ofReplicas, cores.Usable(p.PID()))
		}
	}
	reserved := leastMissed(all, ofReplicas)[:len(busy)]
	for _, pid := range pids {
		cores.Bind(pid, slices.DeleteFunc(cores.Usable(pid), func(core int) bool { return slices.Contains(reserved, core) }))
	}
	return each(busy, func(p *process) error { return p.call(r.ctx, "Reserve", reserved[slices.Index(busy, p)], nil) })
}

// leastMissed orders cores: those that no replica has, and then one of each replica's in turn.
func leastMissed(all []int, ofReplicas [][]int) []int {
	turn := map[int]int{}
	for _, own := range ofReplicas {
		for i, core := range own {
			turn[core] = len(own) - i
		}
	}
	return slices.SortedStableFunc(slices.Values(all), func(a, b int) int { return cmp.Compare(turn[a], turn[b]) })
}

// busyWorkers leaves out the store hosts of a workload with events, which need several cores at no notice.
func (r *run) busyWorkers() (busy []*process) {
	w := r.Workload
	for _, h := range r.crew.hosts {
		if len(w.Events) == 0 && w.Heartbeats.Tick == 0 && float64(r.keys.OnHost(h.index)) >= busyMessages*float64(w.Heartbeats.Interval) {
			busy = append(busy, h)
		}
	}
	for _, l := range r.crew.loads {
		if among := l.shares.Paced.Of; among > 0 && l.shares.Eager.Of == 0 && pacedCallsAt(w, 0) >= busyMessages*float64(among) {
			busy = append(busy, l)
		}
	}
	return busy
}
