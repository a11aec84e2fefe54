package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/consensus/core"
	"quarry.example/quarry/server/internal/consensus/disk/memdisk"
)

// loseWrites has some saved on two voters of three, of which one then dies and one is emptied. It forces the empty one.
func (w *world) loseWrites() (absent, emptied, survivor *replica) {
	absent, others := w.leader()
	emptied, survivor = others[0], others[1]
	w.run(50 * ms)
	w.isolate(survivor)
	w.commit()
	w.run(50 * ms)
	absent.losePower()
	emptied.restartEmpty()
	w.reconnect()
	w.run(2 * time.Second)
	w.forceRecover(emptied)
	return absent, emptied, survivor
}

func (w *world) forceRecover(r *replica) {
	r.command(func(c *core.Core) { w.must(c.ForceRecover()) })
}

func TestAForcedEmptyReplicaGoesOnFromTheSurvivorsLog(t *testing.T) {
	scenario(t, 3, func(t *testing.T, w *world) {
		kept := w.oracle.toldIn(0).versions
		_, emptied, survivor := w.loseWrites()
		w.awaitServing(emptied, survivor)
		require.NotZero(t, emptied.process.app.machine.Map.Stats().Regions)
		emptied.process.app.checkMap(kept)
	})
}

func TestARestartAfterAForcedRecoveryNeedsNoOtherThoughTheAbsentWasNeverRefilled(t *testing.T) {
	scenario(t, 3, func(_ *testing.T, w *world) {
		absent, emptied, survivor := w.loseWrites()
		w.converge(emptied, survivor)
		emptied.losePower()
		survivor.losePower()
		absent.start()
		emptied.start()
		w.requireNoService()
		survivor.start()
		w.converge(w.replicas...)
	})
}

func TestAHistoryThatWasGivenUpNeverServesAgain(t *testing.T) {
	scenario(t, 3, func(t *testing.T, w *world) {
		copies := map[*replica]*memdisk.Disk{}
		for _, r := range w.replicas {
			copies[r] = r.disk.Copy()
		}
		absent, emptied, survivor := w.loseWrites()
		w.converge(emptied, survivor)
		emptied.replaceDisk(copies[emptied])
		emptied.start()
		w.run(maxLatency)
		absent.start()
		w.requireNoService()

		w.forceRecover(emptied)
		w.converge(emptied, survivor)
		require.Len(t, survivor.process.core.Greeting(0).Lineage, 2)
		w.converge(w.replicas...)
	})
}

func TestAReplicaThatWasRemovedAfterAForcedRecoveryLearnsOfIt(t *testing.T) {
	scenario(t, 3, func(_ *testing.T, w *world) {
		absent, emptied, survivor := w.loseWrites()
		w.converge(emptied, survivor)
		leader, _ := w.leader()
		id := uint64(slices.Index(w.replicas, absent) + 1)
		leader.command(func(c *core.Core) { c.RemoveMember(id, func(err error) { w.must(err) }) })
		w.run(time.Second)
		absent.start()
		w.await("the removed replica to know", func() bool { return absent.status().Phase == core.Removed })
	})
}

func TestASurvivorThatAForcedRecoveryLeftBehindCanBeForced(t *testing.T) {
	scenario(t, 3, func(t *testing.T, w *world) {
		survivor, emptied := w.leader()
		w.network.hold = func(m core.Message, _ func()) bool {
			return m.To == survivor.status().ID && m.RecoveryRequest != nil && m.RecoveryRequest.Offer != nil
		}
		for _, r := range emptied {
			r.restartEmpty()
		}
		w.run(3 * time.Second)
		w.forceRecover(emptied[0])
		w.run(500 * ms)
		for _, r := range emptied {
			require.NotZero(t, r.process.lineage())
			r.kill()
		}
		start(emptied...)
		w.network.hold = nil
		w.requireNoService()
		require.Contains(t, survivor.status().Reason, "force-recover")
		w.forceRecover(survivor)
		w.converge(w.replicas...)
	})
}

