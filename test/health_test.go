package test

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/status"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/sim"
)

// awaitVerdict waits until the command, the dashboard and the metrics all find a problem with some text, or with "" none.
func (c *cluster) awaitVerdict(problem string) {
	c.t.Helper()
	says := func(answer string) bool {
		var verdict struct{ Healthy bool }
		return json.Unmarshal([]byte(answer), &verdict) == nil && verdict.Healthy == (problem == "") && strings.Contains(answer, problem)
	}
	require.Eventually(c.t, func() bool {
		leader := c.leader()
		_, printed, _ := run(c.t, c.aimed("status", "--json")...)
		_, overview := get(c.t, nil, "http://"+leader.HTTPAddr+"/overview")
		return says(printed) && says(overview) && strings.Contains(scrape(c.t, leader), "\nquarry_healthy 1") == (problem == "")
	}, patience, 100*time.Millisecond, problem)
}

func TestAFeedServerIsMissedUnlessItStoppedCleanly(t *testing.T) {
	t.Parallel()
	c := startWithSimulatedStores(t)
	c.awaitVerdict("")
	var feeds []*localcluster.Process
	for range 3 {
		feed, err := c.StartFeed()
		require.NoError(t, err)
		feeds = append(feeds, feed)
		require.Eventually(t, func() bool { return strings.Contains(c.quarry("status"), feed.Addr) }, patience, 10*time.Millisecond)
	}
	stopped, returning, gone := feeds[0], feeds[1], feeds[2]
	stopped.Stop()
	require.NotContains(t, c.quarry("status"), stopped.Addr)
	returning.Kill()
	gone.Kill()
	c.awaitVerdict("`quarry dismiss " + returning.Addr)

	// A backup makes a snapshot, from which the replicas then start.
	c.quarry("backup", t.TempDir()+"/backup")
	for _, p := range c.Replicas {
		p.Stop()
		require.NoError(t, p.Start())
		c.waitHealthy()
	}
	c.awaitVerdict("`quarry dismiss " + gone.Addr)
	require.NoError(t, returning.Start())
	c.quarry("dismiss", gone.Addr)
	fails(t, "no feed server", c.aimed("dismiss", gone.Addr)...)
	c.awaitVerdict("")

	c.inject("pause", "store_host")
	c.awaitVerdict("No store has reported")
	c.inject("resume", "store_host")
}

func TestARefusalCarriesTheLeadersAddress(t *testing.T) {
	c := startCluster(t, localcluster.Config{})
	c.quarry("member", "transfer", "1")
	conn, err := dial.GRPC(c.Replicas[1].Addr, nil, security.Replica)
	require.NoError(t, err)
	defer conn.Close()
	require.Eventually(t, func() bool {
		_, err := quarryv1.NewMapServiceClient(conn).AllocateIds(t.Context(), &quarryv1.AllocateIdsRequest{Count: 1})
		details := status.Convert(err).Details()
		return len(details) == 1 && details[0].(*quarryv1.Refusal).GetLeaderAddress() == c.leader().Addr
	}, patience, 10*time.Millisecond)
}

// startWithSimulatedStores starts two feed servers, and stores that send 300 heartbeats a second.
func startWithSimulatedStores(t *testing.T) *cluster {
	dir := t.TempDir()
	c := startCluster(t, localcluster.Config{Dir: dir})
	for range 2 {
		_, err := c.StartFeed()
		require.NoError(t, err)
	}
	require.NoError(t, os.WriteFile(filepath.Join(dir, "stores.json"), []byte(`{"Stores": 3, "Hosts": 1, "Regions": 3000}`), 0o600))
	ctx, cancel := context.WithCancel(t.Context())
	ready, ended := make(chan struct{}), make(chan error, 1)
	go func() { ended <- sim.Demo(ctx, c.Cluster, sim.DemoConfig{Dir: dir}, func() { close(ready) }, nil) }()
	select {
	case <-ready:
	case err := <-ended:
		require.FailNow(t, "the stores did not start", "%v", err)
	}
	t.Cleanup(func() {
		cancel()
		require.NoError(t, <-ended)
	})
	return c
}

// inject acts on the processes that have the target as their role or as one of their addresses.
func (c *cluster) inject(action, target string) {
	for _, p := range c.Processes() {
		if target != p.Role && target != p.Addr && target != p.HTTPAddr {
			continue
		}
		switch action {
		case "kill":
			p.Kill()
		case "start":
			require.NoError(c.t, p.Start())
		case "pause":
			p.Pause()
		case "resume":
			p.Resume()
		default:
			require.FailNow(c.t, "unknown action", action)
		}
	}
}
