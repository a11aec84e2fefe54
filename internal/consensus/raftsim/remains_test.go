package raftsim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/consensus/core"
	"quarry.example/quarry/server/internal/consensus/disk/memdisk"
)

func TestAnEmptiedMemberRevivesNoOtherCluster(t *testing.T) {
	t.Parallel()
	scenario(t, 3, func(t *testing.T, w *world) {
		w.keepsMemberFiles = true
		w.converge(w.replicas...)
		w.run(time.Second)
		emptied, other := w.replicas[0], w.replicas[1]
		serving := other.trustedGreeting(1)
		kill(w.replicas...)
		start(w.replicas[1:]...)
		w.run(time.Second)
		stalled := other.process.core.Greeting(1)
		serving.Cluster, stalled.Cluster = serving.Cluster+2, stalled.Cluster+2

		emptied.restartEmpty()
		require.ErrorIs(t, emptied.greet(stalled), core.ErrRefused)
		ofEarlierRelease := core.Greeting{Cluster: stalled.Cluster, From: 2, To: 1, Membership: stalled.Membership}
		require.ErrorIs(t, emptied.greet(ofEarlierRelease), core.ErrRefused)
		w.converge(w.replicas...)
		emptied.restartEmpty()
		require.NoError(t, emptied.greet(serving))
	})
}

// Every replica is greeted all the time by the remains of another cluster, and first of all when it starts.
func TestSeedsBesideTheRemainsOfAnotherCluster(t *testing.T) {
	scenario(t, 3, func(t *testing.T, w *world) {
		w.keepsMemberFiles = true
		w.converge(w.replicas...)
		w.run(time.Second)
		kill(w.replicas...)
		w.replicas[0].start()
		remains := w.replicas[0].process.core.Greeting(2)
		remains.Cluster += 2
		greet := func() bool {
			for _, r := range w.replicas {
				require.ErrorIs(t, r.greet(remains), core.ErrRefused)
			}
			return true
		}
		start(w.replicas...)
		w.every(50*ms, greet)
		for range 10 {
			r := w.replicas[w.random.IntN(3)]
			r.copies = append(r.copies, r.disk.Copy(), memdisk.New())
			w.converge(w.replicas...)
			if w.chance(0.5) {
				kill(w.replicas...)
			}
			r.replaceDisk(r.copies[w.random.IntN(len(r.copies))].Copy())
			start(w.replicas...)
			greet()
			w.converge(w.replicas...)
		}
	})
}
