//go:build known

package cases

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPR1_NoMoveOverfillsAStoreThoughItsGiverReservesNothing(t *testing.T) { moveAHistory(t, false) }
func TestPR1_Control(t *testing.T)                                            { moveAHistory(t, true) }

func moveAHistory(t *testing.T, reserves bool) {
	k, admittedMiB := withHistories(t, 1, 40, reserves)
	t.Log(k.run("rebalance", "--apply", "--drain", "1"))
	require.LessOrEqual(t, admittedMiB.Load(), int64(roomMiB))
}