// forgetAGrowth adds two voters to three while c is down, and empties b. The other three are frozen.
func (w *world) forgetAGrowth() (b, c *replica, absent []*replica) {
	a, others := w.leader()
	b, c = others[0], others[1]
	w.run(50 * ms)
	c.losePower()
	absent = []*replica{a}
	for range 2 {
		added := w.addReplica()
		leader, _ := w.leader()
		leader.command(func(c *core.Core) { c.AddMember(added.address, false, func(_ uint64, err error) { w.must(err) }) })
		w.run(2 * time.Second)
		absent = append(absent, added)
	}
	for _, r := range absent {
		r.freeze()
	}
	b.replaceDisk(memdisk.New())
	w.run(10 * ms)
	start(b, c)
	w.run(2 * time.Second)
	return b, c, absent
}

// loseAGrowth has b and c forced as two of three, while the rest, who are three of five, are frozen.
func (w *world) loseAGrowth() (forced, absent []*replica) {
	b, c, absent := w.forgetAGrowth()
	w.forceRecover(b)
	w.awaitServing(b, c)
	// Nothing is asked of the frozen, who cannot be told from a cluster that serves until they hear from b or c.
	for wanted := w.oracle.acks + 20; w.oracle.acks < wanted; w.run(10 * ms) {
		leader, _ := w.leader()
		w.write(leader)
	}
	return []*replica{b, c}, absent
}

func TestAMajorityOfALostMembershipStopsServing(t *testing.T) {
	scenario(t, 3, func(t *testing.T, w *world) {
		forced, absent := w.loseAGrowth()
		for _, r := range absent {
			r.thaw()
		}
		w.run(2 * time.Second)
		w.converge(append(forced, absent[0])...)
		for _, r := range absent[1:] {
			w.isolate(r)
			r.kill()
			r.start()
			require.Contains(t, r.status().Reason, "given up its history")
		}
	})
}

func TestAMajorityOfALostMembershipStopsThoughItCannotCallTheForced(t *testing.T) {
	scenario(t, 3, func(t *testing.T, w *world) {
		forced, absent := w.loseAGrowth()
		for _, r := range absent {
			for _, other := range forced {
				w.network.cut[[2]*replica{r, other}] = true
			}
			r.thaw()
		}
		w.run(2 * time.Second)
		w.converge(forced...)
		for _, r := range absent {
			require.False(t, r.serving())
		}
	})
}

func TestForcingIsRefusedIfAnyoneKnowsThatTheAbsentAreAMajority(t *testing.T) {
	for name, knower := range map[string]int{"the one that is forced": 0, "the other": 1} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 3, func(t *testing.T, w *world) {
				b, c, absent := w.forgetAGrowth()
				// Their greeting arrives just before the command, and what it says goes no further.
				w.network.hold = func(m core.Message, _ func()) bool {
					return m.RecoveryResponse != nil && m.RecoveryResponse.History == nil
				}
				greeted := []*replica{b, c}[knower]
				greeting := absent[0].process.core.Greeting(greeted.status().ID)
				greeted.command(func(c *core.Core) { w.must(c.Handshake(greeting)) })
				w.forceRecover(b)
				w.run(time.Second)
				require.ErrorContains(t, b.process.core.ForceRefusal(), "quarry recover")

				w.network.hold = nil
				for _, r := range absent {
					r.thaw()
				}
				w.converge(w.replicas...)
				require.Zero(t, b.process.lineage())
			})
		})
	}
}

// Otherwise they would ask to be forced, and then serve beside a cluster that never calls them.
func TestReplicasThatWereReplacedWhileDownAreToldByAMemberThatHasForgottenThem(t *testing.T) {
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

func TestLaterWritesAreNotSetAsideForTheHistoryThatWasGivenUp(t *testing.T) {
	scenario(t, 3, func(t *testing.T, w *world) {
		forced, absent := w.loseAGrowth()
		lineage := forced[0].process.lineage()
		for _, r := range forced {
			r.kill()
		}
		// What was on its way to the absent is lost, so they go on as if nothing had happened.
		for _, r := range absent {
			r.process.onThaw = nil
			r.thaw()
			r.process.tick()
		}
		w.awaitServing(absent...)
		w.leader()
		forced[0].applyDelay = time.Second
		forced[0].start()
		w.run(3 * time.Second)
		require.Equal(t, lineage, forced[0].process.lineage())
	})
}

func TestForcingWhatCanBeProvedForksNothing(t *testing.T) {
	scenario(t, 3, func(t *testing.T, w *world) {
		_, followers := w.leader()
		followers[0].kill()
		followers[0].start()
		w.forceRecover(followers[0])
		w.converge(w.replicas...)
		require.Zero(t, followers[0].process.lineage())
	})
}
