package raftsim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The first fault ends with the handover, so leading seems to have caused it.
func TestALeaderThatLedWellHandsOverWhenItTurnsSlowToo(t *testing.T) {
	t.Parallel()
	for name, fault := range slownesses {
		longScenario(t, name, func(t *testing.T, w *world) {
			slow, _ := w.leader()
			fault(w, func(r *replica) bool { return r == slow && r.status().Leader == r.id })
			require.EqualValues(t, 1, w.electionsDuring(20*time.Second))
			slow, _ = w.leader()
			require.EqualValues(t, 1, w.electionsDuring(time.Minute))
		})
	}
}

func TestBurstsOfOverloadCostAHandoverAMinuteAtMost(t *testing.T) {
	t.Parallel()
	longScenario(t, "short of cores", func(t *testing.T, w *world) {
		starved(w, func(r *replica) bool { return r.status().Leader == r.id && w.now%(20*time.Second) < 4*time.Second })
		require.LessOrEqual(t, int(w.electionsDuring(3*time.Minute)), 3)
	})
}
