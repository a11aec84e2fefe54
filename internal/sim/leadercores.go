package sim

import (
	"os"
	"slices"
	"time"

	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/transport/cores"
)

// The other processes get the leader's cores too once they fill the first share of the rest, and until they fit in the second.
const fullShare, roomyShare = 0.9, 0.8

// seating says which cores the processes beside the replicas may use.
type seating struct {
	all []int
	// shared says that the others need the leader's cores too.
	shared bool
}

// choose is given the leader's cores, and how many every other process has used together, the followers included.
func (s *seating) choose(leaders []int, used float64) []int {
	rest := slices.DeleteFunc(slices.Clone(s.all), func(core int) bool { return slices.Contains(leaders, core) })
	share := fullShare
	if s.shared {
		share = roomyShare
	}
	if s.shared = used >= share*float64(len(rest)); s.shared {
		return s.all
	}
	return rest
}

// clearLeadersCores keeps every other process off the cores of whichever replica leads, until the load ends. The kernel would
// often queue the leader's threads behind theirs, though cores are idle. See journal/simulator-stalls.md.
func (r *run) clearLeadersCores() {
	cluster := r.crew.cluster
	if cluster == nil || len(cluster.Replicas) == 0 || cluster.Replicas[0].Cores() == nil {
		return
	}
	s, bound, sharedFor := seating{all: cores.Usable()}, map[int][]int{}, time.Duration(0)
	bind := func(to []int) {
		pids := []int{os.Getpid()}
		for _, p := range cluster.Processes() {
			if p.Role != localcluster.RoleMeta {
				pids = append(pids, p.PID())
			}
		}
		for _, pid := range pids {
			if pid != 0 && !slices.Equal(bound[pid], to) {
				cores.Bind(pid, to)
				bound[pid] = to
			}
		}
	}
	defer bind(s.all)
	meter := othersMeter{cluster: cluster, used: map[*localcluster.Process]time.Duration{}}
	for end := r.result.Schedule.Load.To; r.clock.Now() < end && r.ctx.Err() == nil; r.sleepUntil(r.ctx, min(r.clock.Now()+statusPeriod, end)) {
		leader := cluster.Replicas[min(int(r.watcher.lastLeader()), len(cluster.Replicas))-1]
		if bind(s.choose(leader.Cores(), meter.coresBeside(leader))); s.shared {
			sharedFor += statusPeriod
		}
	}
	if sharedFor > 0 {
		r.notef("the machine was so full that the leader shared its cores for %v", sharedFor)
	}
}

// othersMeter has the CPU time of a cluster's processes at the last look. That of the coordinator is under nil.
type othersMeter struct {
	cluster *localcluster.Cluster
	used    map[*localcluster.Process]time.Duration
	looked  time.Time
}

// coresBeside returns how many all but one process have used since the last call. The first returns next to none.
func (m *othersMeter) coresBeside(leader *localcluster.Process) float64 {
	var total time.Duration
	note := func(p *localcluster.Process, usage localcluster.Usage) {
		if p != leader {
			total += usage.CPU - m.used[p]
		}
		m.used[p] = usage.CPU
	}
	note(nil, localcluster.UsageOf(os.Getpid()))
	for _, p := range m.cluster.Processes() {
		note(p, p.Usage())
	}
	length := time.Since(m.looked)
	m.looked = time.Now()
	return total.Seconds() / length.Seconds()
}
