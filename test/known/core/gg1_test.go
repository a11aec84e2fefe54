//go:build known

package cases

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/consensus/quorumtime"
)

func TestGG1_LateReadingsAreNoJumpOfTheClocks(t *testing.T) { lateReadings(t, 1200*time.Millisecond) }
func TestGG1_Control(t *testing.T)                          { lateReadings(t, 800*time.Millisecond) }

// lateReadings has three right clocks, whose readings are late for a while.
func lateReadings(t *testing.T, by time.Duration) {
	const began = 1_800_000_000_000
	var leader quorumtime.Clock
	leader.SetVoters(1, []uint64{1, 2, 3})
	for second, late := range []time.Duration{0, by, by, 0} {
		elapsed := time.Duration(second) * time.Second
		leader.Hear(2, began+(elapsed-late).Milliseconds(), elapsed)
		leader.Hear(3, began+(elapsed-late).Milliseconds(), elapsed)
		leader.Stamp(began+elapsed.Milliseconds(), elapsed)
	}
	require.Zero(t, leader.Doubts().Jumps)
}
