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

func TestGR9_ANewLeaderNoticesThatSlowClocksWereJustSetRight(t *testing.T) { setRight(t, false) }
func TestGR9_Control(t *testing.T)                                         { setRight(t, true) }

// setRight has a replica apply an entry that is stamped a minute behind, and stamp the next with right clocks.
func setRight(t *testing.T, ledBefore bool) {
	const began, slow = 1_800_000_000_000, 60_000
	var replica quorumtime.Clock
	replica.SetVoters(1, []uint64{1, 2, 3})
	replica.Follow(began-slow, 0)
	if ledBefore {
		replica.Hear(2, began-slow, 0)
		replica.Stamp(began-slow, 0)
	}
	replica.Hear(2, began+1000, time.Second)
	replica.Stamp(began+1000, time.Second)
	require.NotZero(t, replica.Doubts())
}
