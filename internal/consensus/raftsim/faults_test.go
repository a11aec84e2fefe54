package raftsim

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/consensus/core"
	"quarry.example/quarry/server/internal/consensus/disk/memdisk"
)

var (
	firstFlag = flag.Uint64("first", 0, "the first seed of each TestSeeds")
	seedsFlag = flag.Uint64("seeds", 60, "how many seeds each TestSeeds runs")
	traceFlag = flag.Bool("trace", false, "log every fault, and what the replicas say")
)

// eachSeed runs a story that depends on chance with the seeds of the storms.
func eachSeed(t *testing.T, story func(t *testing.T, seed uint64)) {
	for seed := *firstFlag; seed < *firstFlag+*seedsFlag; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			story(t, seed)
		})
	}
}

func TestSeeds(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := runSeed(t, seed)
		t.Logf("%d writes and %d reads answered, %d terms led", w.oracle.acks, w.oracle.reads, len(w.oracle.leaders))
	})
}

// The disks are emptied and put back, but the machines keep their member files.
func TestSeedsWithMemberFiles(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		s := newStorm(t, seed)
		s.keepsMemberFiles = true
		s.rage()
	})
}

func TestASeedReplaysExactly(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		require.Equal(t, runSeed(t, seed).fingerprint, runSeed(t, seed).fingerprint)
	}
}

// storm is a spell of random faults. It keeps to the promise's condition: a
// majority of the disks stays intact.
type storm struct {
	*world
	voters  int
	raging  bool
	faults  []fault
	changes bool // whether the membership changes too
}

type fault struct {
	name   string
	strike func(*storm, *replica)
}

var faults = []fault{
	{"kill", func(_ *storm, r *replica) { r.kill() }},
	{"power loss", func(_ *storm, r *replica) { r.losePower() }},
	{"power loss everywhere", func(s *storm, _ *replica) {
		for _, r := range s.replicas {
			r.losePower()
		}
	}},
	{"power loss in mid-write", func(s *storm, r *replica) { r.disk.FailAfter(s.random.IntN(30), memdisk.ErrPowerLoss) }},
	{"failing disk", func(s *storm, r *replica) {
		r.disk.FailAfter(s.random.IntN(30), pick(s.world, []error{syscall.EIO, syscall.ENOSPC}))
	}},
	{"hung disk", func(s *storm, r *replica) { r.diskHangsUntil = s.now + s.upTo(2*time.Second) }},
	{"slow disk", func(s *storm, r *replica) { r.diskDelay = pick(s.world, []time.Duration{0, 0, 5 * ms, 50 * ms}) }},
	{"slow replica", func(s *storm, r *replica) {
		r.applyDelay, r.receiveDelay = pick(s.world, []time.Duration{0, ms, 40 * ms}), s.upTo(2*time.Second)
	}},
	{"pause", func(s *storm, r *replica) { r.pause(s.upTo(1500 * ms)) }},
	{"isolation", func(s *storm, r *replica) {
		s.isolate(r)
		s.after(s.upTo(2*time.Second), s.reconnect)
	}},
	{"one-way cuts", func(s *storm, r *replica) {
		for range 1 + s.random.IntN(3) {
			s.network.cut[[2]*replica{r, pick(s.world, s.replicas)}] = true
			s.network.cut[[2]*replica{pick(s.world, s.replicas), pick(s.world, s.replicas)}] = true
		}
		s.after(s.upTo(2*time.Second), s.reconnect)
	}},
	{"bad network", func(s *storm, _ *replica) {
		n := &s.network
		n.loss, n.repeats, n.stragglers = pick(s.world, []float64{0, 0, 0.02, 0.2}), 0.05, pick(s.world, []float64{0, 0.02, 0.3})
		n.lateness = pick(s.world, []time.Duration{5 * ms, 100 * ms, 2 * time.Second})
	}},
	{"full network", func(s *storm, r *replica) {
		all := s.chance(0.5)
		s.congest(s.upTo(time.Second), func(from, to *replica) bool { return all || from == r || to == r })
		s.after(s.upTo(3*time.Second), func() { s.network.queues = nil })
	}},
	{"clock jump", func(s *storm, r *replica) {
		r.clockOffset, r.tickStretch = s.upTo(2*time.Hour)-time.Hour, s.upTo(15*ms)-5*ms
	}},
	{"empty disk", func(s *storm, r *replica) {
		if s.mayDamage(r) {
			r.replaceDisk(memdisk.New())
		}
	}},
	{"old disk", func(s *storm, r *replica) {
		if len(r.copies) > 0 && s.mayDamage(r) {
			r.replaceDisk(pick(s.world, r.copies).Copy())
		}
	}},
	{"rot", (*storm).rot},
	{"vouching", (*storm).vouchTruly},
	{"handover", func(s *storm, r *replica) {
		to := uint64(s.random.IntN(len(s.replicas) + 1))
		r.command(func(c *core.Core) { c.TransferLeadership(to, func(error) {}) })
	}},
}

func (r *replica) command(f func(*core.Core)) {
	if p := r.process; p != nil {
		p.whenRunning(func() { p.do(func() { f(p.core.(thisRelease).Core) }) })
	}
}

