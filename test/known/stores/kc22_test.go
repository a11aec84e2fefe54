//go:build known

package cases

import (
	"testing"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/test/harness"
)

func TestKC22_AMergeEndsWhileAPeerIsDown(t *testing.T) { merge(t, true) }
func TestKC22_Control(t *testing.T)                    { merge(t, false) }

func merge(t *testing.T, peerDown bool) {
	if peerDown {
		t.Parallel()
	}
	c := newCluster(t, "raftstore", 3)
	c.place("", 1, 2, 3)
	if c.split("m"); peerDown {
		c.store(3).Kill()
	}
	var err error
	if !harness.Within(time.Minute, func() bool {
		left, right := c.region("a"), c.region("x")
		if left.ID == 0 || right.ID == 0 || left.ID == right.ID {
			return left.ID != 0 && right.ID != 0
		}
		steps := append(client.MoveSteps(&left, right.Peers, right.Leader), client.Step{Kind: client.Merge})
		_, err = c.AddOrder(c.ctx, client.Order{Region: left, Other: right, Steps: steps})
		return false
	}) {
		_, failure := c.put(1, "x", "after")
		t.Errorf("the regions have not merged in a minute. Another order gives: %v. A write to the right one gives: %v", err, failure)
	}
	c.noCrash()
}
