package raftsim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"

	"quarry.example/quarry/server/internal/consensus/core"
	"quarry.example/quarry/server/internal/consensus/disk/memdisk"
)

func (w *world) growTo(voters int) {
	if len(w.replicas) == 1 {
		w.growFromOneAsEarlierRelease()
	}
	for len(w.replicas) < voters {
		w.join(false)
	}
}

func kill(replicas ...*replica) {
	for _, r := range replicas {
		r.kill()
	}
}

func (w *world) makeLeader(r *replica) {
	if leader, _ := w.leader(); leader != r {
		w.order(func(c *core.Core, done func(error)) { c.TransferLeadership(r.id, done) })
	}
}

// writeBallast makes the log longer than a replica queues for its state machine at once. No snapshot replaces it.
func (w *world) writeBallast() {
	w.snapshotBytes = 1 << 30
	for _, r := range w.replicas {
		r.kill()
		r.start()
		w.converge(w.replicas...)
	}
	w.padding = 256 << 10
	w.commit()
	w.padding = 0
}

// A replica that takes long to load its snapshot has applied none of the later changes when it answers.
func TestRecoveryCountsByTheMembersOfTheLog(t *testing.T) {
	t.Parallel()
	scenario(t, 3, func(_ *testing.T, w *world) {
		w.keepsMemberFiles = true
		w.writeBallast()
		w.growTo(5)
		emptied, lagging, holders := w.replicas[0], w.replicas[1:3], w.replicas[3:]
		w.makeLeader(emptied)
		w.converge(w.replicas...)
		kill(lagging...)
		w.commit()
		kill(w.replicas...)
		w.run(50 * ms)
		emptied.replaceDisk(memdisk.New())
		for _, r := range w.replicas {
			r.applyHangsUntil = w.now + time.Second
			if slices.Contains(holders, r) {
				r.applyHangsUntil += time.Second
			}
		}
		start(w.replicas...)
		w.converge(w.replicas...)
	})
}

// refillUpTo starts a replica on an empty disk, and lets it have the snapshot and so many appends. It gets no more until hold is cleared.
func (w *world) refillUpTo(r *replica, appends int) {
	id, held := r.id, w.network.hold
	w.network.hold = func(m core.Message, deliver func()) bool {
		if m.To != id || m.Raft.GetType() != pb.MsgApp || r.status().SnapshotIndex == 0 {
			return held != nil && held(m, deliver)
		}
		appends--
		return appends < 0
	}
	r.restartEmpty()
	w.await("the snapshot", func() bool { return r.status().Applied > 0 })
	w.run(100 * ms)
	require.False(w.t, r.serving())
}

func TestAHalfRefilledReplicaDoesNotLeadAlone(t *testing.T) {
	t.Parallel()
	for _, appends := range []int{0, 5} {
		t.Run(fmt.Sprint(appends, " appends"), func(t *testing.T) {
			scenario(t, 1, func(t *testing.T, w *world) {
				first := w.replicas[0]
				w.writeBallast()
				w.growTo(3)
				w.converge(w.replicas...)
				w.refillUpTo(first, appends)
				first.kill()
				w.isolate(first)
				w.run(50 * ms)
				first.start()
				w.run(3 * time.Second)
				require.Equal(t, core.Recovering, first.status().Phase)
				w.network.hold = nil
				w.reconnect()
				w.converge(w.replicas...)
			})
		})
	}
}

func TestAHalfRefilledDiskCountsAsLost(t *testing.T) {
	t.Parallel()
	scenario(t, 3, func(t *testing.T, w *world) {
		w.keepsMemberFiles = true
		leader, followers := w.leader()
		refilled, lagging := followers[0], followers[1]
		leader.takeSnapshot()
		w.network.hold = func(m core.Message, _ func()) bool { return m.To == lagging.id && m.Raft.GetType() == pb.MsgApp }
		w.commit()
		w.refillUpTo(refilled, 0)
		leader.restartEmpty()
		w.network.hold = nil
		w.requireNoService()
		require.Contains(t, leader.status().Reason, "have lost data")
	})
}

// Its members start out empty, but have lost nothing.
func TestANewClusterSurvivesACrashAtAnyMoment(t *testing.T) {
	t.Parallel()
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := newWorld(t, seed, 3+2*int(seed%2))
		w.await("a leader", func() bool { return w.findLeader() != nil })
		w.run(w.upTo(80 * ms))
		for _, r := range w.replicas {
			r.losePower()
			r.start()
		}
		w.converge(w.replicas...)
	})
}
