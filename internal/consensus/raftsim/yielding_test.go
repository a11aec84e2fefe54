package raftsim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// restartInASurge has the leader take all that it can apply, and restarts a follower that is no quicker.
func restartInASurge(t *testing.T, seed uint64) (w *world, follower *replica) {
	return restartUnder(t, seed, 2*ms, 0)
}

// restartUnder restarts a follower after it has been down for so long. Each write takes 20 ms to apply.
func restartUnder(t *testing.T, seed uint64, every, down time.Duration) (w *world, follower *replica) {
	w = newServingWorld(t, seed, 3)
	w.snapshotBytes = 1 << 30
	for _, r := range w.replicas {
		r.kill()
		r.start()
		w.awaitServing(r)
		r.applyDelay = 20 * ms
	}
	w.padding = 64 << 10
	w.load(every)
	w.run(4 * time.Second)
	_, followers := w.leader()
	followers[0].kill()
	w.run(down)
	followers[0].start()
	return w, followers[0]
}

func TestAFollowerThatRestartsInASurgeServesBeforeItEnds(t *testing.T) {
	t.Parallel()
	w, follower := restartInASurge(t, 1)
	acks := w.oracle.acks
	w.run(16 * time.Second)
	require.True(t, follower.serving(), follower.status().Reason)
	require.Greater(t, w.oracle.acks-acks, 400, "half of the 800 that the leader could take")
}

func TestALeaderDoesNotYieldToAFollowerWhoseReplayHangs(t *testing.T) {
	t.Parallel()
	w, follower := restartInASurge(t, 2)
	w.run(3 * time.Second)
	require.False(t, follower.serving())
	follower.applyHangsUntil = w.now + time.Hour
	w.run(5 * time.Second)
	acks := w.oracle.acks
	w.run(2 * time.Second)
	require.Greater(t, w.oracle.acks-acks, 80, "of 100")
}

func TestALeaderYieldsNothingUnlessItIsSaturatedAndTheFollowerLosesGround(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ every, followerTakes time.Duration }{
		"a leader with room, and a follower that gains slowly": {50 * ms, 35 * ms},
		"a leader with room, and a follower that loses ground": {50 * ms, 80 * ms},
		"a busy leader, and a follower that gains":             {22 * ms, 15 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, follower := restartUnder(t, 3, c.every, 15*time.Second)
			follower.applyDelay = c.followerTakes
			w.run(2 * time.Second)
			acks := w.oracle.acks
			w.run(6 * time.Second)
			require.False(t, follower.serving())
			require.Greater(t, w.oracle.acks-acks, int(6*time.Second/c.every)*85/100, "writes come at random, and yielding would leave under three quarters")
		})
	}
}
