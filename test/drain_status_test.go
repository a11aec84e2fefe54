package test

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
)

func (c *cluster) startObedientStores(count uint64) *client.Reporter {
	t := c.t
	reporter := c.Client.NewReporter(client.ReporterConfig{})
	t.Cleanup(reporter.Close)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for id := uint64(1); id <= count; id++ {
		require.NoError(t, c.Client.RegisterStore(t.Context(), client.Store{ID: id, Address: "127.0.0.1:1"}))
		running.Go(func() { _ = c.Client.RunStore(t.Context(), client.StoreConfig{ID: id, Obey: c.obeyAtOnce(reporter)}) })
	}
	return reporter
}

func TestStatusNamesADrainThatHasComeToAHalt(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{Replicas: 1})
	reporter := c.startObedientStores(2)
	c.typed("store drain 1")
	r := region.Region{ID: 1, Epoch: region.Epoch{Version: 1}, Leader: 2, Peers: []uint64{1, 2}}
	require.NoError(t, reporter.Announce([]region.Report{{Region: r}}, 0))
	startProgram(t, append([]string{"quarry"}, c.aimed("rebalance", "--apply", "--keep-running")...)...)
	require.Eventually(t, func() bool {
		_, stdout, _ := run(t, c.aimed("status")...)
		return strings.Contains(stdout, "Regions that hold up a drain: 1, such as region 1, where it needs another store")
	}, patience, 100*time.Millisecond)
}
