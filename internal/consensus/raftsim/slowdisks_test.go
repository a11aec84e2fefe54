package raftsim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlowDisksElectALeaderInTwoTermsAtMost(t *testing.T) {
	t.Parallel()
	scenario(t, 3, func(t *testing.T, w *world) {
		leader, followers := w.leader()
		for _, r := range w.replicas {
			r.leastSync, r.diskDelay = 500*ms, 100*ms
		}
		defer w.load(50 * ms)()
		w.run(2 * time.Second)
		term := leader.status().Term
		leader.kill()
		acks := w.oracle.acks
		w.await("writes to be acknowledged", func() bool { return w.oracle.acks > acks })
		require.LessOrEqual(t, followers[0].status().Term, term+2)
	})
}

func TestALeaderKeepsItsPlaceAmongDisksThatAreAsSlow(t *testing.T) {
	t.Parallel()
	scenario(t, 3, func(t *testing.T, w *world) {
		leader, _ := w.leader()
		for _, r := range w.replicas {
			r.diskDelay = 200 * ms
		}
		defer w.load(50 * ms)()
		w.run(3 * time.Second)
		for _, r := range w.replicas {
			r.diskDelay = 600 * ms
		}
		term := leader.status().Term
		w.run(time.Minute)
		require.Equal(t, term, leader.status().Term)

		leader.diskHangsUntil = w.now + time.Hour
		w.await("the leader to give way", func() bool { return !leader.leads() })
	})
}
