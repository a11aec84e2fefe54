package raftsim

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"

	"quarry.example/quarry/server/internal/consensus/core"
	"quarry.example/quarry/server/internal/consensus/disk/memdisk"
	"quarry.example/quarry/server/internal/consensus/wal"
)

// scenario runs a story on serving clusters of a size, with several seeds.
func scenario(t *testing.T, size int, story func(t *testing.T, w *world)) {
	for seed := range uint64(5) {
		t.Run(fmt.Sprintf("%d replicas, seed %d", size, seed), func(t *testing.T) {
			t.Parallel()
			story(t, newServingWorld(t, seed, size))
		})
	}
}

// requireNoService puts load on the cluster, and requires that none is answered.
func (w *world) requireNoService() {
	w.t.Helper()
	acks, reads := w.oracle.acks, w.oracle.reads
	defer w.load(10 * ms)()
	w.run(5 * time.Second)
	if w.oracle.acks != acks || w.oracle.reads != reads {
		w.fail("%d writes and %d reads were answered", w.oracle.acks-acks, w.oracle.reads-reads)
	}
}

// pauseAfter returns the longest simulated time without an acknowledgement.
func (w *world) pauseAfter(fault func()) time.Duration {
	defer w.load(2 * ms)()
	w.run(100 * ms)
	w.oracle.longestPause = 0
	fault()
	w.run(2 * time.Second)
	return max(w.oracle.longestPause, w.now-w.oracle.lastAck)
}

func TestALaggingFollowerNeverServesTheOldEpoch(t *testing.T) {
	t.Parallel()
	scenario(t, 3, func(_ *testing.T, w *world) {
		leader, followers := w.leader()
		w.isolate(followers[0])
		w.commit()
		leader.kill()
		w.reconnect()
		w.read(followers[0])
		w.converge(followers...)
	})
}

func TestARestoredDiskCatchesUpTwiceUnderOneLeader(t *testing.T) {
	t.Parallel()
	scenario(t, 3, func(t *testing.T, w *world) {
		leader, followers := w.leader()
		old := followers[0].disk.Copy()
		for range 2 {
			w.commit()
			followers[0].replaceDisk(old.Copy())
			followers[0].start()
			w.converge(w.replicas...)
			require.True(t, leader.leads())
		}
	})
}

func TestAnOldOrEmptyVoterCannotEraseACommit(t *testing.T) {
	t.Parallel()
	for _, empty := range []bool{true, false} {
		scenario(t, 3, func(t *testing.T, w *world) {
			b, followers := w.leader()
			a, c := followers[0], followers[1]
			old := a.disk.Copy()
			if empty {
				old, w.keepsMemberFiles = memdisk.New(), true
			}
			w.isolate(c)
			w.commit()
			w.run(50 * ms)
			b.pause(8 * time.Second)
			w.reconnect()
			a.replaceDisk(old)
			a.start()
			w.requireNoService()
			require.Contains(t, a.status().Reason, "start them")
			w.converge(w.replicas...)
		})
	}
}

// A replica that has been fenced, but has fetched nothing yet, must not elect
// a log that lacks what it once acknowledged.
func TestAVoterThatIsCatchingUpKeepsToItsFloor(t *testing.T) {
	t.Parallel()
	scenario(t, 3, func(_ *testing.T, w *world) {
		b, followers := w.leader()
		a, c := followers[0], followers[1]
		old := a.disk.Copy()
		w.isolate(c)
		w.commit()
		w.run(50 * ms)
		w.network.hold = func(m core.Message, _ func()) bool { return m.Raft != nil }
		w.reconnect()
		a.replaceDisk(old)
		a.start()
		w.await("admission", func() bool { return a.status().Phase == core.CatchingUp })
		b.kill()
		w.network.hold = nil
		w.requireNoService()
		b.start()
		w.converge(w.replicas...)
	})
}

