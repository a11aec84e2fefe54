package raftsim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"

	"quarry.example/quarry/server/internal/consensus/core"
)

// countMessages counts what is sent from now on, by type and recipient.
func (w *world) countMessages() (count func(pb.MessageType, *replica) int) {
	type key struct {
		kind pb.MessageType
		to   uint64
	}
	counts := map[key]int{}
	w.network.hold = func(m core.Message, _ func()) bool {
		counts[key{m.Raft.GetType(), m.To}]++
		return false
	}
	return func(kind pb.MessageType, to *replica) int { return counts[key{kind, to.status().ID}] }
}

// readInTurn makes reads one after another, each on all the replicas at once.
func (w *world) readInTurn(times int, replicas ...*replica) {
	for range times {
		var results []*outcome
		for _, r := range replicas {
			results = append(results, w.read(r))
		}
		for _, result := range results {
			w.await("a read", func() bool { return result.done })
			w.must(result.err)
		}
	}
}

func TestAFollowerOfThreeReadsWithoutHeartbeats(t *testing.T) {
	t.Parallel()
	scenario(t, 3, func(_ *testing.T, w *world) {
		_, followers := w.leader()
		w.run(50 * ms)
		w.network.hold = func(m core.Message, _ func()) bool { return m.Raft.GetType() == pb.MsgHeartbeatResp }
		w.readInTurn(50, followers...)
	})
}

func TestReadsShareRoundsAmongTheVoters(t *testing.T) {
	t.Parallel()
	scenario(t, 5, func(t *testing.T, w *world) {
		learner := w.join(true)
		w.converge(w.replicas...)
		_, others := w.leader()
		count, began := w.countMessages(), w.now
		w.readInTurn(100, w.replicas...)
		ticks := int((w.now-began)/core.TickInterval) + 1
		require.LessOrEqual(t, count(pb.MsgHeartbeat, learner), ticks)
		require.Less(t, count(pb.MsgHeartbeat, others[0]), 300, "for 600 reads")
	})
}

// The two are frozen while the rest elect another leader, so neither knows of it.
func TestAnOldLeaderAndOneWhoFollowsItNeedAMajorityToRead(t *testing.T) {
	t.Parallel()
	story := func(t *testing.T, w *world, leader, follower *replica) {
		w.run(50 * ms)
		for _, r := range []*replica{leader, follower} {
			w.isolate(r)
			r.pause(3 * time.Second)
		}
		delete(w.network.cut, [2]*replica{leader, follower})
		delete(w.network.cut, [2]*replica{follower, leader})
		w.commit()
		result := w.read(follower)
		w.await("an answer", func() bool { return result.done })
		require.ErrorIs(t, result.err, core.ErrUnavailable)
	}
	t.Run("a voter of five", func(t *testing.T) {
		scenario(t, 5, func(t *testing.T, w *world) {
			leader, followers := w.leader()
			story(t, w, leader, followers[0])
		})
	})
	t.Run("a learner", func(t *testing.T) {
		scenario(t, 3, func(t *testing.T, w *world) {
			learner := w.join(true)
			w.converge(w.replicas...)
			leader, _ := w.leader()
			story(t, w, leader, learner)
		})
	})
	t.Run("a voter of three that have become five", func(t *testing.T) {
		scenario(t, 3, func(t *testing.T, w *world) {
			w.join(false)
			w.join(false)
			w.converge(w.replicas...)
			leader, followers := w.leader()
			story(t, w, leader, followers[0])
		})
	})
}

// Older versions send no term.
func TestARequestWithoutATermWaitsForARound(t *testing.T) {
	t.Parallel()
	scenario(t, 3, func(t *testing.T, w *world) {
		_, followers := w.leader()
		w.run(50 * ms)
		deaf := true
		w.network.hold = func(m core.Message, _ func()) bool {
			if m.Raft.GetType() == pb.MsgReadIndex {
				m.Raft.Term = nil
			}
			return deaf && m.Raft.GetType() == pb.MsgHeartbeatResp
		}
		result := w.read(followers[0])
		w.run(50 * ms)
		require.False(t, result.done)
		deaf = false
		w.await("an answer", func() bool { return result.done })
		require.NoError(t, result.err)
	})
}

func TestNoticeOfACommitRidesOnOtherMessages(t *testing.T) {
	t.Parallel()
	scenario(t, 3, func(t *testing.T, w *world) {
		leader, followers := w.leader()
		w.run(50 * ms)
		write := func() {
			acks := w.oracle.acks
			w.write(leader)
			w.await("an acknowledgement", func() bool { return w.oracle.acks > acks })
		}
		count, began := w.countMessages(), w.now
		for range 100 {
			write()
		}
		ticks := int((w.now-began)/core.TickInterval) + 1
		require.LessOrEqual(t, count(pb.MsgApp, followers[0]), 100+2*ticks)

		for range 20 {
			write()
			result := w.read(followers[0])
			require.Less(t, w.await("a read", func() bool { return result.done }), 2*ms, "simulated time")
			require.NoError(t, result.err)
		}

		write()
		w.run(core.TickInterval + 2*ms)
		require.Equal(t, leader.status().Commit, followers[1].status().Applied)
	})
}
