//go:build known

package cases

import (
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
)

func TestWS4_ALearnersCopyHidesNoLoss(t *testing.T) { loseAGiver(t, true) }
func TestWS4_Control(t *testing.T)                  { loseAGiver(t, false) }

// loseAGiver loses a region's only peer. A cancelled move may have left it a learner.
func loseAGiver(t *testing.T, learner bool) {
	if learner {
		t.Parallel()
	}
	c := newCluster(t, "raftstore", 3)
	c.behindProxies(2)
	c.split("m")
	c.place("x", 3)
	if learner {
		c.mustPut(3, "x", strings.Repeat("v", 4<<20))
		widen := c.cut(cut{to: "store2", calls: true, rate: 1 << 20})
		order := c.add("x", client.Step{Kind: client.AddPeer, Store: 2})
		c.must("a learner", 20*time.Second, func() bool { r := c.region("x"); return len(r.Learners()) == 1 })
		require.NoError(t, c.CancelOrder(c.ctx, order), "set-up")
		time.Sleep(2 * time.Second)
		widen()
		c.must("its copy", 20*time.Second, func() bool { r := c.region("x"); return len(r.Lagging()) == 0 })
	}
	time.Sleep(5 * time.Second)
	c.store(3).Kill()
	c.must("store 3 to be given up", time.Minute, func() bool {
		time.Sleep(time.Second)
		return exec.CommandContext(c.ctx, os.Getenv("QUARRY_BIN"), "store", "remove", "3", "--give-up-keys", "--endpoints", c.meta.Addr).Run() == nil
	})
	require.Equal(t, []uint64{3}, c.region("x").Peers, "set-up")
	_, err := c.Survey(c.ctx, client.SurveyConfig{GiveUpKeys: true})
	require.NoError(t, err, "set-up")
	within(10*time.Second, func() bool { _, err = c.put(1, "x", "new"); return err == nil })
	require.NoError(t, err, "every peer has been given up and a survey has run, and nobody serves the keys")
	c.noCrash()
}
