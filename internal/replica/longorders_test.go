package replica_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/replicatest"
)

func TestLongOrdersAreNotRepeatedAsOftenAsShortOnes(t *testing.T) {
	const stores = 30
	cluster, ctx := replicatest.Start(t, 1), t.Context()
	conn, err := grpc.NewClient(cluster.Endpoints[0], grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer conn.Close()
	maps, c := quarryv1.NewMapServiceClient(conn), cluster.Client()
	for id := uint64(1); id <= stores; id++ {
		_, err := maps.RegisterStore(ctx, &quarryv1.RegisterStoreRequest{Store: &quarryv1.Store{Id: id, Address: "s:1"}})
		require.NoError(t, err)
	}
	askAgainIn := func() int64 {
		answer, err := quarryv1.NewStoreServiceClient(conn).ReportStore(ctx, &quarryv1.ReportStoreRequest{Store: 1, TakesOrders: true})
		require.NoError(t, err)
		return answer.GetNextMillis()
	}
	askAgainIn()
	saved := make(chan struct{}, 1)
	reporter := c.NewReporter(client.ReporterConfig{OnAnswers: func([]client.Answer) { saved <- struct{}{} }})
	defer reporter.Close()
	for i := range 3 {
		keys := region.Range{Start: fmt.Append(nil, i), End: fmt.Append(nil, i+1)}
		r := region.Region{ID: uint64(i + 1), Range: keys, Epoch: region.Epoch{Version: 1}, Leader: 1, Peers: []uint64{1}}
		require.NoError(t, reporter.Announce([]region.Report{{Region: r}}, 0))
		<-saved
		split := client.Step{Kind: client.Split}
		for n := range byte(4) {
			split.Keys = append(split.Keys, append(bytes.Clone(keys.Start), bytes.Repeat([]byte{n}, 16_000)...))
		}
		_, err := c.AddOrder(ctx, client.Order{Region: r, Steps: []client.Step{split}})
		require.NoError(t, err)
		require.Equal(t, wire.StoreReportPeriod(stores, i < 2).Milliseconds(), askAgainIn(), "with %d orders", i+1)
	}
}
