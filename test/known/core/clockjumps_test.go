//go:build known

package cases

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/consensus/quorumtime"
)

func TestGR9_SlowClocksThatWereSetRightWhileAllWereStoppedAreNoticed(t *testing.T) {
	setRight(t, false)
}
func TestGR9_Control(t *testing.T) { setRight(t, true) }

// setRight has a replica apply an entry that is stamped a minute behind, and stamp the next with right clocks.
func setRight(t *testing.T, ranBefore bool) {
	const began, slow = 1_800_000_000_000, 60_000
	var replica quorumtime.Clock
	replica.SetVoters(1, []uint64{1, 2, 3})
	replica.Follow(began-slow, 0)
	if ranBefore {
		replica.Hear(2, began-slow, 0, 0)
		replica.Heed(began-slow, 0)
	}
	replica.Hear(2, began+1000, time.Second, 0)
	replica.Stamp(began+1000, time.Second)
	require.NotZero(t, replica.Doubts())
}
