package harness

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/keytext"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/storefeed"
)

// AwaitPart waits until a sink holds a part.
func (c *Rig) AwaitPart(running *exec.Cmd) {
	require.Eventually(c.T, func() bool {
		saved, _ := c.Client.Subscription(c.T.Context(), "out")
		return slices.ContainsFunc(saved.Parts, func(p client.SubscriptionPart) bool {
			return strings.HasSuffix(p.Worker, fmt.Sprint("/", running.Process.Pid))
		})
	}, Patience, 10*time.Millisecond)
}

// CheckGroupUnderFaults kills, freezes and stops sinks that share a subscription, while regions split and move, and their feed server restarts.
func CheckGroupUnderFaults(t *testing.T, to Destination) {
	w := startWriting(t)
	w.Quarry("subscription", "create", "out", "--split-at=0x0280", "--split-at=0x01", "--split-at=0x0180")
	sinks := []*exec.Cmd{w.StartSink(to), w.StartSink(to), w.StartSink(to)}
	for round := range 6 {
		victim := w.rng.IntN(len(sinks))
		w.AwaitPart(sinks[victim])
		w.stir(round, round == 3)
		signal := []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP, syscall.SIGTERM}[round%3]
		w.write()
		require.NoError(t, sinks[victim].Process.Signal(signal))
		if signal == syscall.SIGSTOP {
			to.AwaitMarkers(t, w.write())
			require.NoError(t, sinks[victim].Process.Signal(syscall.SIGCONT))
			continue
		}
		err := sinks[victim].Wait()
		require.Equal(t, signal == syscall.SIGTERM, err == nil, "%v: %v", signal, err)
		sinks[victim] = w.StartSink(to)
		to.AwaitMarkers(t, w.write())
	}
	to.Check(t, to.AwaitMarkers(t, w.write()), w.truth)
	for _, running := range sinks {
		w.AwaitPart(running)
		require.NoError(t, running.Process.Signal(syscall.SIGTERM))
		require.NoError(t, running.Wait(), "one that was frozen goes on")
	}
}

// StartFed starts a replica, a feed server, and a store that leads every key.
func StartFed(t *testing.T, dir string, version uint64, prepare ...func(*Node)) (*Rig, *localcluster.Process, *Node) {
	c := StartCluster(t, localcluster.Config{Replicas: 1, Dir: dir})
	feed, err := c.StartFeed()
	require.NoError(t, err)
	store := c.StartNode(version, prepare...)
	store.Lead(storefeed.Handover{}, version)
	return c, feed, store
}

// SinkLog starts a sink, and returns it with a function that waits for its log to have some words.
func (c *Rig) SinkLog(flags ...string) (running *exec.Cmd, await func(words string)) {
	cmd := Command(c.T, "", "quarry", c.Aimed(append([]string{"sink", "out", "--resolved-every=50ms"}, flags...)...)...)
	log, err := os.Create(filepath.Join(c.T.TempDir(), "log"))
	require.NoError(c.T, err)
	defer log.Close()
	cmd.Stderr = log
	require.NoError(c.T, cmd.Start())
	return cmd, func(words string) {
		var said []byte
		require.Eventually(c.T, func() bool {
			said, _ = os.ReadFile(log.Name())
			return strings.Contains(string(said), "quarry: ") || strings.Contains(string(said), words)
		}, Patience, 10*time.Millisecond)
		require.Contains(c.T, string(said), words)
	}
}

// Arrival is a change or a resolved timestamp, as a destination's reader finds it.
type Arrival struct {
	region.Change
	Resolved region.Timestamp
}

// Destination is a sink's far end.
type Destination struct {
	Flags []string
	// Read returns all that has arrived, in order, for each partition.
	Read func() [][]Arrival
	// Fenced says that nothing follows a marker that has passed it, even from a sink that was replaced.
	Fenced bool
}

