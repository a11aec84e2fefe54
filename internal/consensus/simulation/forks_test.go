package simulation

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"quarry.example/quarry/server/internal/consensus/core"
	"quarry.example/quarry/server/internal/consensus/disk/memdisk"
)

// TestSeedsWithForcedRecoveries loses writes, as an operator accepts, and holds every promise for
// the writes that follow, whoever returns and whatever crashes meanwhile.
func TestSeedsWithForcedRecoveries(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		s := newForkingStorm(t, seed)
		for range 1 + s.random.IntN(3) {
			s.strikeDisaster()
		}
		s.settle()
		t.Logf("%d writes answered in %d lineages", s.oracle.acks, len(s.oracle.told))
	})
}

// forkingStorm is a storm with disasters that only an operator can end.
type forkingStorm struct {
	*storm
	// away are the replicas that the operator believes gone.
	away []*replica
}

func newForkingStorm(t *testing.T, seed uint64) *forkingStorm {
	size := []int{3, 5, 3, 3, 5, 4}[seed%6]
	s := &forkingStorm{storm: &storm{world: newServingWorld(t, seed, size), voters: size}}
	// Disasters do the damage to disks. Floors rest on the clocks.
	s.faults = slices.DeleteFunc(slices.Clone(faults), func(f fault) bool {
		return f.name != "kill" && (s.chance(0.5) || slices.Contains([]string{"empty disk", "old disk", "rot", "clock jump"}, f.name))
	})
	if s.chance(0.5) {
		s.addLearner()
	}
	return s
}

func (w *world) addLearner() {
	leader, _ := w.leader()
	address := w.addReplica().address
	leader.command(func(c *core.Core) { c.AddMember(address, true, func(uint64, error) {}) })
	w.run(300 * ms)
}

// strikeDisaster has a bare majority save some writes, and then takes them from all of those that stay.
func (s *forkingStorm) strikeDisaster() {
	leader, _ := s.leader()
	holders := s.replicas[:s.voters:s.voters]
	holders = slices.DeleteFunc(slices.Clone(holders), func(r *replica) bool { return r == leader || !r.servesWith(leader) })
	holders = s.shuffled(holders)
	if len(holders) < s.voters/2 {
		return
	}
	holders = append(holders[:s.voters/2], leader)
	// The last holders go away. The others' disks will be empty or old, and are a minority.
	stay := holders[:len(holders)-(s.voters-1)/2]
	s.away = slices.Clone(holders[len(stay):])
	copies := map[*replica]*memdisk.Disk{}
	for _, r := range stay {
		if copies[r] = memdisk.New(); s.voters%2 == 1 && s.allServeWith(leader) && s.chance(0.5) {
			copies[r] = r.disk.Copy()
		}
	}
	for _, r := range s.replicas[:s.voters] {
		if !slices.Contains(holders, r) {
			s.isolate(r)
		}
	}
	s.writeWhatIsLost(holders)

	s.trace("DISASTER")
	s.reconnect()
	for _, r := range s.replicas[s.voters:] {
		if s.chance(0.3) {
			s.away = append(s.away, r)
		}
	}
	frozen := s.chance(0.3)
	for _, r := range s.away {
		if frozen {
			r.freeze()
		} else {
			r.losePower()
		}
	}
	for _, r := range stay {
		r.replaceDisk(copies[r])
		r.start()
	}
	s.after(s.upTo(8*time.Second), s.bringBack)
	s.rageWhileForcing()
}

func (s *forkingStorm) allServeWith(leader *replica) bool {
	return !slices.ContainsFunc(s.replicas[:s.voters], func(r *replica) bool { return !r.servesWith(leader) })
}

// servesWith is false for a replica that has thawed, and has yet to hear of a forced recovery.
func (r *replica) servesWith(leader *replica) bool {
	return r.serving() && r.process.lineage() == leader.process.lineage()
}

