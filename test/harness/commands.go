package harness

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/sim"
)

// Keeps requires that a file is the same after something has been tried.
func Keeps(t *testing.T, path string, try func()) {
	t.Helper()
	before, err := os.ReadFile(path)
	require.NoError(t, err)
	try()
	after, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, before, after)
}

// Column returns one field of each line of a command's JSON.
func (c *Rig) Column(field string, args ...string) string {
	c.T.Helper()
	var values []string
	for line := range strings.Lines(c.Quarry(append(args, "--json")...)) {
		var row map[string]json.RawMessage
		require.NoError(c.T, json.Unmarshal([]byte(line), &row))
		values = append(values, string(row[field]))
	}
	return strings.Join(values, " ")
}

// AwaitVerdict waits until the command, the dashboard and the metrics all find a problem with some text, or with "" none.
func (c *Rig) AwaitVerdict(problem string) {
	c.T.Helper()
	says := func(answer string) bool {
		var verdict struct{ Healthy bool }
		return json.Unmarshal([]byte(answer), &verdict) == nil && verdict.Healthy == (problem == "") && strings.Contains(answer, problem)
	}
	require.Eventually(c.T, func() bool {
		leader := c.AwaitLeader()
		_, printed, _ := Run(c.T, c.Aimed("status", "--json")...)
		_, overview := Get(c.T, nil, "http://"+leader.HTTPAddr+"/overview")
		return says(printed) && says(overview) && strings.Contains(Scrape(c.T, leader), "\nquarry_healthy 1") == (problem == "")
	}, Patience, 100*time.Millisecond, problem)
}

// StartWithSimulatedStores starts two feed servers, and stores that send 300 heartbeats a second.
func StartWithSimulatedStores(t *testing.T) *Rig {
	dir := t.TempDir()
	c := StartCluster(t, localcluster.Config{Dir: dir})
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

// Inject acts on the processes that have the target as their role or as one of their addresses.
func (c *Rig) Inject(action, target string) {
	for _, p := range c.Processes() {
		if target != p.Role && target != p.Addr && target != p.HTTPAddr {
			continue
		}
		switch action {
		case "kill":
			p.Kill()
		case "start":
			require.NoError(c.T, p.Start())
		case "pause":
			p.Pause()
		case "resume":
			p.Resume()
		default:
			require.FailNow(c.T, "unknown action", action)
		}
	}
}

// Typed runs a command line.
func (c *Rig) Typed(line string) string {
	c.T.Helper()
	return c.Quarry(strings.Fields(line)...)
}

func (c *Rig) RepeatUntil(line string, done func(printed string) bool) {
	c.T.Helper()
	for deadline := time.Now().Add(Patience); ; time.Sleep(50 * time.Millisecond) {
		printed := c.Typed(line)
		if done(printed) {
			return
		}
		require.True(c.T, time.Now().Before(deadline), "%s:\n%s", line, printed)
	}
}

// AwaitAdvice returns what the status says, once that has the given words.
func (c *Rig) AwaitAdvice(words string) (table string) {
	c.T.Helper()
	require.Eventually(c.T, func() bool {
		_, table, _ = Run(c.T, c.Aimed("status")...)
		return strings.Contains(table, words)
	}, Patience, 10*time.Millisecond)
	return table
}

// RestartAfterACrash is a power cut, unless the replicas keep their memory.
func RestartAfterACrash(t *testing.T, replicas ...*localcluster.Process) {
	for _, p := range replicas {
		p.Kill()
	}
	for _, p := range replicas {
		require.NoError(t, p.Start())
	}
}
