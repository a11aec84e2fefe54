//go:build known

package cases

import (
	"testing"
	"time"

	"quarry.example/quarry/server/test/harness"
)

// missASplit has store 2 down while its region is split in three. The left piece moves to store 4 alone, and the right one leaves store 2.
func missASplit(t *testing.T, leftIsLost bool) {
	if leftIsLost {
		t.Parallel()
	}
	c := newCluster(t, "raftstore", 4)
	c.place("", 1, 2, 3)
	c.store(2).Kill()
	c.split("m")
	c.split("y")
	c.place("y", 1, 3)
	c.place("a", 1, 3, 4)
	if c.place("a", 4); leftIsLost {
		c.store(4).Kill()
	}
	lags := func() bool { r := c.region("x"); return len(r.Lagging()) > 0 }
	c.must("store 2 to lag", time.Minute, lags)
	c.up(2)
	if !harness.Within(30*time.Second, func() bool { return !lags() }) {
		t.Errorf("store 2 does not catch up on %s", show(c.region("x")))
	}
}

func TestZS3_APeerThatMissedASplitCatchesUpOnTheLivePiece(t *testing.T) { missASplit(t, true) }
func TestZS3_Control(t *testing.T)                                      { missASplit(t, false) }