func (s *storm) mayDamage(r *replica) bool {
	damaged := 1
	for _, other := range s.replicas {
		if other != r && other.damaged {
			damaged++
		}
	}
	return 2*damaged < s.voters
}

func (s *storm) rot(r *replica) {
	names, err := r.disk.List()
	s.must(err)
	names = slices.DeleteFunc(names, func(name string) bool { return strings.HasPrefix(name, "identity") })
	if len(names) > 0 && s.mayDamage(r) {
		r.replaceDisk(r.disk)
		r.disk.Rot(pick(s.world, names), s.random.IntN(1<<20))
	}
}

// changeMembership adds a voter, or removes one if there are more than at first.
func (s *storm) changeMembership(r *replica) {
	members := r.status().Members
	if !r.leads() || len(members) == 0 {
		return
	}
	if len(members) > s.voters {
		victim := pick(s.world, members)
		// A change that is still in the log might make this one remove too many.
		if !slices.ContainsFunc(members, func(m core.MemberStatus) bool { return m.Learner }) && r.status().Commit == r.status().Applied {
			s.removeIfSpare(r, victim.Member)
		}
		return
	}
	if len(s.replicas) < s.voters+3 {
		address := s.addReplica().address
		r.command(func(c *core.Core) { c.AddMember(address, false, func(uint64, error) {}) })
	}
}

// removeIfSpare never asks for more removals than there have been additions.
func (s *storm) removeIfSpare(leader *replica, victim core.Member) {
	left := 0
	for _, m := range leader.status().Members {
		if !s.at(m.Address).retired {
			left++
		}
	}
	if r := s.at(victim.Address); r.retired || left > s.voters {
		r.retired = true
		leader.command(func(c *core.Core) { c.RemoveMember(victim.ID, func(error) {}) })
	}
}

func (s *storm) strike() bool {
	if !s.raging {
		return false
	}
	r := pick(s.world, s.replicas)
	if leader := s.findLeader(); leader != nil && s.chance(0.4) {
		r = leader
	}
	f := pick(s.world, s.faults)
	s.trace("FAULT %s on %s", f.name, r.address)
	f.strike(s, r)
	return true
}

// tend restarts replicas and copies their disks, as an operator might.
func (s *storm) tend() bool {
	if r := pick(s.world, s.replicas); s.raging && r.process == nil {
		r.start()
	} else if s.raging && s.chance(0.1) {
		r.copies = append(r.copies, r.disk.Copy())
	}
	if leader := s.findLeader(); s.raging && s.changes && leader != nil && s.chance(0.1) {
		s.changeMembership(leader)
	}
	return s.raging
}

func runSeed(t *testing.T, seed uint64) *world { return newStorm(t, seed).rage() }

func newStorm(t *testing.T, seed uint64) *storm {
	size := []int{3, 5, 3, 5, 3, 3, 5, 1, 2, 4}[seed%10]
	s := &storm{world: newWorld(t, seed, size), voters: size, raging: true}
	s.changes, s.clientsWait = s.chance(0.3), seed%4 == 0
	// Each seed has its own mix, so that rare combinations come up.
	for len(s.faults) == 0 {
		s.faults = slices.DeleteFunc(slices.Clone(faults), func(fault) bool { return s.chance(0.5) })
	}
	return s
}

func (s *storm) rage() *world {
	for _, r := range s.replicas[1:] {
		r.damaged = true // a founding member starts out empty
	}
	if s.chance(0.9) {
		s.awaitServing(s.replicas...)
	}
	stop := s.load(8 * ms)
	s.every(pick(s.world, []time.Duration{50 * ms, 200 * ms, 600 * ms}), s.strike)
	s.every(pick(s.world, []time.Duration{10 * ms, 100 * ms}), s.tend)
	s.run(8 * time.Second)
	s.raging = false
	stop()
	s.converge(s.heal()...)
	return s.world
}

// mend ends the faults of the network and the machines.
func (s *storm) mend() {
	s.trace("HEAL")
	s.network = network{cut: map[[2]*replica]bool{}}
	for _, r := range s.replicas {
		r.diskDelay, r.diskHangsUntil, r.tickStretch = 0, 0, 0
		r.applyDelay, r.receiveDelay = 0, 0
		r.disk.FailAfter(0, nil)
	}
}

// heal mends a bare majority of recovered replicas if it can, or else all. It
// returns those that must now make progress.
func (s *storm) heal() []*replica {
	s.mend()
	recovered := slices.DeleteFunc(slices.Clone(s.replicas), func(r *replica) bool { return !r.serving() })
	if quorum := s.voters/2 + 1; !s.changes && len(recovered) >= quorum && s.chance(0.7) {
		recovered = s.shuffled(recovered)
		for _, r := range s.replicas {
			if !slices.Contains(recovered[:quorum], r) {
				r.losePower()
			}
		}
		return recovered[:quorum]
	}
	start(s.replicas...)
	s.vouchIfABlankMachineWaits()
	s.commit()
	s.run(6 * time.Second) // changes of membership are done, or given up
	leader, _ := s.leader()
	var members []*replica
	for _, m := range leader.status().Members {
		members = append(members, s.at(m.Address))
	}
	return members
}
