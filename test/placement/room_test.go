package placement

import (
	"context"
	"fmt"
	"net/http"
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

func TestAStoreDeclinesAPlannedCopyWhoseHistoryDoesNotFit(t *testing.T) {
	t.Parallel()
	for _, example := range []string{"node", "raftstore"} {
		t.Run(example, func(t *testing.T) {
			binary, c := harness.BuildExample(t, example), harness.StartCluster(t, localcluster.Config{Replicas: 1, Unpinned: true})
			giver, err := c.Spawn(localcluster.Spec{Role: localcluster.RoleStoreHost, Args: func(p *localcluster.Process) []string {
				p.SetBinary(binary)
				return []string{"-id=1", "-first", "-data", p.DataDir, "-listen", p.Addr, "-http", p.HTTPAddr, "-endpoints", c.Endpoints()[0]}
			}})
			require.NoError(t, err)
			c.AwaitStore(1, func(s client.Store) bool { return s.TakesOrders })
			const valueBytes = 1000
			for range 10 {
				require.Eventually(t, func() bool {
					put, _ := http.NewRequestWithContext(t.Context(), http.MethodPut, "http://"+giver.HTTPAddr+"/keys/k", strings.NewReader(strings.Repeat("v", valueBytes)))
					response, err := http.DefaultClient.Do(put)
					return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
				}, harness.Patience, 10*time.Millisecond)
			}

			require.NoError(t, harness.ErrorOf(c.Client.RegisterFolder(t.Context(), client.Store{ID: 2, Address: "127.0.0.1:1"}, client.Folder{Replicated: example == "raftstore"})))
			var running sync.WaitGroup
			t.Cleanup(running.Wait)
			running.Go(func() {
				_ = c.Client.RunStore(t.Context(), client.StoreConfig{
					ID: 2, Obey: func(context.Context, client.Order) error { return nil },
					Capacity: func() (uint64, uint64, error) { return 5 * valueBytes, 5 * valueBytes, nil },
				})
			})
			c.AwaitStore(2, func(s client.Store) bool { return s.TakesOrders })
			var id uint64
			require.Eventually(t, func() bool {
				span, _ := c.Client.Locate(t.Context(), []byte("k"))
				id, err = c.Client.AddOrder(t.Context(), client.Order{Region: span.Region, Purpose: "drain", Steps: []client.Step{{Kind: client.AddPeer, Store: 2}}})
				return err == nil
			}, harness.Patience, 10*time.Millisecond)
			ctx, cancel := context.WithTimeout(t.Context(), harness.Patience)
			defer cancel()
			ended, err := c.Client.AwaitOrder(ctx, id)
			require.NoError(t, err)
			require.Contains(t, ended.Detail, "more than the 4500 bytes that store 2 has room for")
		})
	}
}

func TestCopiesThatGoToOneStoreFitTogether(t *testing.T) {
	t.Parallel()
	const roomMiB, historyMiB, regions = 50, 20, 4
	c := harness.StartCluster(t, localcluster.Config{Replicas: 1, Unpinned: true})
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	verdicts := make(chan error, regions)
	// No copy ever arrives, so those that are let through stay on their way.
	obey := func(ctx context.Context, o client.Order) error {
		err := c.Client.CheckRoom(ctx, &o, func(yield func(region.Change) error) error {
			return yield(region.Change{Value: make([]byte, historyMiB<<20)})
		})
		if verdicts <- err; err == nil {
			<-ctx.Done()
		}
		return err
	}
	for id := uint64(1); id <= 2; id++ {
		require.NoError(t, c.Client.RegisterStore(t.Context(), client.Store{ID: id, Address: "127.0.0.1:1"}))
		running.Go(func() {
			_ = c.Client.RunStore(t.Context(), client.StoreConfig{ID: id, Obey: obey, Capacity: func() (uint64, uint64, error) { return roomMiB << 20, roomMiB << 20, nil }})
		})
		c.AwaitStore(id, func(s client.Store) bool { return s.TakesOrders })
	}
	var orders []client.Order
	for i := range uint64(regions) {
		r := harness.RegionOf(i+1, fmt.Sprint(i), fmt.Sprint(i+1), 1, 1)
		harness.Announce(t, c.Client, r)
		orders = append(orders, client.Order{Region: r, Purpose: "drain", Steps: []client.Step{{Kind: client.AddPeer, Store: 2}}})
	}
	added, err := c.Client.AddOrders(t.Context(), orders)
	require.NoError(t, err)
	admitted := 0
	for _, order := range added {
		require.NoError(t, order.Err)
		if err := <-verdicts; err == nil {
			admitted++
		} else {
			require.ErrorContains(t, err, "beside the copies that are on their way")
		}
	}
	require.Equal(t, 2, admitted)
}