// With five replicas, one can recover without hearing from the leader, which
// still counts what its earlier incarnation acknowledged.
func TestAnEarlierLifesAcknowledgementStopsCounting(t *testing.T) {
	t.Parallel()
	scenario(t, 5, func(t *testing.T, w *world) {
		leader, f := w.leader()
		w.run(50 * ms)
		for _, r := range f[1:] {
			w.network.cut[[2]*replica{leader, r}] = true
		}
		acks := w.oracle.acks
		w.write(leader)
		w.run(10 * ms)
		w.isolate(leader)
		f[0].restartEmpty()
		w.await("admission", func() bool { return f[0].status().Phase == core.CatchingUp })
		w.isolate(f[1])
		delete(w.network.cut, [2]*replica{leader, f[1]})
		delete(w.network.cut, [2]*replica{f[1], leader})
		w.run(time.Second)
		require.Equal(t, acks, w.oracle.acks)
		w.reconnect()
		w.converge(w.replicas...)
	})
}

func TestAThawedLeaderAnswersFreshOrNotAtAll(t *testing.T) {
	t.Parallel()
	scenario(t, 3, func(t *testing.T, w *world) {
		leader, _ := w.leader()
		var late []func()
		w.network.hold = func(m core.Message, deliver func()) bool {
			held := m.Raft.GetType() == pb.MsgHeartbeatResp
			if held {
				late = append(late, deliver)
			}
			return held
		}
		w.read(leader)
		w.run(5 * ms)
		require.NotEmpty(t, late)
		w.network.hold = nil
		w.isolate(leader)
		leader.pause(2 * time.Second)
		w.commit()
		w.await("the thaw", leader.leads)
		result := w.read(leader)
		w.reconnect()
		for _, deliver := range late {
			deliver()
		}
		w.isolate(leader)
		w.await("an answer", func() bool { return result.done })
		require.ErrorIs(t, result.err, core.ErrUnavailable)
	})
}

func TestNothingIsAcknowledgedBeforeAMajorityHasSynced(t *testing.T) {
	t.Parallel()
	scenario(t, 3, func(t *testing.T, w *world) {
		leader, followers := w.leader()
		w.run(50 * ms)
		for _, r := range followers {
			r.diskHangsUntil = w.now + time.Second
		}
		acks := w.oracle.acks
		w.write(leader)
		w.run(900 * ms)
		require.Equal(t, acks, w.oracle.acks)
		w.await("the acknowledgement", func() bool { return w.oracle.acks > acks })
		for _, r := range w.replicas {
			r.losePower()
			r.start()
		}
		w.converge(w.replicas...)
	})
}

func TestALeaderStaysWhenEveryDiskStalls(t *testing.T) {
	t.Parallel()
	scenario(t, 3, func(t *testing.T, w *world) {
		leader, followers := w.leader()
		leader.diskHangsUntil = w.now + 2*time.Second
		for _, follower := range followers {
			follower.diskHangsUntil = leader.diskHangsUntil - 300*ms
		}
		require.Zero(t, w.electionsDuring(4*time.Second))
	})
}

func TestALeaderStaysWhenTheOtherDisksStallJustAfterItsOwn(t *testing.T) {
	t.Parallel()
	scenario(t, 3, func(t *testing.T, w *world) {
		leader, followers := w.leader()
		leader.diskHangsUntil = w.now + 2*time.Second
		w.commit()
		for _, follower := range followers {
			follower.diskHangsUntil = leader.diskHangsUntil
		}
		require.Zero(t, w.electionsDuring(4*time.Second))
	})
}

func TestALeaderWithAHungDiskHandsOverWithoutAPause(t *testing.T) {
	t.Parallel()
	scenario(t, 3, func(t *testing.T, w *world) {
		leader, _ := w.leader()
		require.Less(t, w.pauseAfter(func() { leader.diskHangsUntil = w.now + time.Hour }), 100*ms)
		require.False(t, leader.leads())
	})
}

