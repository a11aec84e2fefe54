package sim

import (
	"math"
	"os"
	"slices"
	"time"

	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/serving/cores"
)

const (
	// seatingPeriod is the time between two looks at the others' use, and seatingLooks how many make up its mean. That is
	// long enough for the leader to keep its cores through a takeover.
	seatingPeriod, seatingLooks = 250 * time.Millisecond, 40
	// fullShare is how much of their cores the others may fill. They need the rest for their peaks.
	fullShare = 0.75
)

// seating says which cores the processes beside the replicas may use.
type seating struct {
	all []int
	// used and ledWith are the means of the last looks.
	used, ledWith float64
	looks         int
}

// note takes the cores that all processes but the leader have used since the last look, the followers included, and those that it has.
func (s *seating) note(used, ledWith float64) {
	s.looks = min(s.looks+1, seatingLooks)
	s.used += (used - s.used) / float64(s.looks)
	s.ledWith += (ledWith - s.ledWith) / float64(s.looks)
}

// choose leaves out as many of the leader's cores as the others can spare, and at least its share of the machine,
// which it would take from them anyway. They keep half, since their use is not known at first.
func (s *seating) choose(leaders []int) []int {
	spare := len(s.all) - int(math.Ceil(s.used/fullShare))
	share := int(math.Ceil(float64(len(s.all)) * s.ledWith / max(s.used+s.ledWith, 1)))
	kept := leaders[:min(max(spare, share), len(s.all)/2, len(leaders))]
	return slices.DeleteFunc(slices.Clone(s.all), func(core int) bool { return slices.Contains(kept, core) })
}

// clearLeadersCores keeps every other process off the cores of whichever replica leads, until the load ends. The kernel would
// often queue the leader's threads behind theirs, though cores are idle. See journal/simulator/simulator-stalls.md.
func (r *run) clearLeadersCores() {
	cluster := r.crew.cluster
	if cluster == nil || len(cluster.Replicas) == 0 || cluster.Replicas[0].Cores() == nil {
		return
	}
	s, bound, fewest := seating{all: cores.Usable()}, map[int][]int{}, math.MaxInt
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
	for _, p := range slices.Concat(r.crew.feeds, r.crew.loads) {
		// Deliveries come in bursts, in which each thread that wakes would take a core from a store or a replica for milliseconds.
		if !p.shares.HasRouters() && p.shares.Abusers.Of == 0 {
			cores.AwaitTurns(r.keepers[p.name].Process.PID())
		}
	}
	meter := othersMeter{cluster: cluster, used: map[*localcluster.Process]time.Duration{}}
	load := r.result.Schedule.Load
	for ; r.clock.Now() < load.To && r.ctx.Err() == nil; r.sleepUntil(r.ctx, min(r.clock.Now()+seatingPeriod, load.To)) {
		leader := cluster.Replicas[min(int(r.watcher.lastLeader()), len(cluster.Replicas))-1]
		if used, ledWith := meter.coresBeside(leader); r.clock.Now() >= load.From+seatingPeriod {
			s.note(used, ledWith)
		}
		others := s.choose(leader.Cores())
		bind(others)
		fewest = min(fewest, len(s.all)-len(others))
	}
	if all := len(cluster.Replicas[0].Cores()); fewest < all {
		r.notef("the machine was so full that the leader had at times only %d of its %d cores to itself", fewest, all)
	}
}

// othersMeter has the CPU time of a cluster's processes at the last look. That of the coordinator is under nil.
type othersMeter struct {
	cluster *localcluster.Cluster
	used    map[*localcluster.Process]time.Duration
	looked  time.Time
}

// coresBeside returns how many all but one process have used since the last call, and how many that one has. The first returns next to none.
func (m *othersMeter) coresBeside(leader *localcluster.Process) (others, its float64) {
	var total, own time.Duration
	note := func(p *localcluster.Process, usage localcluster.Usage) {
		if p != leader {
			total += usage.CPU - m.used[p]
		} else {
			own = usage.CPU - m.used[p]
		}
		m.used[p] = usage.CPU
	}
	note(nil, localcluster.UsageOf(os.Getpid()))
	for _, p := range m.cluster.Processes() {
		note(p, p.Usage())
	}
	length := time.Since(m.looked)
	m.looked = time.Now()
	return total.Seconds() / length.Seconds(), own.Seconds() / length.Seconds()
}
