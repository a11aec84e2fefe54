//go:build known

package cases

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// Store 1 has the only copy of a region, and a wrong report gives its keys to store 2.
func cordonAfterAWrongReport(t *testing.T, regions func() (leader, peer int)) {
	k := newCluster(t, 1)
	var c *client.Client
	for id := uint64(1); id <= 2; id++ {
		c = k.connect()
		require.NoError(t, c.RegisterStore(k.ctx, client.Store{ID: id, Address: k.newAddress()}))
		go c.RunStore(k.ctx, client.StoreConfig{ID: id, Regions: regions, Obey: func(context.Context, client.Order) error { return nil }})
		reporter := c.NewReporter(client.ReporterConfig{OnAnswers: func([]client.Answer) {}})
		require.NoError(t, reporter.Announce([]region.Report{{Region: region.Region{ID: 1, Epoch: region.Epoch{Version: id}, Leader: id, Peers: []uint64{id}}}}, 0))
		eventually(t, "the report is saved", func() bool { return k.at(c, "a").Leader == id })
		reporter.Close()
	}
	k.awaitOrderTakers(c, 2)
	printed, _ := k.run("store", "cordon", "1", "--wait=20s")
	require.Contains(t, printed, "is not ready to be stopped")
}

func TestLF1_ACordonSeesAWrongReportWithoutTheStoresCounts(t *testing.T) {
	cordonAfterAWrongReport(t, nil)
}

func TestLF1_Control(t *testing.T) { cordonAfterAWrongReport(t, func() (int, int) { return 1, 1 }) }
