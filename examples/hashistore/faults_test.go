//go:build linux

package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/tlsfolder"
)

const (
	patience = 2 * time.Minute
	// cutVariable makes the test's program a store. It names a file that has the ID of the one that is cut off from the others.
	cutVariable  = "HASHISTORE_CUT"
	stores, keys = 3, 8
)

func TestMain(m *testing.M) {
	path := os.Getenv(cutVariable)
	if path == "" {
		os.Exit(m.Run())
	}
	hooks := noHooks()
	hooks.hear = func(from uint64) {
		for cut, _ := os.ReadFile(path); string(cut) == fmt.Sprint(from) || "-id="+string(cut) == os.Args[1]; cut, _ = os.ReadFile(path) {
			time.Sleep(20 * time.Millisecond)
		}
	}
	log.Fatal(run(os.Args[1:], hooks))
}

// trial is three stores with two regions, under TLS.
type trial struct {
	*testing.T
	dir, host, endpoint string
	client              *client.Client
	http                *http.Client
	stores              [stores + 1]*exec.Cmd

	mu sync.Mutex
	// acknowledged and fed have each value's timestamp. No value is written twice.
	acknowledged, fed map[string]region.Timestamp
	resolved          region.Timestamp
}

func (tr *trial) launch(program string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(tr.Context(), program, args...)
	cmd.Stderr, cmd.Env = tr.Output(), append(os.Environ(), "GORACE=halt_on_error=1", cutVariable+"="+filepath.Join(tr.dir, "cut"))
	tr.Cleanup(func() { _ = cmd.Wait() })
	return cmd
}

func (tr *trial) address(store uint64) string { return fmt.Sprint(tr.host, ":", 7700+store) }

func (tr *trial) startStore(id uint64) {
	dir := filepath.Join(tr.dir, fmt.Sprint(id))
	tr.stores[id] = tr.launch(os.Args[0], fmt.Sprint("-id=", id), "-first", "-borders=k4", "-log-entries=64",
		"-data", dir, "-tls", dir+".tls", "-http", tr.address(id), "-listen", tr.host+":0", "-endpoints", tr.endpoint)
	require.NoError(tr, tr.stores[id].Start())
}

func startTrial(t *testing.T) *trial {
	tr := &trial{T: t, dir: t.TempDir(), acknowledged: map[string]region.Timestamp{}, fed: map[string]region.Timestamp{}}
	tr.host = fmt.Sprintf("127.%d.%d.%d", 1+rand.N(250), rand.N(250), 1+rand.N(250))
	tr.endpoint = tr.host + ":7400"
	program, certs := buildQuarry(t), filepath.Join(tr.dir, "certs")
	quarry := func(holder, line string) *exec.Cmd {
		return tr.launch(program, append(strings.Fields(line), "--tls", filepath.Join(certs, holder))...)
	}
	issue := func(role, dir string, flags ...string) {
		require.NoError(t, tr.launch(program, append([]string{"certs", role, dir, "--ca", filepath.Join(certs, "ca"), "--hosts", tr.host}, flags...)...).Run())
	}
	for _, role := range []string{"replica", "feed", "admin"} {
		issue(role, filepath.Join(certs, role))
	}
	require.NoError(t, quarry("replica", fmt.Sprintf("meta --data %s/meta --memo-dir off --listen %s --http %s:7401", tr.dir, tr.endpoint, tr.host)).Start())
	require.NoError(t, quarry("admin", "init --timeout 2m "+tr.endpoint).Run())
	require.NoError(t, quarry("feed", fmt.Sprintf("feed --data %s/feed --listen %s:7500 --http %[2]s:7501 --endpoints %s", tr.dir, tr.host, tr.endpoint)).Start())
	for id := uint64(1); id <= stores; id++ {
		issue("store", filepath.Join(tr.dir, fmt.Sprint(id, ".tls")), fmt.Sprint("--store=", id))
		tr.startStore(id)
	}
	config, err := tlsfolder.Load(filepath.Join(certs, "admin"))
	require.NoError(t, err)
	tr.client, err = client.New(client.Config{Endpoints: []string{tr.endpoint}, TLS: config, Timeout: patience})
	require.NoError(t, err)
	t.Cleanup(tr.client.Close)
	tr.http = &http.Client{Transport: &http.Transport{TLSClientConfig: config}, Timeout: 3 * time.Second}

	tr.await("the stores register", func() bool { all, _ := tr.client.Stores(t.Context()); return len(all) == stores })
	planner := quarry("admin", "rebalance --apply --keep-running --peers 3 --endpoints "+tr.endpoint)
	require.NoError(t, planner.Start())
	tr.awaitWhole()
	require.NoError(t, planner.Process.Kill())
	return tr
}

