//go:build known

package cases

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/test/harness"
)

func TestKC33_SometimesACancelledMoveLeavesNoExtraPeer(t *testing.T) { moveAPeer(t, true) }
func TestKC33_Control(t *testing.T)                                  { moveAPeer(t, false) }

// moveAPeer puts store 4 in the place of store 3. There is no rule, and the planner is given no count of peers.
func moveAPeer(t *testing.T, cancelled bool) {
	if cancelled {
		t.Parallel()
	}
	c := newCluster(t, "raftstore", 4)
	c.place("", 1, 2, 3)
	c.behindProxies(4)
	mend := c.cut(cut{to: "store4", calls: true})
	order := c.add("k", client.Step{Kind: client.AddPeer, Store: 4}, client.Step{Kind: client.RemovePeer, Store: 3})
	copies := func() int { r := c.region("k"); return len(r.Peers) + len(r.Learners()) }
	c.must("the move to begin", time.Minute, func() bool { return copies() == 4 })
	if cancelled {
		time.Sleep(time.Second)
		require.NoError(t, c.CancelOrder(c.ctx, order), "set-up")
	}
	mend()
	_, err := c.local.StartPlanner()
	require.NoError(t, err, "set-up")
	if !harness.Within(time.Minute, func() bool { return copies() == 3 }) {
		t.Errorf("a minute later there is still a copy too many: %s", show(c.region("k")))
	}
	c.noCrash()
}
