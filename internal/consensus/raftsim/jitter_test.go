package raftsim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestALeaderHandsOverForFewLossesAmidJitter(t *testing.T) {
	t.Parallel()
	scenario(t, 3, func(t *testing.T, w *world) {
		var lossy *replica
		mendingAmid(10*ms, 0.01)(w, func(r *replica) bool { return r == lossy })
		w.run(settle)
		lossy, _ = w.leader()
		require.EqualValues(t, 1, w.electionsDuring(15*time.Second))
		require.False(t, lossy.leads())
	})
}
