package test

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
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
)

// program is a process that a test kills and pauses.
type program struct {
	t    *testing.T
	line []string
	cmd  *exec.Cmd
}

func startProgram(t *testing.T, line ...string) *program {
	p := &program{t: t, line: line}
	require.NoError(t, p.Start())
	return p
}

func (p *program) Start() error {
	// It runs for as long as the test, which may outlast patience.
	prepared := command(p.t, "", p.line[0])
	cmd := exec.CommandContext(p.t.Context(), prepared.Path, p.line[1:]...)
	p.cmd, cmd.Env, cmd.Stderr = cmd, prepared.Env, p.t.Output()
	p.t.Cleanup(func() { _ = cmd.Wait() })
	return cmd.Start()
}

func (p *program) Kill() {
	require.NoError(p.t, p.cmd.Process.Kill())
	require.ErrorContains(p.t, p.cmd.Wait(), "killed", "%s had failed by itself", p.line)
}

func (p *program) Pause()  { require.NoError(p.t, p.cmd.Process.Signal(syscall.SIGSTOP)) }
func (p *program) Resume() { require.NoError(p.t, p.cmd.Process.Signal(syscall.SIGCONT)) }

// nodeCluster has examples/node for its stores, and a planner that keeps running.
type nodeCluster struct {
	*cluster
	binary  string
	nodes   []*program
	planner *program
}

const nodeKeys = 400

func startNodes(t *testing.T, replicas int) *nodeCluster {
	c := &nodeCluster{binary: filepath.Join(t.TempDir(), "node")}
	output(t, exec.CommandContext(t.Context(), "go", "build", "-o", c.binary, "../examples/node"))
	c.cluster = startCluster(t, localcluster.Config{Replicas: replicas, Unpinned: true})
	_, err := c.StartFeed()
	require.NoError(t, err)
	c.addNode("-first")
	c.addNode()
	c.addNode()
	for key := range nodeKeys {
		require.Eventually(t, func() bool { return c.request(http.MethodPut, key) != "" }, patience, time.Millisecond)
	}
	c.planner = startProgram(t, append([]string{"quarry"}, c.aimed("rebalance", "--apply", "--keep-running", "--peers=1", "--split-above=200B")...)...)
	c.awaitEven(3)
	return c
}

func (c *nodeCluster) addNode(flags ...string) {
	line := []string{c.binary, fmt.Sprint("-id=", len(c.nodes)+1), "-data", c.t.TempDir(), "-endpoints", strings.Join(c.Endpoints(), ",")}
	c.nodes = append(c.nodes, startProgram(c.t, append(line, flags...)...))
}

// request sends a request for a key to any node, and returns the answer, or nothing if it fails. All values are as long.
func (c *nodeCluster) request(method string, key int) string {
	ctx, cancel := context.WithTimeout(c.t.Context(), 2*time.Second)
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
		c.t.Errorf("%s has no value", url)
	}
	if body, err := io.ReadAll(response.Body); err == nil && response.StatusCode == http.StatusOK {
		return string(body)
	}
	return ""
}

// awaitEven waits until so many stores hold all regions evenly, each region once, with no order left.
func (c *nodeCluster) awaitEven(stores int) {
	require.Eventually(c.t, func() bool {
		size, sizeErr := c.Client.Size(c.t.Context(), region.Range{})
		orders, ordersErr := c.Client.Orders(c.t.Context())
		totals, _, err := c.Client.StoreTotals(c.t.Context())
		totals = slices.DeleteFunc(totals, func(total region.StoreTotal) bool { return total.PeerRegions == 0 })
		return sizeErr == nil && ordersErr == nil && err == nil && !size.HasGaps && len(orders) == 0 && len(totals) == stores &&
			!slices.ContainsFunc(totals, func(total region.StoreTotal) bool {
				return total.PeerRegions != total.LeaderRegions || math.Abs(float64(total.PeerBytes)*float64(stores)/float64(size.Bytes)-1) > 0.08
			})
	}, patience, 50*time.Millisecond)
}

// copyThrough applies a feed to a copy until it has passed a timestamp, and returns each change's timestamp.
func copyThrough(feed *client.Subscription, copied map[string]region.Change, last region.Timestamp) (seen map[string]bool, err error) {
	seen = map[string]bool{}
	for batch := (client.Batch{}); err == nil && batch.Resolved < last; {
		batch, err = feed.Next()
		for _, change := range batch.Changes {
			if seen[fmt.Sprintln(uint64(change.Timestamp))] = true; change.Timestamp > copied[string(change.Key)].Timestamp {
				change.Value = slices.Clone(change.Value)
				copied[string(change.Key)] = change
			}
		}
	}
	return seen, err
}

