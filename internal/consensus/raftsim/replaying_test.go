package raftsim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/consensus/core"
)

// besideAReplay has a follower that holds the whole log, and needs many seconds to apply it. It is the one that campaigns first.
func besideAReplay(t *testing.T, seed uint64) (w *world, leader, replaying, other *replica) {
	w = newServingWorld(t, seed, 3)
	w.snapshotBytes = 1 << 30
	for _, r := range w.replicas {
		r.kill()
		r.start()
		w.awaitServing(r)
	}
	w.padding = 64 << 10
	stop := w.load(5 * ms)
	w.run(2 * time.Second)
	stop()
	w.padding = 0
	leader, followers := w.leader()
	replaying, other = followers[0], followers[1]
	replaying.kill()
	replaying.applyDelay = 50 * ms
	replaying.start()
	w.run(time.Second)
	require.True(t, leader.leads() && replaying.status().Replaying)
	return w, leader, replaying, other
}

func TestWritesDoNotWaitForAReplayBesideAVoterThatServes(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(leader, replaying *replica){
		"the leader dies":  func(leader, _ *replica) { leader.kill() },
		"the leader stops": func(leader, _ *replica) { leader.shutDown(func() {}) },
		"an operator names it": func(leader, replaying *replica) {
			_ = leader.request(func(c *core.Core, done func(error)) { c.TransferLeadership(replaying.status().ID, done) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(5) {
				w, leader, replaying, _ := besideAReplay(t, seed)
				pause := w.pauseAfter(func() { fault(leader, replaying) })
				require.False(t, replaying.serving())
				require.Less(t, pause, 500*ms, "seed %d", seed)
			}
		})
	}
}

func TestAHandoverPassesOverAVoterThatReplays(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		w, leader, _, other := besideAReplay(t, seed)
		before := other.status().Elections
		w.must(leader.request(func(c *core.Core, done func(error)) { c.TransferLeadership(0, done) }))
		w.run(time.Second)
		require.True(t, other.leads(), "seed %d", seed)
		require.Equal(t, before+1, other.status().Elections, "seed %d", seed)
	}
}
