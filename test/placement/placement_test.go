package placement

import (
	"context"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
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

// nodeCluster has examples/node for its stores, and a planner that keeps running.
type nodeCluster struct {
	*harness.Rig
	binary  string
	nodes   []*harness.Program
	planner *harness.Program
}

const nodeKeys = 400

func startNodes(t *testing.T, replicas int) *nodeCluster {
	c := &nodeCluster{binary: filepath.Join(t.TempDir(), "node")}
	harness.Output(t, exec.CommandContext(t.Context(), "go", "build", "-o", c.binary, "../../examples/node"))
	c.Rig = harness.StartCluster(t, localcluster.Config{Replicas: replicas, Unpinned: true})
	_, err := c.StartFeed()
	require.NoError(t, err)
	c.addNode("-first")
	c.addNode()
	c.addNode()
	for key := range nodeKeys {
		require.Eventually(t, func() bool { return c.request(http.MethodPut, key) != "" }, harness.Patience, time.Millisecond)
	}
	c.planner = harness.StartProgram(t, append([]string{"quarry"}, c.Aimed("rebalance", "--apply", "--keep-running", "--peers=1", "--split-above=200B")...)...)
	c.awaitEven(3)
	return c
}

func (c *nodeCluster) addNode(flags ...string) {
	line := []string{c.binary, fmt.Sprint("-id=", len(c.nodes)+1), "-data", c.T.TempDir(), "-endpoints", strings.Join(c.Endpoints(), ",")}
	c.nodes = append(c.nodes, harness.StartProgram(c.T, append(line, flags...)...))
}

// request sends a request for a key to any node, and returns the answer, or nothing if it fails. All values are as long.
func (c *nodeCluster) request(method string, key int) string {
	ctx, cancel := context.WithTimeout(c.T.Context(), 2*time.Second)
	defer cancel()
	stores, err := c.Client.Stores(ctx)
	if err != nil || len(stores) == 0 {
		return ""
	}
	url := fmt.Sprintf("http://%s/keys/k%03d", stores[rand.IntN(len(stores))].Labels["http"], key)
	request, _ := http.NewRequestWithContext(ctx, method, url, strings.NewReader(fmt.Sprintf("%016x", rand.Uint64())))
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	if method == http.MethodGet && response.StatusCode == http.StatusNotFound {
		c.T.Errorf("%s has no value", url)
	}
	if body, err := io.ReadAll(response.Body); err == nil && response.StatusCode == http.StatusOK {
		return string(body)
	}
	return ""
}

// awaitEven waits until so many stores hold all regions evenly, each region once, with no order left.
func (c *nodeCluster) awaitEven(stores int) {
	require.Eventually(c.T, func() bool {
		size, sizeErr := c.Client.Size(c.T.Context(), region.Range{})
		orders, ordersErr := c.Client.Orders(c.T.Context())
		totals, _, err := c.Client.StoreTotals(c.T.Context())
		totals = slices.DeleteFunc(totals, func(total region.StoreTotal) bool { return total.PeerRegions == 0 })
		return sizeErr == nil && ordersErr == nil && err == nil && !size.HasGaps && len(orders) == 0 && len(totals) == stores &&
			!slices.ContainsFunc(totals, func(total region.StoreTotal) bool {
				return total.PeerRegions != total.LeaderRegions || math.Abs(float64(total.PeerBytes)*float64(stores)/float64(size.Bytes)-1) > 0.08
			})
	}, harness.Patience, 50*time.Millisecond)
}

func (c *nodeCluster) subscribe() *client.Subscription {
	ctx, cancel := context.WithTimeout(c.T.Context(), 4*harness.Patience)
	c.T.Cleanup(cancel)
	feed, err := c.Client.Subscribe(ctx, client.SubscribeOptions{Contents: true})
	require.NoError(c.T, err)
	return feed
}

func TestNodesFillAndDrainWhileAnythingIsKilledOrPaused(t *testing.T) {
	t.Parallel()
	c := startNodes(t, 3)
	feed := c.subscribe()
	writing, stop := context.WithCancel(t.Context())
	var acknowledged sync.Map
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stop()
	for range 4 {
		writers.Go(func() {
			harness.Every(writing, 10*time.Millisecond, func() { acknowledged.Store(c.request(http.MethodPut, rand.IntN(nodeKeys)), true) })
		})
	}
	rng := rand.New(rand.NewPCG(1, 0))
	// Each fault waits for orders to be under way, as long as any are still to come.
	disturb := func() {
		for _, pick := range rng.Perm(6) {
			for began := time.Now(); time.Since(began) < 2*time.Second; time.Sleep(5 * time.Millisecond) {
				if orders, _ := c.Client.Orders(t.Context()); len(orders) > 0 {
					break
				}
			}
			victim := []interface {
				Start() error
				Kill()
				Pause()
				Resume()
			}{c.AwaitLeader(), c.planner, c.nodes[rng.IntN(len(c.nodes))]}[pick/2]
			time.Sleep(time.Duration(rng.IntN(300)) * time.Millisecond)
			if pick%2 == 0 {
				victim.Kill()
				require.NoError(t, victim.Start())
			} else {
				victim.Pause()
				time.Sleep(time.Second)
				victim.Resume()
			}
			c.WaitHealthy()
		}
	}
	// A slow planner keeps orders going through the faults.
	c.planner.Kill()
	c.planner = harness.StartProgram(t, append(c.planner.Line, "--rate=2")...)
	c.addNode()
	disturb()
	c.awaitEven(4)
	c.Quarry("store", "drain", "2")
	disturb()
	c.awaitEven(3)
	c.Quarry("store", "remove", "2")
	require.Error(t, c.nodes[1].Cmd.Wait(), "a store that is removed stops")
	stop()
	writers.Wait()

	_, now := c.HandOut()
	copied := map[string]region.Change{}
	seen, err := harness.CopyThrough(feed, copied, now)
	require.NoError(t, err)
	for timestamp := range acknowledged.Range {
		require.True(t, timestamp == "" || seen[timestamp.(string)], "the feed lacks the write at %s", timestamp)
	}
	require.Len(t, copied, nodeKeys)
	for key := range nodeKeys {
		var value string
		require.Eventually(t, func() bool { value = c.request(http.MethodGet, key); return value != "" }, harness.Patience, time.Millisecond)
		require.Equal(t, value, string(copied[fmt.Sprintf("k%03d", key)].Value))
	}
}

func (c *nodeCluster) hasOrderForEachRegionOf(store uint64) bool {
	orders, err := c.Client.Orders(c.T.Context())
	require.NoError(c.T, err)
	for span, err := range c.Client.Scan(c.T.Context(), region.Range{}, region.Filter{}) {
		require.NoError(c.T, err)
		if span.Leader == store && !slices.ContainsFunc(orders, func(o client.Order) bool { return o.Region.ID == span.ID || o.Other.ID == span.ID }) {
			return false
		}
	}
	return true
}

func TestFeedsGoOnOnceTheKeysOfALostStoreAreGivenUp(t *testing.T) {
	t.Parallel()
	c := startNodes(t, 1)
	feed := c.subscribe()
	_, now := c.HandOut()
	_, err := harness.ReadThrough(feed, now)
	require.NoError(t, err)
	c.nodes[2].Kill()
	harness.Fails(t, "is not down", c.Aimed("store", "remove", "3")...)
	require.Eventually(t, func() bool { return strings.Contains(c.Quarry("stores"), "down") }, harness.Patience, 100*time.Millisecond)
	harness.Fails(t, "its leader is down", c.Aimed("store", "drain", "3")...)
	harness.Fails(t, "--give-up-keys", c.Aimed("store", "remove", "3")...)
	// The planner runs throughout, and may have given each of the store's regions an order just as it died.
	cause := "its leader is down"
	if c.hasOrderForEachRegionOf(3) {
		cause += "|an order for it waits for a store that is down"
	}
	require.Regexp(t, "Held up: .*("+cause+")", c.Quarry("rebalance"))

	c.Quarry("store", "remove", "3", "--give-up-keys")
	c.Quarry("survey", "--give-up-keys")
	_, now = c.HandOut()
	_, err = harness.ReadThrough(feed, now)
	require.ErrorIs(t, err, client.ErrExpired)
	c.awaitEven(2)
	feed = c.subscribe()
	for key := range nodeKeys {
		require.Eventually(t, func() bool { return c.request(http.MethodPut, key) != "" }, harness.Patience, time.Millisecond)
	}
	_, now = c.HandOut()
	copied := map[string]region.Change{}
	_, err = harness.CopyThrough(feed, copied, now)
	require.NoError(t, err)
	require.Len(t, copied, nodeKeys)
}

func TestTheSmallExampleStoreStartsTwice(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	harness.Output(t, exec.CommandContext(t.Context(), "go", "build", "-o", dir, "../../examples/store"))
	c := harness.StartCluster(t, localcluster.Config{Replicas: 1, Unpinned: true})
	for term := range uint64(2) {
		store := harness.Command(t, dir, "./store", "-endpoints", c.Replicas[0].Addr)
		input, err := store.StdinPipe()
		require.NoError(t, err)
		require.NoError(t, store.Start())
		require.Eventually(t, func() bool {
			span, err := c.Client.Locate(t.Context(), nil)
			return err == nil && span.Term == term+1
		}, harness.Patience, 10*time.Millisecond)
		require.NoError(t, input.Close())
		require.NoError(t, store.Wait())
	}
}
