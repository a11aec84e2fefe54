//go:build known

package cases

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/test/harness"
)

func TestPN8_ACordonWaitsBehindALeadersBacklog(t *testing.T) {
	cordonBeside(t, true, harness.Patience/2)
}
func TestPN8_Control(t *testing.T) { cordonBeside(t, false, 5*time.Second) }

// cordonBeside has a leader that has lost peer 2, and gives no reports_after. With a backlog, only earlier heartbeats arrive.
func cordonBeside(t *testing.T, backlog bool, wait time.Duration) {
	c := harness.StartCluster(t, harness.Alone)
	for id := range uint64(3) {
		c.Registered(client.Store{ID: id + 1, Address: "127.0.0.1:1"})
	}
	r := region.Report{Region: region.Region{ID: 1, Epoch: region.Epoch{Version: 1}, Leader: 1, Term: 1, Peers: []uint64{1, 2, 3}}}
	if !backlog {
		r.Roles = &region.Roles{Lagging: []uint64{2}}
	}
	reporter := c.Client.NewReporter(client.ReporterConfig{})
	defer reporter.Close()
	defer harness.InBackground(t, 200*time.Millisecond, func(context.Context) {
		r.Counter++
		_ = reporter.Announce([]region.Report{r}, 0)
	})()
	code, said, _ := harness.Run(t, c.Aimed("store", "cordon", "3", "--trust-map", "--wait", wait.String())...)
	require.NotZero(t, code, said)
}
