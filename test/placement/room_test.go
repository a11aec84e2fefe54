package placement

import (
	"context"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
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
