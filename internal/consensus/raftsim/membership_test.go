package raftsim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/consensus/core"
	"quarry.example/quarry/server/internal/consensus/disk/memdisk"
)

// order repeats a command at the leader until it is carried out.
func (w *world) order(command func(*core.Core, func(error))) {
	for range 5 {
		var result outcome
		leader, _ := w.leader()
		leader.command(func(c *core.Core) { command(c, func(err error) { result = outcome{true, err} }) })
		if w.await("an answer", func() bool { return result.done }); result.err == nil {
			return
		}
		require.ErrorIs(w.t, result.err, core.ErrNotLeader)
		w.run(20 * ms)
	}
	w.fail("a command was never carried out")
}

// join adds a new replica to the cluster, and waits until it serves in its role.
func (w *world) join(learner bool) *replica {
	return w.admit(w.addReplica(), learner)
}

func (w *world) admit(added *replica, learner bool) *replica {
	w.order(func(c *core.Core, done func(error)) {
		c.AddMember(added.address, learner, func(_ uint64, err error) { done(err) })
	})
	w.await(added.address+" to join", func() bool {
		self, listed := added.process.core.Membership().Member(added.status().ID)
		return added.serving() && listed && self.Learner == learner
	})
	return added
}

// replace adds a voter, and then removes old.
func (w *world) replace(old *replica) (added *replica) {
	added = w.join(false)
	w.order(func(c *core.Core, done func(error)) { c.RemoveMember(old.status().ID, done) })
	w.await("word of the removal", func() bool { return old.status().Phase == core.Removed })
	return added
}

// A replica greets its peers once, and may hear of later members only afterwards.
func TestAnEmptyReplicaGreetedWithOutdatedMembersRecovers(t *testing.T) {
	t.Parallel()
	for name, learner := range map[string]bool{"learner": true, "voter": false} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 2, func(t *testing.T, w *world) {
				founders := slices.Clone(w.replicas)
				wiped := w.join(learner)
				joined := wiped.status().Applied
				for _, r := range founders {
					for r.status().SnapshotIndex < joined {
						w.commit()
					}
				}
				// With fresh snapshots, no other falls due while the founders are replaced.
				for _, r := range founders {
					r.takeSnapshot()
				}
				outdated := wiped.process.core.Membership()
				var voters []*replica
				for _, r := range founders {
					voters = append(voters, w.replace(r))
					r.kill()
				}
				w.run(50 * ms)
				for _, r := range voters {
					r.kill()
				}
				wiped.replaceDisk(memdisk.New())
				w.run(50 * ms)
				for _, r := range append(voters, wiped) {
					r.start()
				}
				for _, r := range voters {
					greeting := r.process.core.Greeting(wiped.id)
					greeting.Membership, greeting.Live, greeting.Heard = outdated, true, new(wiped.status().Incarnation)
					wiped.command(func(c *core.Core) { w.must(c.Handshake(greeting)) })
					r.process.greeted[greeting.To] = wiped.process
				}
				w.run(5 * ms)
				require.Equal(t, core.Recovering, wiped.status().Phase)
				require.Less(t, wiped.process.core.Membership().NextID, uint64(5), "it was greeted with a later voter")
				w.converge(append(voters, wiped)...)
			})
		})
	}
}