func TestALeaderWhoseDiskFailsStops(t *testing.T) {
	t.Parallel()
	for _, failure := range []error{syscall.ENOSPC, syscall.EIO} {
		scenario(t, 3, func(t *testing.T, w *world) {
			leader, _ := w.leader()
			require.Less(t, w.pauseAfter(func() { leader.disk.FailAfter(1, failure) }), 200*ms)
			require.ErrorIs(t, leader.lastFailure, failure)
			leader.start()
			w.converge(w.replicas...)
		})
	}
}

func TestFailoverInSimulatedTime(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		limit time.Duration
		fault func(w *world, leader, follower *replica)
	}{
		"killed":  {200 * ms, func(_ *world, r, _ *replica) { r.kill() }},
		"frozen":  {600 * ms, func(_ *world, r, _ *replica) { r.pause(time.Hour) }},
		"cut off": {600 * ms, func(w *world, r, _ *replica) { w.isolate(r) }},
		"handover": {30 * ms, func(_ *world, r, _ *replica) {
			r.command(func(c *core.Core) { c.TransferLeadership(0, func(error) {}) })
		}},
		"follower restart": {50 * ms, func(_ *world, _, r *replica) { r.kill(); r.start() }},
	} {
		t.Run(name, func(t *testing.T) {
			for _, size := range []int{3, 5} {
				scenario(t, size, func(t *testing.T, w *world) {
					leader, followers := w.leader()
					require.Less(t, w.pauseAfter(func() { c.fault(w, leader, followers[0]) }), c.limit)
				})
			}
		})
	}
}

func TestAFollowersRestartLosesNoProposal(t *testing.T) {
	t.Parallel()
	scenario(t, 3, func(t *testing.T, w *world) {
		leader, followers := w.leader()
		w.run(50 * ms)
		lost := w.oracle.lost
		w.every(ms, func() bool { w.write(leader); return true })
		followers[0].restartEmpty()
		w.awaitServing(followers[0])
		require.Equal(t, lost, w.oracle.lost)
	})
}

func TestShortStallsCauseNoElection(t *testing.T) {
	t.Parallel()
	scenario(t, 3, func(t *testing.T, w *world) {
		leader, _ := w.leader()
		term := leader.status().Term
		defer w.load(10 * ms)()
		for range 40 {
			for _, r := range w.replicas {
				if w.chance(0.5) {
					r.pause(w.upTo(200 * ms))
				}
				if w.chance(0.3) {
					r.diskHangsUntil = w.now + w.upTo(200*ms)
				}
			}
			w.run(300 * ms)
		}
		require.Equal(t, term, leader.status().Term)
	})
}

func TestAMinorityRefusesPromptly(t *testing.T) {
	t.Parallel()
	scenario(t, 5, func(t *testing.T, w *world) {
		leader, followers := w.leader()
		w.run(50 * ms)
		for _, r := range followers[1:] {
			r.losePower()
		}
		w.write(leader)
		results := []*outcome{w.read(leader), w.read(followers[0])}
		w.run(700 * ms)
		require.Zero(t, leader.process.app.open)
		for _, result := range results {
			require.ErrorIs(t, result.err, core.ErrUnavailable)
		}
		w.requireNoService()
	})
}

func TestDamageIsRepairedFromPeers(t *testing.T) {
	t.Parallel()
	for _, prefix := range []string{"snapshot-", wal.FilePrefix} {
		scenario(t, 3, func(t *testing.T, w *world) {
			victim := w.replicas[0]
			w.run(50 * ms)
			victim.replaceDisk(victim.disk)
			rot(t, victim, prefix)
			victim.start()
			w.converge(w.replicas...)
		})
	}
}

func TestALoneReplicaDoesNotServeFromADamagedLog(t *testing.T) {
	t.Parallel()
	scenario(t, 1, func(t *testing.T, w *world) {
		r := w.replicas[0]
		r.kill()
		rot(t, r, wal.FilePrefix)
		for range 2 {
			r.start()
			w.requireNoService()
			require.Contains(t, r.status().Reason, "lost data")
			r.kill()
		}
	})
}

