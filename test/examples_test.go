package test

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
)

func buildExample(t *testing.T, name string) (binary string) {
	binary = filepath.Join(t.TempDir(), name)
	output(t, exec.CommandContext(t.Context(), "go", "build", "-o", binary, "../examples/"+name))
	return binary
}

func TestTheExampleNodeKeepsAKeyAsItIsNamed(t *testing.T) {
	t.Parallel()
	o := startOwners(t, buildExample(t, "node"), 0)
	paths := []string{"", "%2E", "%2E%2E", "a/b", "a//b", "a/./b"}
	for _, method := range []string{http.MethodPut, http.MethodGet} {
		for _, path := range paths {
			var answer string
			o.await("an answer through a node that redirects", func() bool {
				var status int
				status, answer = o.request(http.DefaultClient, method, 2, "/keys/"+path, "of "+path)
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
	o := startOwners(t, buildExample(t, "node"), 0)
	o.await("node 2 to have the region", func() bool {
		spans := o.spans()
		if len(spans) == 0 {
			return false
		}
		steps := client.MoveSteps(&spans[0].Region, []uint64{2}, 2)
		_, _ = o.client().AddOrder(t.Context(), client.Order{Region: spans[0].Region, Steps: steps})
		return len(steps) == 0
	})
	o.nodes[1].Kill()
	o.nodes[2].Kill()
	_, _, err := o.client().ResetRange(t.Context(), region.Range{})
	require.NoError(t, err)
	if wiped {
		startProgram(t, o.binary, "-id=3", "-first", "-data", t.TempDir(), "-endpoints", o.now.Load().Endpoints()[0])
		o.now.Load().awaitStore(3, func(s client.Store) bool { return s.TakesOrders })
	}
	o.startNode(1)
	require.Never(t, func() bool { spans := o.spans(); return len(spans) > 0 && !spans[0].IsGap() }, 2*time.Second, 50*time.Millisecond)
	o.startNode(2)
	o.await("a read", func() bool {
		_, status := o.read(http.DefaultClient, o.keys[0], 1)
		return status == http.StatusOK
	})
}

func TestTheFirstExampleNodeMakesNoRegionAfterARestore(t *testing.T) {
	t.Parallel()
	binary, backup := buildExample(t, "node"), filepath.Join(t.TempDir(), "backup")
	startCluster(t, localcluster.Config{Replicas: 1, Unpinned: true}).quarry("backup", backup)
	c := restored(t, backup)
	require.NoError(t, c.Client.NameStores(t.Context(), []uint64{1}, false))
	said, err := command(t, "", binary, "-id=1", "-first", "-data", t.TempDir(), "-endpoints", c.Endpoints()[0]).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(said), "the cluster has been restored")
}

func TestTheSmallExampleStoreAdmitsItsLostHistory(t *testing.T) {
	t.Parallel()
	binary := buildExample(t, "store")
	const overlapping, renamed = "if it starts before its predecessor stops", "under a new ID after a give-up"
	for _, name := range []string{"after a reset", overlapping, renamed} {
		overlap, id := name == overlapping, "1"
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, localcluster.Config{Replicas: 1, Unpinned: true})
			start := func() (*exec.Cmd, io.Writer) {
				store := command(t, "", binary, "-id", id, "-endpoints", c.Replicas[0].Addr)
				input, err := store.StdinPipe()
				require.NoError(t, errors.Join(err, store.Start()))
				return store, input
			}
			awaitKeys := func(count uint64) {
				require.Eventually(t, func() bool {
					span, err := c.Client.Locate(t.Context(), nil)
					return err == nil && !span.IsGap() && span.Keys == count
				}, patience, 10*time.Millisecond)
			}
			first, input := start()
			awaitKeys(0)
			var next io.Writer
			if overlap {
				_, next = start()
				time.Sleep(500 * time.Millisecond)
			}
			_, before := c.issue()
			fmt.Fprintln(input, "lost value")
			awaitKeys(1)
			require.NoError(t, first.Process.Kill())
			if _ = first.Wait(); name == renamed {
				require.Eventually(t, func() bool { return c.Client.GiveUpStore(t.Context(), 1) == nil }, 30*time.Second+patience, time.Second)
				id = "2"
			}
			if !overlap {
				c.quarry("reset-range", "--all", "--yes")
				_, next = start()
			}
			fmt.Fprintln(next, "a value\nb value")
			awaitKeys(2)

			_, err := c.StartFeed()
			require.NoError(t, err)
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			feed, err := c.Client.Subscribe(ctx, client.SubscribeOptions{After: before})
			if _, now := c.issue(); err == nil {
				_, err = readThrough(feed, now)
			}
			require.ErrorIs(t, err, client.ErrExpired)
		})
	}
}
