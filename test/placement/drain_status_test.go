package placement

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
)

func startObedientStores(c *harness.Rig, count uint64) *client.Reporter {
	t := c.T
	reporter := c.Client.NewReporter(client.ReporterConfig{})
	t.Cleanup(reporter.Close)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for id := uint64(1); id <= count; id++ {
		require.NoError(t, c.Client.RegisterStore(t.Context(), client.Store{ID: id, Address: "127.0.0.1:1"}))
		running.Go(func() { _ = c.Client.RunStore(t.Context(), client.StoreConfig{ID: id, Obey: obeyAtOnce(c, reporter)}) })
	}
	return reporter
}

func TestStatusNamesADrainThatHasComeToAHalt(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{Replicas: 1})
	reporter := startObedientStores(c, 2)
	c.Typed("store drain 1")
	r := region.Region{ID: 1, Epoch: region.Epoch{Version: 1}, Leader: 2, Peers: []uint64{1, 2}}
	require.NoError(t, reporter.Announce([]region.Report{{Region: r}}, 0))
	harness.StartProgram(t, append([]string{"quarry"}, c.Aimed("rebalance", "--apply", "--keep-running")...)...)
	require.Eventually(t, func() bool {
		_, stdout, _ := harness.Run(t, c.Aimed("status")...)
		return strings.Contains(stdout, "Regions that hold up a drain: 1, such as region 1, where it needs another store")
	}, harness.Patience, 100*time.Millisecond)
}