func (s *forkingStorm) writeWhatIsLost(holders []*replica) {
	defer s.load(4 * ms)()
	// The lost terms and member IDs may be those that come next.
	for range s.random.IntN(4) {
		leader, _ := s.leader()
		to := pick(s.world, holders).status().ID
		leader.command(func(c *core.Core) { c.TransferLeadership(to, func(error) {}) })
		s.run(100 * ms)
	}
	if s.chance(0.3) {
		s.addLearner()
	}
	s.run(s.upTo(time.Second))
}

func (s *forkingStorm) bringBack() {
	for _, r := range s.away {
		s.trace("RETURN of %s", r.address)
		r.thaw()
		r.start()
	}
	s.away = nil
}

func (s *forkingStorm) rageWhileForcing() {
	raging, stop := true, s.load(8*ms)
	present := func() *replica {
		return pick(s.world, slices.DeleteFunc(slices.Clone(s.replicas), func(r *replica) bool { return slices.Contains(s.away, r) }))
	}
	s.every(pick(s.world, []time.Duration{300 * ms, time.Second, 5 * time.Second}), func() bool {
		if f, r := pick(s.world, s.faults), present(); raging {
			s.trace("FAULT %s on %s", f.name, r.address)
			f.strike(s.storm, r)
		}
		return raging
	})
	s.every(100*ms, func() bool {
		if raging {
			present().start()
		}
		return raging
	})
	s.every(time.Second, func() bool {
		if r := present(); raging && s.force(r) && s.chance(0.4) {
			// Replicas change lineage a third of a second later, and have written a few times by then.
			victim := present()
			s.after(280*ms+s.upTo(100*ms), func() { victim.disk.FailAfter(s.random.IntN(12), memdisk.ErrPowerLoss) })
		}
		return raging
	})
	s.run(8 * time.Second)
	raging = false
	stop()
	s.bringBack()
	s.restoreService()
}

// force gives the command to a replica whose status asks for it.
func (s *forkingStorm) force(r *replica) (given bool) {
	if !strings.Contains(r.status().Reason, "force-recover") {
		return false
	}
	s.trace("FORCE %s", r.address)
	r.command(func(c *core.Core) { _ = c.ForceRecover() }) // It may have recovered during a pause.
	return true
}

// restoreService ends the faults, and does what the replicas advise until writes are answered.
func (s *forkingStorm) restoreService() {
	s.run(400 * ms) // Disks that were about to fail have been told.
	s.mend()
	defer s.load(8 * ms)()
	for range 8 {
		start(s.replicas...)
		wanted := s.oracle.acks + 20
		if s.runUntil(4*time.Second, func() bool { return s.oracle.acks >= wanted }) {
			return
		}
		for _, r := range s.replicas {
			if s.force(r) {
				s.run(time.Second)
				s.followAdvice(r)
				break
			}
		}
	}
	s.fail("no progress: forced recoveries did not bring service back")
}

// followAdvice empties the folder that a refused command names.
func (s *forkingStorm) followAdvice(forced *replica) {
	if forced.process == nil {
		return
	}
	if named := namedForEmptying.FindStringSubmatch(fmt.Sprint(forced.process.core.ForceRefusal())); named != nil {
		s.trace("EMPTY replica %s", named[1])
		s.at("replica-" + named[1]).replaceDisk(memdisk.New())
	}
}

var namedForEmptying = regexp.MustCompile(`(\d+) holds? .* move its data folder away`)

// settle requires every member to end up with one state, and a new one to be let in.
func (s *forkingStorm) settle() {
	s.run(3 * time.Second)
	leader, _ := s.leader()
	for _, r := range s.replicas {
		// Only an operator chooses between the writes of unrelated forks.
		if strings.Contains(r.status().Reason, "start it empty") && r.process.forkedApartFrom(leader.process) {
			r.restartEmpty()
		}
	}
	s.addLearner()
	leader, _ = s.leader()
	var members []*replica
	for _, m := range leader.status().Members {
		members = append(members, s.at(m.Address))
	}
	s.converge(members...)
}

// forkedApartFrom reports whether each has been through a fork that the other has not.
func (p *process) forkedApartFrom(other *process) bool {
	a, b := p.core.Greeting(0).Lineage, other.core.Greeting(0).Lineage
	both := min(len(a), len(b))
	return !slices.Equal(a[:both], b[:both])
}
