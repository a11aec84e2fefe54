//go:build known

package cases

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/test/harness"
)

// Store 1 is hot, and store 2 only just lacks room for its hot region. Once the planner is at rest, store 2's load is measured as a little less.
func waverBy(t *testing.T, share float64) {
	k := newCluster(t, 1)
	c := k.connect()
	conn, err := grpc.NewClient(k.replicas[0].address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer conn.Close()
	for id := uint64(1); id <= 2; id++ {
		eventually(t, "a store registers", func() bool {
			_, err := quarryv1.NewMapServiceClient(conn).RegisterStore(k.ctx, &quarryv1.RegisterStoreRequest{Store: &quarryv1.Store{Id: id, Address: fmt.Sprint(k.host, ":", id)}, Session: id})
			return err == nil
		})
	}
	reporter := c.NewReporter(client.ReporterConfig{OnAnswers: func([]client.Answer) {}})
	defer reporter.Close()
	edges := [][]byte{nil, {1}, {2}, nil}
	for i, leader := range []uint64{1, 1, 2} {
		r := region.Region{ID: uint64(i + 1), Range: region.Range{Start: edges[i], End: edges[i+1]}, Epoch: region.Epoch{Version: 1}, Leader: leader, Term: 1, Peers: []uint64{1, 2}}
		require.NoError(t, reporter.Heartbeat(&region.Report{Region: r}, 0))
	}
	ordersAt := func(loadOf2 float64) bool {
		hot := []*quarryv1.HotRegion{{Id: 2, Rates: &quarryv1.Rates{Load: 400}}}
		for i, load := range []*quarryv1.LoadReport{{Rates: &quarryv1.Rates{Load: 1400}, Regions: hot}, {Rates: &quarryv1.Rates{Load: loadOf2}}} {
			// The next round sends it again.
			_, _ = quarryv1.NewStoreServiceClient(conn).ReportStore(k.ctx, &quarryv1.ReportStoreRequest{Store: uint64(i + 1), Session: uint64(i + 1), TakesOrders: true, Load: load})
		}
		orders, _ := c.Orders(k.ctx)
		return len(orders) > 0
	}
	planner := k.newProcess("planner", "quarry")
	planner.args = []string{"rebalance", "--apply", "--keep-running", "--merge-below", "0", "--endpoints", strings.Join(k.endpoints(), ",")}
	planner.start()
	for _, load := range []float64{840, 840 * (1 - share)} {
		if harness.Within(5*time.Second, func() bool { return ordersAt(load) }) {
			t.Fatalf("a region is moved once store 2 reports a load of %g", load)
		}
	}
}

func TestPL23_ChanceInTheLoadMovesNothing(t *testing.T) { waverBy(t, 0.03) }
func TestPL23_Control(t *testing.T)                     { waverBy(t, 0) }
