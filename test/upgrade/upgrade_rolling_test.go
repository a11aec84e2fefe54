//go:build upgrade

package upgrade

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/replica/state"
	"quarry.example/quarry/server/test/harness"
)

// One key is in each of two regions.
var rollingKeys = []string{"a", "z"}

// traffic writes rising numbers to keys on example nodes, reads them back, and has subscribers follow them.
type traffic struct {
	*harness.Rig

	mu sync.Mutex
	// confirmed has the confirmed writes by timestamp, as "key=value", and newest each key's last timestamp.
	confirmed map[region.Timestamp]string
	newest    map[string]region.Timestamp
	followers []*follower
}

// follower is what one "quarry watch" has printed.
type follower struct {
	changes  map[region.Timestamp]string
	resolved region.Timestamp
}

// request is answered by any node. It has failed if the answer is empty.
func (tr *traffic) request(ctx context.Context, method, key, value string, turn int) (answer string) {
	stores, err := tr.Client.Stores(ctx)
	if err != nil || len(stores) == 0 {
		return ""
	}
	request, _ := http.NewRequestWithContext(ctx, method, "http://"+stores[turn%len(stores)].Labels["http"]+"/keys/"+key, strings.NewReader(value))
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	assert.NotEqual(tr.T, http.StatusNotFound, response.StatusCode, "%s has no value", key)
	if body, err := io.ReadAll(response.Body); err == nil && response.StatusCode == http.StatusOK {
		return strings.TrimSpace(string(body))
	}
	return ""
}

func (tr *traffic) write(ctx context.Context, key string) {
	sent, saved := 0, 0
	harness.Every(ctx, 5*time.Millisecond, func() {
		sent++
		if commit, err := strconv.ParseUint(tr.request(ctx, http.MethodPut, key, fmt.Sprint(sent), sent), 10, 64); err == nil {
			tr.mu.Lock()
			assert.Greater(tr.T, region.Timestamp(commit), tr.newest[key])
			saved, tr.newest[key], tr.confirmed[region.Timestamp(commit)] = sent, region.Timestamp(commit), fmt.Sprint(key, "=", sent)
			tr.mu.Unlock()
		}
		if saved == 0 {
			return
		}
		if read, err := strconv.Atoi(tr.request(ctx, http.MethodGet, key, "", sent+1)); err == nil {
			assert.True(tr.T, saved <= read && read <= sent, "%s is %d, after %d was confirmed and %d sent", key, read, saved, sent)
		}
	})
}

// follow runs a subscriber to the end of the test. It checks each key's order, and that nothing follows its resolved timestamp.
func (tr *traffic) follow(binary, name string) {
	tr.Quarry("subscription", "create", name)
	f, cmd := &follower{changes: map[region.Timestamp]string{}}, exec.CommandContext(tr.T.Context(), binary, tr.Aimed("watch", "--consume", "--name", name, "--resolved-every=0s")...)
	tr.followers, cmd.Stderr = append(tr.followers, f), tr.T.Output()
	stdout, err := cmd.StdoutPipe()
	require.NoError(tr.T, err)
	require.NoError(tr.T, cmd.Start())
	var reading sync.WaitGroup
	tr.T.Cleanup(func() { reading.Wait(); _ = cmd.Wait() })
	reading.Go(func() {
		last := map[string]region.Timestamp{}
		for lines := bufio.NewScanner(stdout); lines.Scan(); {
			var line struct {
				Key, Value          string
				Timestamp, Resolved region.Timestamp `json:",string"`
			}
			assert.NoError(tr.T, json.Unmarshal(lines.Bytes(), &line))
			tr.mu.Lock()
			if f.resolved = max(f.resolved, line.Resolved); line.Key != "" {
				assert.Greater(tr.T, line.Timestamp, max(f.resolved, last[line.Key]), name)
				last[line.Key], f.changes[line.Timestamp] = line.Timestamp, line.Key+"="+line.Value
			}
			tr.mu.Unlock()
		}
	})
}