func ParseLines(t *testing.T, text []byte) (arrivals []Arrival) {
	for line := range bytes.Lines(text) {
		var l struct {
			Key, Value          string
			Deleted             bool
			Timestamp, Resolved region.Timestamp `json:",string"`
		}
		require.NoError(t, json.Unmarshal(line, &l))
		key, err := keytext.Parse(l.Key)
		require.NoError(t, err)
		value, err := keytext.Parse(l.Value)
		require.NoError(t, err)
		arrivals = append(arrivals, Arrival{region.Change{Key: key, Value: value, Deleted: l.Deleted, Timestamp: l.Timestamp}, l.Resolved})
	}
	return arrivals
}

func ToFolder(t *testing.T, parts ...string) Destination {
	if len(parts) == 0 {
		parts = []string{"."}
	}
	dir := filepath.Join(t.TempDir(), "new", "my changes")
	return Destination{Flags: []string{"--to", (&url.URL{Scheme: "file", Path: dir}).String()}, Fenced: true, Read: func() [][]Arrival {
		all := make([][]Arrival, len(parts))
		for i, part := range parts {
			for _, name := range listFiles(t, filepath.Join(dir, part)) {
				text, err := os.ReadFile(name)
				require.NoError(t, err)
				all[i] = append(all[i], ParseLines(t, text)...)
			}
		}
		return all
	}}
}

// listFiles lists twice, as the manual says to: a listing can miss a file that appears during it, and have a later one.
func listFiles(t *testing.T, dir string) []string {
	first, err := filepath.Glob(filepath.Join(dir, "[0-9]*"))
	require.NoError(t, err)
	second, err := filepath.Glob(filepath.Join(dir, "[0-9]*"))
	require.NoError(t, err)
	return slices.DeleteFunc(second, func(name string) bool { return len(first) == 0 || name > first[len(first)-1] })
}

// ToWebhook takes what status has it answer with 200.
func ToWebhook(t *testing.T, status func(body []byte) int) Destination {
	var mu sync.Mutex
	var taken []byte
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, err := io.ReadAll(r.Body)
		if err != nil || !assert.Equal(t, []string{"Bearer a,b", "out"}, []string{r.Header.Get("Authorization"), r.Header.Get("Quarry-Subscription")}) {
			w.WriteHeader(http.StatusBadGateway)
			return
		}
		mu.Lock()
		defer mu.Unlock()
		code := status(body)
		if w.WriteHeader(code); code == http.StatusOK {
			taken = append(taken, body...)
		}
	}))
	t.Cleanup(server.Close)
	return Destination{Flags: []string{"--to", server.URL, "--header", "Authorization: Bearer a,b"}, Read: func() [][]Arrival {
		mu.Lock()
		defer mu.Unlock()
		return [][]Arrival{ParseLines(t, taken)}
	}}
}

func (c *Rig) StartSink(to Destination, flags ...string) *exec.Cmd {
	cmd := Command(c.T, "", "quarry", c.Aimed(slices.Concat([]string{"sink", "out", "--resolved-every=50ms"}, to.Flags, flags)...)...)
	cmd.Stderr = c.T.Output()
	require.NoError(c.T, cmd.Start())
	return cmd
}

// SinkMetrics waits for a sink to listen.
func SinkMetrics(t *testing.T, address string) string {
	var text []byte
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		response, err := http.Get("http://" + address + "/metrics")
		require.NoError(t, err)
		defer response.Body.Close()
		text, err = io.ReadAll(response.Body)
		require.NoError(t, err)
	}, Patience, 10*time.Millisecond)
	return string(text)
}

func (c *Rig) Checkpoint() region.Timestamp {
	saved, err := c.Client.Subscription(c.T.Context(), "out")
	require.NoError(c.T, err)
	return saved.Checkpoint
}

// AwaitMarkers returns what has arrived once every partition is resolved through a timestamp.
func (d Destination) AwaitMarkers(t *testing.T, through region.Timestamp) (partitions [][]Arrival) {
	for deadline := time.Now().Add(Patience); ; time.Sleep(100 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "no marker has passed %d", through)
		partitions = d.Read()
		if !slices.ContainsFunc(partitions, func(p []Arrival) bool {
			return !slices.ContainsFunc(p, func(a Arrival) bool { return a.Resolved >= through })
		}) {
			return partitions
		}
	}
}

