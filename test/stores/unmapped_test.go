package stores

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/capture"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
	"quarry.example/quarry/storefeed"
	"quarry.example/quarry/storenode"
)

func TestStorenodeReportsAgainTheKeysThatAFeedWaitsFor(t *testing.T) {
	t.Parallel()
	rig := harness.StartCluster(t, localcluster.Config{Replicas: 1, Unpinned: true})
	own, err := client.New(client.Config{Endpoints: rig.Endpoints(), Timeout: harness.Patience})
	require.NoError(t, err)
	t.Cleanup(own.Close)
	n, err := storenode.Start(t.Context(), storenode.Config{
		Client: own, Engine: harness.NewFolder(), Store: client.Store{ID: 1}, First: true,
		Listen: storefeed.ListenConfig{Address: "127.0.0.1:0"}, HeartbeatEvery: time.Hour,
	})
	require.NoError(t, err)
	t.Cleanup(func() { _ = n.Wait() })
	rig.AwaitStore(1, func(s client.Store) bool { return s.TakesOrders })

	feedServer := capture.NewDirect(rig.Client, nil)
	defer feedServer.Close()
	scan := storewire.AppendScan(nil, &storewire.Scan{Ranges: []storewire.Asked{{Purpose: storewire.Attach, Unmapped: true}}})
	// The first round needs no request, and the first heartbeat may serve one more.
	for range 3 {
		require.Eventually(t, func() bool {
			_, _ = feedServer.Scan(t.Context(), 1, scan, storewire.ReceiveAll)
			held, err := rig.Client.Locate(t.Context(), nil)
			return err == nil && held.Leader == 1
		}, harness.Patience, 10*time.Millisecond)
		_, _, err = rig.Client.ResetRange(t.Context(), region.Range{})
		require.NoError(t, err)
	}
}