func (tr *trial) await(what string, happened func() bool) {
	tr.Helper()
	require.Eventually(tr, happened, patience, 20*time.Millisecond, what)
}

func (tr *trial) regionOf(key string) region.Region {
	span, _ := tr.client.Locate(tr.Context(), []byte(key))
	return span.Region
}

func (tr *trial) awaitWhole() {
	for _, key := range []string{"k0", "k4"} {
		tr.await("every store has caught up", func() bool { r := tr.regionOf(key); return len(r.Peers) == stores && r.Roles == nil })
	}
}

// call asks any store, the one with a fault included.
func (tr *trial) call(ctx context.Context, method, key, value string) (answer string, ok bool) {
	request, _ := http.NewRequestWithContext(ctx, method, "https://"+tr.address(1+rand.Uint64N(stores))+"/keys/"+key, strings.NewReader(value))
	response, err := tr.http.Do(request)
	if err != nil {
		return "", false
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return strings.TrimSpace(string(body)), err == nil && response.StatusCode == http.StatusOK
}

// write adds to reads what it has read, by the timestamp that its key had been acknowledged at before.
func (tr *trial) write(ctx context.Context, key string, reads map[string]region.Timestamp) {
	var last region.Timestamp
	for i := 0; ctx.Err() == nil; i++ {
		value := fmt.Sprint(key, "=", i)
		if answer, ok := tr.call(ctx, http.MethodPut, key, value); ok {
			stamp, _ := strconv.ParseUint(answer, 10, 64)
			assert.Greater(tr, region.Timestamp(stamp), last)
			last = region.Timestamp(stamp)
			tr.mu.Lock()
			tr.acknowledged[value] = last
			tr.mu.Unlock()
		}
		if got, ok := tr.call(ctx, http.MethodGet, key, ""); ok {
			reads[got] = last
		}
		time.Sleep(10 * time.Millisecond)
	}
}

func (tr *trial) follow(feed *client.Subscription) {
	newest := map[string]region.Timestamp{}
	for batch, err := feed.Next(); tr.Context().Err() == nil && assert.NoError(tr, err); batch, err = feed.Next() {
		tr.mu.Lock()
		for _, c := range batch.Changes {
			assert.Greater(tr, c.Timestamp, tr.resolved, "%s follows its resolved timestamp", c.Value)
			if first, repeat := tr.fed[string(c.Value)]; repeat {
				assert.Equal(tr, first, c.Timestamp, "%s was committed twice", c.Value)
				continue
			}
			assert.Greater(tr, c.Timestamp, newest[string(c.Key)], "%s is out of order", c.Value)
			tr.fed[string(c.Value)], newest[string(c.Key)] = c.Timestamp, c.Timestamp
		}
		tr.resolved = max(tr.resolved, batch.Resolved)
		tr.mu.Unlock()
	}
}

// awaitProgress waits until every key has taken a new write, and the feed has passed those.
func (tr *trial) awaitProgress(what string) {
	since, err := tr.client.Timestamp(tr.Context())
	require.NoError(tr, err)
	tr.await(what, func() bool {
		tr.mu.Lock()
		defer tr.mu.Unlock()
		written := map[string]bool{}
		for value, at := range tr.acknowledged {
			if key, _, _ := strings.Cut(value, "="); at > since && at <= tr.resolved {
				written[key] = true
			}
		}
		return len(written) == keys
	})
}

// requireKeysApart is for keys that look like one path.
func (tr *trial) requireKeysApart(keys ...string) {
	for _, method := range []string{http.MethodPut, http.MethodGet} {
		for _, key := range keys {
			var answer string
			tr.await(key+" is answered", func() (ok bool) { answer, ok = tr.call(tr.Context(), method, key, key); return ok })
			require.True(tr, method == http.MethodPut || answer == key, "%s has the value of %s", key, answer)
		}
	}
}

func TestNothingIsMissedWhileLeadersAreKilledPausedAndCutOff(t *testing.T) {
	t.Parallel()
	tr := startTrial(t)
	_, err := start(t.Context(), settings{dir: filepath.Join(tr.dir, "1")})
	require.ErrorContains(t, err, "in use by another process")
	tr.requireKeysApart("a/b", "a//b", "x/../a/b", "a/./b")
	feed, err := tr.client.Subscribe(t.Context(), client.SubscribeOptions{})
	require.NoError(t, err)
	var following, writing sync.WaitGroup
	following.Go(func() { tr.follow(feed) })
	t.Cleanup(following.Wait)
	t.Cleanup(writing.Wait)
	load, stopWriting := context.WithCancel(t.Context())
	defer stopWriting()
	var reads [keys]map[string]region.Timestamp
	for i := range reads {
		reads[i] = map[string]region.Timestamp{}
		writing.Go(func() { tr.write(load, fmt.Sprint("k", i), reads[i]) })
	}

	cut := func(store uint64) {
		require.NoError(t, os.WriteFile(filepath.Join(tr.dir, "next"), fmt.Append(nil, store), 0o600))
		require.NoError(t, os.Rename(filepath.Join(tr.dir, "next"), filepath.Join(tr.dir, "cut")))
	}
	signal := func(s syscall.Signal) func(uint64) {
		return func(store uint64) { require.NoError(t, tr.stores[store].Process.Signal(s)) }
	}
	faults := []struct {
		name     string
		do, undo func(store uint64)
	}{
		{"killed", signal(syscall.SIGKILL), func(store uint64) { _ = tr.stores[store].Wait(); tr.startStore(store) }},
		{"paused", signal(syscall.SIGSTOP), signal(syscall.SIGCONT)},
		{"cut off", cut, func(uint64) { cut(0) }},
	}
	tr.awaitProgress("writes begin")
	for _, key := range []string{"k0", "k4"} {
		for _, fault := range faults {
			leader := tr.regionOf(key).Leader
			fault.do(leader)
			tr.awaitProgress("writes and the feed go on while a leader is " + fault.name)
			fault.undo(leader)
			tr.awaitWhole()
			tr.awaitProgress("they go on once it is back")
		}
	}

	stopWriting()
	writing.Wait()
	end, err := tr.client.Timestamp(t.Context())
	require.NoError(t, err)
	tr.await("the feed passes the last write", func() bool { tr.mu.Lock(); defer tr.mu.Unlock(); return tr.resolved >= end })
	tr.mu.Lock()
	defer tr.mu.Unlock()
	for value, at := range tr.acknowledged {
		require.Equal(t, at, tr.fed[value], "%s was acknowledged", value)
	}
	for _, ofKey := range reads {
		require.NotEmpty(t, ofKey)
		for value, least := range ofKey {
			require.GreaterOrEqual(t, tr.fed[value], max(least, 1), "%s was read after a later write, or is in no feed", value)
		}
	}
	t.Logf("%d writes were acknowledged, and %d fed", len(tr.acknowledged), len(tr.fed))
}