func rot(t *testing.T, r *replica, prefix string) {
	names, err := r.disk.List()
	require.NoError(t, err)
	for _, name := range names {
		if strings.HasPrefix(name, prefix) {
			r.disk.Rot(name, 90)
			r.damaged = true
		}
	}
}

func TestEveryReplicaIsReplacedUnderLoad(t *testing.T) {
	t.Parallel()
	scenario(t, 3, func(t *testing.T, w *world) {
		stop := w.load(5 * ms)
		w.run(50 * ms)
		w.oracle.longestPause = 0
		for _, r := range w.replicas[:3] {
			w.replace(r)
		}
		require.Less(t, w.oracle.longestPause, 100*ms)
		stop()
		w.replicas[0].replaceDisk(memdisk.New())
		w.replicas[0].start()
		w.converge(w.replicas[3:]...)
		require.Equal(t, core.WaitingForInit, w.replicas[0].status().Phase)
	})
}

// Each read on the leader costs a round of heartbeats, and the library answers each heartbeat
// from a follower that it is probing with another batch of entries.
func TestReadsDoNotFloodAFollowerThatIsBehind(t *testing.T) {
	t.Parallel()
	scenario(t, 3, func(t *testing.T, w *world) {
		leader, followers := w.leader()
		slow, id := followers[0], followers[0].status().ID
		w.isolate(slow)
		w.commit()
		leader.command(func(c *core.Core) { c.Unreachable(id) })
		slow.diskHangsUntil = w.now + time.Hour
		w.reconnect()
		sends := map[uint64]int{} // by where the batch starts
		w.network.hold = func(m core.Message, _ func()) bool {
			if m.To == id && m.Raft.GetType() == pb.MsgApp && len(m.Raft.GetEntries()) > 0 {
				sends[m.Raft.GetIndex()]++
			}
			return false
		}
		reads := w.oracle.reads
		w.every(ms, func() bool { w.read(leader); return true })
		w.run(400 * ms)
		require.Greater(t, w.oracle.reads, reads+300)
		require.NotEmpty(t, sends)
		require.LessOrEqual(t, len(sends), 4, "distinct batches")
		for _, count := range sends {
			require.LessOrEqual(t, count, 12)
		}
	})
}

func TestTheLastVoterRestartsWithoutTheOneItRemoved(t *testing.T) {
	t.Parallel()
	scenario(t, 2, func(_ *testing.T, w *world) {
		leader, others := w.leader()
		w.run(50 * ms)
		w.removeAsEarlierRelease(others[0].status().ID)
		w.commit()
		others[0].kill()
		leader.losePower()
		leader.start()
		w.converge(leader)
	})
}

func TestTheLastVoterLearnsOfARemovalFromTheOneItRemoved(t *testing.T) {
	t.Parallel()
	scenario(t, 2, func(t *testing.T, w *world) {
		leader, others := w.leader()
		w.run(50 * ms)
		w.removeAsEarlierRelease(others[0].status().ID)
		others[0].command(func(c *core.Core) {
			require.NoError(t, c.Handshake(leader.process.core.Greeting(c.View().ID)))
		})
		leader.losePower()
		leader.start()
		w.converge(leader)
	})
}

func TestALeaderThatHearsOfAFenceSecondHandLeadsAgainAtOnce(t *testing.T) {
	t.Parallel()
	scenario(t, 3, func(t *testing.T, w *world) {
		leader, followers := w.leader()
		leaderID := leader.process.core.View().Leader
		w.network.hold = func(m core.Message, deliver func()) bool {
			late := m.RecoveryRequest != nil && m.To == leaderID
			if late {
				w.after(15*ms, deliver)
			}
			return late
		}
		require.Less(t, w.pauseAfter(func() { followers[0].kill(); followers[0].start() }), 100*ms)
		require.True(t, leader.leads())
	})
}