// Check reads by the manual's rule. That must leave each key's history exactly, and ahead of any marker that passes it.
func (d Destination) Check(t *testing.T, partitions [][]Arrival, truth []region.Change) {
	got, want := map[string][]string{}, map[string][]string{}
	note := func(in map[string][]string, c region.Change) {
		in[string(c.Key)] = append(in[string(c.Key)], fmt.Sprintf("%d %t %q", c.Timestamp, c.Deleted, c.Value))
	}
	for _, arrivals := range partitions {
		var resolved region.Timestamp
		newest := map[string]region.Timestamp{}
		for _, a := range arrivals {
			if resolved = max(resolved, a.Resolved); a.Resolved != 0 {
				continue
			}
			require.False(t, d.Fenced && a.Timestamp <= resolved, "%q at %d follows the marker %d", a.Key, a.Timestamp, resolved)
			if a.Timestamp > max(resolved, newest[string(a.Key)]) {
				newest[string(a.Key)] = a.Timestamp
				note(got, a.Change)
			}
		}
	}
	for _, c := range truth {
		note(want, c)
	}
	require.Equal(t, want, got)
}

// Writing is a cluster with two stores, and all that has been written to them.
type Writing struct {
	*Rig
	feed   *localcluster.Process
	stores []*Node
	owners [4]int
	rng    *rand.Rand
	truth  []region.Change
}

func startWriting(t *testing.T) *Writing {
	c, feed, first := StartFed(t, "", 1)
	return &Writing{Rig: c, feed: feed, stores: []*Node{first, c.StartNode(2)}, rng: rand.New(rand.NewPCG(1, 0))}
}

func (w *Writing) write() region.Timestamp {
	for range 40 {
		part := w.rng.IntN(len(w.owners))
		key, value := []byte{byte(part), byte(w.rng.IntN(8) * 32)}, fmt.Appendf(nil, "%d\n\"%s", len(w.truth), []byte{byte(w.rng.Uint32())})
		w.truth = append(w.truth, region.Change{Key: key, Value: value, Timestamp: w.stores[w.owners[part]].Put(value, key)})
	}
	return w.truth[len(w.truth)-1].Timestamp
}

// stir writes, and splits a region off to the other store.
func (w *Writing) stir(round int, restartFeed bool) {
	w.write()
	part := w.rng.IntN(len(w.owners))
	w.stores[w.owners[part]].Move(region.Range{Start: []byte{byte(part)}, End: []byte{byte(part + 1)}}, w.stores[1-w.owners[part]], uint64(round+2))
	w.owners[part] = 1 - w.owners[part]
	if restartFeed {
		w.feed.Kill()
		require.NoError(w.T, w.feed.Start())
	}
	time.Sleep(time.Duration(w.rng.IntN(150)) * time.Millisecond)
}

// CheckSinkUnderFaults kills and freezes sinks while regions split and move, and their feed server restarts.
func CheckSinkUnderFaults(t *testing.T, to Destination) {
	c := startWriting(t)
	c.Quarry("subscription", "create", "out")
	running := c.StartSink(to)
	for round := range 12 {
		c.stir(round, round == 6)
		old := running
		require.NoError(t, old.Process.Signal([]os.Signal{syscall.SIGKILL, syscall.SIGSTOP}[round%2]))
		running = c.StartSink(to)
		to.AwaitMarkers(t, c.write())
		_ = old.Process.Signal(syscall.SIGCONT)
		require.Error(t, old.Wait(), "a sink that has been replaced must say so")
	}
	to.Check(t, to.AwaitMarkers(t, c.write()), c.truth)
	require.NoError(t, running.Process.Signal(syscall.SIGTERM))
	require.NoError(t, running.Wait())
}
