package stores

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
)

func TestTheExampleNodeKeepsAKeyAsItIsNamed(t *testing.T) {
	t.Parallel()
	o := harness.StartOwners(t, harness.BuildExample(t, "node"), 0)
	paths := []string{"", "%2E", "%2E%2E", "a/b", "a//b", "a/./b"}
	for _, method := range []string{http.MethodPut, http.MethodGet} {
		for _, path := range paths {
			var answer string
			o.Await("an answer through a node that redirects", func() bool {
				var status int
				status, answer = o.Request(http.DefaultClient, method, 2, "/keys/"+path, "of "+path)
				return status != 0 && status != http.StatusServiceUnavailable
			})
			require.True(t, method == http.MethodPut || answer == "of "+path, "%q has the value %q", path, answer)
		}
	}
}

func TestTheFirstExampleNodeMakesNoRegionAfterAReset(t *testing.T) {
	t.Parallel()
	for name, wiped := range map[string]bool{"on its own folder": false, "on a new one": true} {
		t.Run(name, func(t *testing.T) { firstNodeAfterAReset(t, wiped) })
	}
}

func firstNodeAfterAReset(t *testing.T, wiped bool) {
	t.Parallel()
	o := harness.StartOwners(t, harness.BuildExample(t, "node"), 0)
	o.Await("node 2 to have the region", func() bool {
		spans := o.Spans()
		if len(spans) == 0 {
			return false
		}
		steps := client.MoveSteps(&spans[0].Region, []uint64{2}, 2)
		_, _ = o.Client().AddOrder(t.Context(), client.Order{Region: spans[0].Region, Steps: steps})
		return len(steps) == 0
	})
	o.Nodes[1].Kill()
	o.Nodes[2].Kill()
	_, _, err := o.Client().ResetRange(t.Context(), region.Range{})
	require.NoError(t, err)
	if wiped {
		harness.StartProgram(t, o.Binary, "-id=3", "-first", "-data", t.TempDir(), "-endpoints", o.Now.Load().Endpoints()[0])
		o.Now.Load().AwaitStore(3, func(s client.Store) bool { return s.TakesOrders })
	}
	o.StartNode(1)
	require.Never(t, func() bool { spans := o.Spans(); return len(spans) > 0 && !spans[0].IsGap() }, 2*time.Second, 50*time.Millisecond)
	o.StartNode(2)
	o.Await("a read", func() bool {
		_, status := o.Read(http.DefaultClient, o.Keys[0], 1)
		return status == http.StatusOK
	})
}

func TestTheFirstExampleNodeMakesNoRegionAfterARestore(t *testing.T) {
	t.Parallel()
	binary, backup := harness.BuildExample(t, "node"), filepath.Join(t.TempDir(), "backup")
	old := harness.StartCluster(t, localcluster.Config{Replicas: 1, Unpinned: true})
	old.Quarry("backup", backup)
	old.Lose()
	c := harness.Restored(t, backup)
	require.NoError(t, c.Client.NameStores(t.Context(), []uint64{1}, false))
	said, err := harness.Command(t, "", binary, "-id=1", "-first", "-data", t.TempDir(), "-endpoints", c.Endpoints()[0]).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(said), "the cluster has been restored")
}

func TestTheSmallExampleStoreAdmitsItsLostHistory(t *testing.T) {
	t.Parallel()
	binary := harness.BuildExample(t, "store")
	const overlapping, renamed = "if it starts before its predecessor stops", "under a new ID after a give-up"
	for _, name := range []string{"after a reset", overlapping, renamed} {
		overlap, id := name == overlapping, "1"
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := harness.StartCluster(t, localcluster.Config{Replicas: 1, Unpinned: true})
			start := func() (*exec.Cmd, io.Writer) {
				store := harness.Command(t, "", binary, "-id", id, "-endpoints", c.Replicas[0].Addr)
				input, err := store.StdinPipe()
				require.NoError(t, errors.Join(err, store.Start()))
				return store, input
			}
			awaitKeys := func(count uint64) {
				require.Eventually(t, func() bool {
					span, err := c.Client.Locate(t.Context(), nil)
					return err == nil && !span.IsGap() && span.Keys == count
				}, harness.Patience, 10*time.Millisecond)
			}
			first, input := start()
			awaitKeys(0)
			var next io.Writer
			if overlap {
				_, next = start()
				time.Sleep(500 * time.Millisecond)
			}
			_, before := c.HandOut()
			fmt.Fprintln(input, "lost value")
			awaitKeys(1)
			require.NoError(t, first.Process.Kill())
			if _ = first.Wait(); name == renamed {
				require.Eventually(t, func() bool { return c.Client.GiveUpStore(t.Context(), 1) == nil }, 30*time.Second+harness.Patience, time.Second)
				id = "2"
			}
			if !overlap {
				c.Quarry("reset-range", "--all", "--yes")
				_, next = start()
			}
			fmt.Fprintln(next, "a value\nb value")
			awaitKeys(2)

			_, err := c.StartFeed()
			require.NoError(t, err)
			ctx, cancel := context.WithTimeout(t.Context(), harness.Patience)
			defer cancel()
			feed, err := c.Client.Subscribe(ctx, client.SubscribeOptions{After: before})
			if _, now := c.HandOut(); err == nil {
				_, err = harness.ReadThrough(feed, now)
			}
			require.ErrorIs(t, err, client.ErrExpired)
		})
	}
}