func (c *nodeCluster) subscribe() *client.Subscription {
	ctx, cancel := context.WithTimeout(c.t.Context(), 4*patience)
	c.t.Cleanup(cancel)
	feed, err := c.Client.Subscribe(ctx, client.SubscribeOptions{Contents: true})
	require.NoError(c.t, err)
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
			every(writing, 10*time.Millisecond, func() { acknowledged.Store(c.request(http.MethodPut, rand.IntN(nodeKeys)), true) })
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
			}{c.leader(), c.planner, c.nodes[rng.IntN(len(c.nodes))]}[pick/2]
			time.Sleep(time.Duration(rng.IntN(300)) * time.Millisecond)
			if pick%2 == 0 {
				victim.Kill()
				require.NoError(t, victim.Start())
			} else {
				victim.Pause()
				time.Sleep(time.Second)
				victim.Resume()
			}
			c.waitHealthy()
		}
	}
	// A slow planner keeps orders going through the faults.
	c.planner.Kill()
	c.planner = startProgram(t, append(c.planner.line, "--rate=2")...)
	c.addNode()
	disturb()
	c.awaitEven(4)
	c.quarry("store", "drain", "2")
	disturb()
	c.awaitEven(3)
	c.quarry("store", "remove", "2")
	require.Error(t, c.nodes[1].cmd.Wait(), "a store that is removed stops")
	stop()
	writers.Wait()

	_, now := c.issue()
	copied := map[string]region.Change{}
	seen, err := copyThrough(feed, copied, now)
	require.NoError(t, err)
	for timestamp := range acknowledged.Range {
		require.True(t, timestamp == "" || seen[timestamp.(string)], "the feed lacks the write at %s", timestamp)
	}
	require.Len(t, copied, nodeKeys)
	for key := range nodeKeys {
		var value string
		require.Eventually(t, func() bool { value = c.request(http.MethodGet, key); return value != "" }, patience, time.Millisecond)
		require.Equal(t, value, string(copied[fmt.Sprintf("k%03d", key)].Value))
	}
}

func (c *nodeCluster) hasOrderForEachRegionOf(store uint64) bool {
	orders, err := c.Client.Orders(c.t.Context())
	require.NoError(c.t, err)
	for span, err := range c.Client.Scan(c.t.Context(), region.Range{}, region.Filter{}) {
		require.NoError(c.t, err)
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
	_, now := c.issue()
	_, err := readThrough(feed, now)
	require.NoError(t, err)
	c.nodes[2].Kill()
	fails(t, "is not down", c.aimed("store", "remove", "3")...)
	require.Eventually(t, func() bool { return strings.Contains(c.quarry("stores"), "down") }, patience, 100*time.Millisecond)
	fails(t, "is down or takes no orders", c.aimed("store", "drain", "3")...)
	fails(t, "--give-up-keys", c.aimed("store", "remove", "3")...)
	// The planner runs throughout, and may have given each of the store's regions an order just as it died.
	cause := "its leader is down"
	if c.hasOrderForEachRegionOf(3) {
		cause += "|an order for it waits for a store that is down"
	}
	require.Regexp(t, "Held up: .*("+cause+")", c.quarry("rebalance"))

	c.quarry("store", "remove", "3", "--give-up-keys")
	c.quarry("survey", "--give-up-keys")
	_, now = c.issue()
	_, err = readThrough(feed, now)
	require.ErrorIs(t, err, client.ErrExpired)
	c.awaitEven(2)
	feed = c.subscribe()
	for key := range nodeKeys {
		require.Eventually(t, func() bool { return c.request(http.MethodPut, key) != "" }, patience, time.Millisecond)
	}
	_, now = c.issue()
	copied := map[string]region.Change{}
	_, err = copyThrough(feed, copied, now)
	require.NoError(t, err)
	require.Len(t, copied, nodeKeys)
}

func TestTheSmallExampleStoreStartsTwice(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	output(t, exec.CommandContext(t.Context(), "go", "build", "-o", dir, "../examples/store"))
	c := startCluster(t, localcluster.Config{Replicas: 1, Unpinned: true})
	for term := range uint64(2) {
		store := command(t, dir, "./store", "-endpoints", c.Replicas[0].Addr)
		input, err := store.StdinPipe()
		require.NoError(t, err)
		require.NoError(t, store.Start())
		require.Eventually(t, func() bool {
			span, err := c.Client.Locate(t.Context(), nil)
			return err == nil && span.Term == term+1
		}, patience, 10*time.Millisecond)
		require.NoError(t, input.Close())
		require.NoError(t, store.Wait())
	}
}