// progress waits until each key has been written again, and each subscriber is past that. They must have every confirmed write.
func (tr *traffic) progress() {
	tr.T.Helper()
	_, now := tr.HandOut()
	var through region.Timestamp
	require.Eventually(tr.T, func() bool {
		tr.mu.Lock()
		defer tr.mu.Unlock()
		if through == 0 && !slices.ContainsFunc(rollingKeys, func(key string) bool { return tr.newest[key] <= now }) {
			through = slices.Max(slices.Collect(maps.Values(tr.newest)))
		}
		return through != 0 && !slices.ContainsFunc(tr.followers, func(f *follower) bool { return f.resolved < through })
	}, harness.Patience, 10*time.Millisecond)
	tr.mu.Lock()
	defer tr.mu.Unlock()
	for _, f := range tr.followers {
		for timestamp, write := range tr.confirmed {
			if timestamp <= f.resolved {
				require.Equal(tr.T, write, f.changes[timestamp])
			}
		}
	}
}

// moveLast has a build of the command move the last key's region to the other store.
func (tr *traffic) moveLast(binary string) {
	tr.T.Helper()
	span, err := tr.Client.Locate(tr.T.Context(), []byte("z"))
	require.NoError(tr.T, err)
	harness.Output(tr.T, exec.CommandContext(tr.T.Context(), binary, tr.Aimed("order", "move", fmt.Sprint(span.ID), fmt.Sprint(span.Leader), fmt.Sprint(3-span.Leader), "--timeout", harness.Patience.String())...))
	tr.progress()
}

func TestUpgradeEveryProcessInTurnUnderLoad(t *testing.T) {
	t.Parallel()
	oldQuarry, oldNode := lastRelease.program(t, "./cmd/quarry"), lastRelease.program(t, "./examples/node")
	newQuarry, newNode := harness.Command(t, "", "quarry").Path, harness.BuildExample(t, "node")
	c := harness.StartCluster(t, localcluster.Config{Binary: oldQuarry, Unpinned: true})
	for _, start := range []func() (*localcluster.Process, error){c.StartGateway, c.StartGateway, c.StartFeed, c.StartFeed} {
		_, err := start()
		require.NoError(t, err)
	}
	tr := &traffic{Rig: c, confirmed: map[region.Timestamp]string{}, newest: map[string]region.Timestamp{}}
	tr.follow(oldQuarry, "old")
	tr.follow(newQuarry, "new")
	var nodes []*harness.Program
	for id := range 2 {
		nodes = append(nodes, harness.StartProgram(t, oldNode, fmt.Sprint("-id=", id+1), fmt.Sprint("-first=", id == 0), "-data", t.TempDir(), "-endpoints", strings.Join(c.Endpoints(), ",")))
	}
	var writers sync.WaitGroup
	t.Cleanup(writers.Wait)
	for _, key := range rollingKeys {
		writers.Go(func() { tr.write(t.Context(), key) })
	}
	tr.progress()
	require.Eventually(t, func() bool {
		stores, _ := c.Client.Stores(t.Context())
		return len(stores) == 2 && stores[0].TakesOrders && stores[1].TakesOrders
	}, harness.Patience, 10*time.Millisecond)
	first, err := c.Client.Locate(t.Context(), nil)
	require.NoError(t, err)
	c.Quarry("order", "split", fmt.Sprint(first.ID), "m")
	tr.moveLast(oldQuarry)

	current, err := os.Executable()
	require.NoError(t, err)
	for i, p := range c.Processes() {
		p.Stop()
		p.SetBinary(current)
		require.NoError(t, p.Start())
		c.WaitHealthy()
		if i < len(c.Replicas) {
			c.Quarry("member", "transfer", fmt.Sprint(i+1))
		}
		tr.moveLast([]string{oldQuarry, newQuarry}[i%2])
		require.Equal(t, i >= len(c.Replicas)-1, clusterVersion(c) == state.Newest)
	}

	// An old store starts again on the new replicas, and then each is upgraded.
	for i, binary := range []string{oldNode, oldNode, newNode, newNode} {
		node := nodes[i%2]
		require.NoError(t, node.Cmd.Process.Signal(syscall.SIGTERM))
		require.NoError(t, node.Cmd.Wait())
		node.Line[0] = binary
		require.NoError(t, node.Start())
		tr.progress()
	}
	c.Quarry("survey")
	tr.moveLast(newQuarry)
}