// A removal can commit with the help of the replica that it removes. If the others
// that held it then lose their disks, no remaining voter has the writes before it.
func TestARemovalAndALostDiskCannotEraseACommit(t *testing.T) {
	t.Parallel()
	for _, size := range []int{3, 5} {
		for _, empty := range []bool{true, false} {
			withAndWithoutMemberFiles(t, size, func(t *testing.T, w *world) {
				leader, followers := w.leader()
				leaving, behind := followers[0], followers[1:1+size/2]
				losing := append([]*replica{leader}, followers[1+size/2:]...)
				old := map[*replica]*memdisk.Disk{}
				for _, r := range losing {
					old[r] = r.disk.Copy()
					if empty {
						old[r] = memdisk.New()
					}
				}
				w.run(50 * ms)
				// They pass the removal's liveness check, but their answers are late, and they miss the writes made meanwhile.
				var answers []func()
				w.network.hold = func(m core.Message, deliver func()) bool {
					late := slices.ContainsFunc(behind, func(r *replica) bool { return r.status().ID == m.From })
					if late {
						answers = append(answers, deliver)
					}
					return late
				}
				leader.command(func(c *core.Core) { c.RemoveMember(leaving.status().ID, func(error) {}) })
				w.run(30 * ms)
				for _, r := range behind {
					w.network.cut[[2]*replica{leader, r}] = true
				}
				w.commit()
				w.network.hold = nil
				for _, deliver := range answers {
					deliver()
				}
				for _, r := range behind {
					w.isolate(r)
				}
				w.await("word of the removal", func() bool { return leaving.status().Phase == core.Removed })

				intact := leader.disk
				for _, r := range losing {
					r.replaceDisk(old[r])
					r.start()
				}
				w.reconnect()
				w.requireNoService()
				if blank := empty && !w.keepsMemberFiles; !blank || !leader.declines() {
					require.Contains(t, leader.status().Reason, "quarry recover")
				}

				leader.replaceDisk(intact)
				leader.damaged = false
				leader.start()
				w.vouchIfABlankMachineWaits()
				w.converge(append(losing, behind...)...)
			})
		}
	}
}

// An addition that is never committed leaves its ID free for another replica. If the first
// had been told that ID, two processes would share one vote.
func TestAnAdditionThatFailsGivesOutNoID(t *testing.T) {
	t.Parallel()
	scenario(t, 3, func(t *testing.T, w *world) {
		old, _ := w.leader()
		w.run(50 * ms)
		w.isolate(old)
		failed, added := w.addReplica(), w.addReplica()
		old.command(func(c *core.Core) { c.AddMember(failed.address, false, func(uint64, error) {}) })
		w.run(50 * ms)
		old.kill()
		old.start()
		w.run(time.Second)

		leader, _ := w.leader()
		leader.command(func(c *core.Core) { c.AddMember(added.address, false, func(uint64, error) {}) })
		w.awaitServing(added)
		w.reconnect()
		w.converge(old, leader, added)
		require.Equal(t, core.WaitingForInit, failed.status().Phase)
	})
}

func TestRepeatingAnAdditionDoesNotStarveThePromotion(t *testing.T) {
	t.Parallel()
	scenario(t, 3, func(_ *testing.T, w *world) {
		leader, _ := w.leader()
		added := w.addReplica()
		w.every(ms, func() bool {
			leader.command(func(c *core.Core) { c.AddMember(added.address, false, func(uint64, error) {}) })
			return true
		})
		w.await("the promotion", func() bool {
			members := leader.status().Members
			return len(members) == 4 && !members[3].Learner
		})
	})
}

func (w *world) addLearner() {
	leader, _ := w.leader()
	address := w.addReplica().address
	leader.command(func(c *core.Core) { c.AddMember(address, true, func(uint64, error) {}) })
	w.run(300 * ms)
}

func TestReplicasThatWereReplacedWhileDownAreToldByAMemberThatHasForgottenThem(t *testing.T) {
	t.Parallel()
	scenario(t, 3, func(_ *testing.T, w *world) {
		a, replaced := w.leader()
		members := []*replica{a}
		for _, r := range replaced {
			id := r.status().ID
			r.kill()
			members = append(members, w.join(false))
			w.order(func(c *core.Core, done func(error)) { c.RemoveMember(id, done) })
		}
		w.converge(members...)
		a.takeSnapshot()
		w.run(time.Second)
		a.kill()
		a.start()
		w.converge(members...)
		// Whoever still has their addresses is out of reach.
		for _, r := range replaced {
			for _, other := range members[1:] {
				w.network.cut[[2]*replica{other, r}] = true
			}
			r.start()
		}
		for _, r := range replaced {
			w.await("word of the removal", func() bool { return r.status().Phase == core.Removed })
		}
	})
}
