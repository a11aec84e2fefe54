//go:build known

package cases

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/test/harness"
)

// A store reports its region, and is never heard from again.
func statusAfterADeath(t *testing.T, takesOrders bool, limit time.Duration) {
	k := newCluster(t, 1)
	c := k.connect()
	require.NoError(t, c.RegisterStore(k.ctx, client.Store{ID: 1, Address: k.host + ":1"}))
	if takesOrders {
		go c.RunStore(k.ctx, client.StoreConfig{ID: 1, Obey: func(context.Context, client.Order) error { return nil }})
		k.awaitOrderTakers(c, 1)
	}
	reporter := c.NewReporter(client.ReporterConfig{OnAnswers: func([]client.Answer) {}})
	require.NoError(t, reporter.Announce([]region.Report{{Region: region.Region{ID: 1, Epoch: region.Epoch{Version: 1}, Leader: 1, Peers: []uint64{1}}}}, 0))
	k.awaitRegions(c, 1)
	reporter.Close()
	c.Close()
	if !harness.Within(limit, func() bool { status, _ := k.run("status"); return strings.Contains(status, "starting with store 1") }) {
		t.Errorf("%v after the store's death, status does not name it", limit)
	}
}

func TestKC13_StatusSoonMissesAStoreThatTakesNoOrders(t *testing.T) {
	statusAfterADeath(t, false, 8*time.Second)
}
func TestKC13_Control(t *testing.T) { statusAfterADeath(t, true, patience) }
