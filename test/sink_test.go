package test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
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
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/keytext"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/sink"
)

// arrival is a change or a resolved timestamp, as a destination's reader finds it.
type arrival struct {
	region.Change
	resolved region.Timestamp
}

// destination is a sink's far end.
type destination struct {
	flags []string
	// read returns all that has arrived, in order, for each partition.
	read func() [][]arrival
	// fenced says that nothing follows a marker that has passed it, even from a sink that was replaced.
	fenced bool
}

func parseLines(t *testing.T, text []byte) (arrivals []arrival) {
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
		arrivals = append(arrivals, arrival{region.Change{Key: key, Value: value, Deleted: l.Deleted, Timestamp: l.Timestamp}, l.Resolved})
	}
	return arrivals
}

func toFolder(t *testing.T, parts ...string) destination {
	if len(parts) == 0 {
		parts = []string{"."}
	}
	dir := filepath.Join(t.TempDir(), "new", "my changes")
	return destination{flags: []string{"--to", (&url.URL{Scheme: "file", Path: dir}).String()}, fenced: true, read: func() [][]arrival {
		all := make([][]arrival, len(parts))
		for i, part := range parts {
			for _, name := range listFiles(t, filepath.Join(dir, part)) {
				text, err := os.ReadFile(name)
				require.NoError(t, err)
				all[i] = append(all[i], parseLines(t, text)...)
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

// toWebhook takes what status has it answer with 200.
func toWebhook(t *testing.T, status func(body []byte) int) destination {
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
	return destination{flags: []string{"--to", server.URL, "--header", "Authorization: Bearer a,b"}, read: func() [][]arrival {
		mu.Lock()
		defer mu.Unlock()
		return [][]arrival{parseLines(t, taken)}
	}}
}

func (c *cluster) startSink(to destination, flags ...string) *exec.Cmd {
	cmd := command(c.t, "", "quarry", c.aimed(slices.Concat([]string{"sink", "out", "--resolved-every=50ms"}, to.flags, flags)...)...)
	cmd.Stderr = c.t.Output()
	require.NoError(c.t, cmd.Start())
	return cmd
}

// sinkMetrics waits for a sink to listen.
func sinkMetrics(t *testing.T, address string) string {
	var text []byte
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		response, err := http.Get("http://" + address + "/metrics")
		require.NoError(t, err)
		defer response.Body.Close()
		text, err = io.ReadAll(response.Body)
		require.NoError(t, err)
	}, patience, 10*time.Millisecond)
	return string(text)
}

func (c *cluster) checkpoint() region.Timestamp {
	saved, err := c.Client.Subscription(c.t.Context(), "out")
	require.NoError(c.t, err)
	return saved.Checkpoint
}

// awaitMarkers returns what has arrived once every partition is resolved through a timestamp.
func (d destination) awaitMarkers(t *testing.T, through region.Timestamp) (partitions [][]arrival) {
	for deadline := time.Now().Add(patience); ; time.Sleep(100 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "no marker has passed %d", through)
		partitions = d.read()
		if !slices.ContainsFunc(partitions, func(p []arrival) bool {
			return !slices.ContainsFunc(p, func(a arrival) bool { return a.resolved >= through })
		}) {
			return partitions
		}
	}
}

// check reads by the manual's rule. That must leave each key's history exactly, and ahead of any marker that passes it.
func (d destination) check(t *testing.T, partitions [][]arrival, truth []region.Change) {
	got, want := map[string][]string{}, map[string][]string{}
	note := func(in map[string][]string, c region.Change) {
		in[string(c.Key)] = append(in[string(c.Key)], fmt.Sprintf("%d %t %q", c.Timestamp, c.Deleted, c.Value))
	}
	for _, arrivals := range partitions {
		var resolved region.Timestamp
		newest := map[string]region.Timestamp{}
		for _, a := range arrivals {
			if resolved = max(resolved, a.resolved); a.resolved != 0 {
				continue
			}
			require.False(t, d.fenced && a.Timestamp <= resolved, "%q at %d follows the marker %d", a.Key, a.Timestamp, resolved)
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

// writing is a cluster with two stores, and all that has been written to them.
type writing struct {
	*cluster
	feed   *localcluster.Process
	stores []*node
	owners [4]int
	rng    *rand.Rand
	truth  []region.Change
}

func startWriting(t *testing.T) *writing {
	c, feed, first := startFed(t, "", 1)
	return &writing{cluster: c, feed: feed, stores: []*node{first, c.startNode(2)}, rng: rand.New(rand.NewPCG(1, 0))}
}

func (w *writing) write() region.Timestamp {
	for range 40 {
		part := w.rng.IntN(len(w.owners))
		key, value := []byte{byte(part), byte(w.rng.IntN(8) * 32)}, fmt.Appendf(nil, "%d\n\"%s", len(w.truth), []byte{byte(w.rng.Uint32())})
		w.truth = append(w.truth, region.Change{Key: key, Value: value, Timestamp: w.stores[w.owners[part]].put(value, key)})
	}
	return w.truth[len(w.truth)-1].Timestamp
}

// stir writes, and splits a region off to the other store.
func (w *writing) stir(round int, restartFeed bool) {
	w.write()
	part := w.rng.IntN(len(w.owners))
	w.stores[w.owners[part]].move(region.Range{Start: []byte{byte(part)}, End: []byte{byte(part + 1)}}, w.stores[1-w.owners[part]], uint64(round+2))
	w.owners[part] = 1 - w.owners[part]
	if restartFeed {
		w.feed.Kill()
		require.NoError(w.t, w.feed.Start())
	}
	time.Sleep(time.Duration(w.rng.IntN(150)) * time.Millisecond)
}

// testSinkUnderFaults kills and freezes sinks while regions split and move, and their feed server restarts.
func testSinkUnderFaults(t *testing.T, to destination) {
	c := startWriting(t)
	c.quarry("subscription", "create", "out")
	running := c.startSink(to)
	for round := range 12 {
		c.stir(round, round == 6)
		old := running
		require.NoError(t, old.Process.Signal([]os.Signal{syscall.SIGKILL, syscall.SIGSTOP}[round%2]))
		running = c.startSink(to)
		to.awaitMarkers(t, c.write())
		_ = old.Process.Signal(syscall.SIGCONT)
		require.Error(t, old.Wait(), "a sink that has been replaced must say so")
	}
	to.check(t, to.awaitMarkers(t, c.write()), c.truth)
	require.NoError(t, running.Process.Signal(syscall.SIGTERM))
	require.NoError(t, running.Wait())
}

func TestASinkToAFolderUnderFaults(t *testing.T) {
	t.Parallel()
	testSinkUnderFaults(t, toFolder(t))
}

func TestASinkToAWebhookUnderFaults(t *testing.T) {
	t.Parallel()
	rng := rand.New(rand.NewPCG(2, 0))
	testSinkUnderFaults(t, toWebhook(t, func([]byte) int { return []int{200, 200, 200, 200, 200, 200, 429, 503}[rng.IntN(8)] }))
}

func TestASinkSendsContentsUntilTheyHaveAllArrived(t *testing.T) {
	t.Parallel()
	c, _, store := startFed(t, "", 1)
	store.put([]byte("old"), []byte("a"))
	var truth []region.Change
	write := func(value, key string) region.Timestamp {
		truth = append(truth, region.Change{Key: []byte(key), Value: []byte(value), Timestamp: store.put([]byte(value), []byte(key))})
		return truth[len(truth)-1].Timestamp
	}
	write("new", "a")
	write("poison", "b")
	c.quarry("subscription", "create", "out", "--contents")
	picky := toWebhook(t, func([]byte) int { return http.StatusBadRequest })
	fails(t, "400 Bad Request", c.aimed(append([]string{"sink", "out"}, picky.flags...)...)...)
	to := toFolder(t)
	for _, value := range []string{"one", "two"} {
		running := c.startSink(to)
		to.check(t, to.awaitMarkers(t, write(value, "a")), truth)
		require.NoError(t, running.Cancel())
	}
}

func TestASinkWaitsForItsDestinationAndSkipsNothing(t *testing.T) {
	t.Parallel()
	c, _, store := startFed(t, "", 1)
	c.quarry("subscription", "create", "out")
	var down atomic.Bool
	var tries atomic.Int64
	down.Store(true)
	to := toWebhook(t, func(body []byte) int {
		switch {
		case bytes.Contains(body, []byte("poison")):
			return http.StatusUnprocessableEntity
		case down.Load() && bytes.Contains(body, []byte("first")):
			tries.Add(1)
			return http.StatusServiceUnavailable
		default:
			return http.StatusOK
		}
	})
	first := store.put([]byte("first"), []byte("a"))
	metrics := ownLoopback() + ":7490"
	running := c.startSink(to, "--http", metrics)
	require.Eventually(t, func() bool { return tries.Load() >= 3 }, patience, 10*time.Millisecond)
	require.Less(t, c.checkpoint(), first)
	require.Regexp(t, `CHECKPOINT BEHIND.*\n.*s +out `, c.quarry("lag"))
	require.Regexp(t, `(?m)^quarry_sink_waiting_seconds (0\.|[1-9])`, sinkMetrics(t, metrics))
	down.Store(false)
	to.awaitMarkers(t, first)
	require.NoError(t, running.Cancel())

	store.put([]byte("fine"), []byte("b"))
	poison := store.put([]byte("poison"), []byte("c"))
	store.put([]byte("later"), []byte("c"))
	for range 2 {
		fails(t, fmt.Sprintf("the change to c at %d, of 7 bytes, and nothing is skipped: the webhook answered 422", poison), c.aimed(append([]string{"sink", "out"}, to.flags...)...)...)
	}
	require.Less(t, c.checkpoint(), poison)
	require.False(t, slices.ContainsFunc(to.read()[0], func(a arrival) bool { return string(a.Value) == "later" }))
}

// witness is a destination that looks at the checkpoint in each call.
type witness struct {
	*cluster
	unsynced []region.Timestamp
	synced   int
	atSync   region.Timestamp
	// marked is given the number of synced changes at each marker.
	marked func(synced int)
}

func (*witness) Open(context.Context, region.Timestamp, func() error) error { return nil }
func (w *witness) ForPart(int) (sink.Destination, bool)                     { return w, false }
func (*witness) Check(context.Context, sink.Source) error                   { return nil }
func (*witness) Marked() region.Timestamp                                   { return 0 }
func (*witness) Covers(region.Change) bool                                  { return false }
func (*witness) Close()                                                     {}

func (w *witness) Write(_ context.Context, changes []region.Change) error {
	for _, change := range changes {
		w.unsynced = append(w.unsynced, change.Timestamp)
	}
	return nil
}

func (w *witness) Sync(context.Context) error {
	if len(w.unsynced) > 0 && w.checkpoint() >= slices.Min(w.unsynced) {
		return fmt.Errorf("the checkpoint has passed the unsynced change at %d", slices.Min(w.unsynced))
	}
	w.synced, w.unsynced, w.atSync = w.synced+len(w.unsynced), nil, w.checkpoint()
	return nil
}

func (w *witness) Mark(_ context.Context, resolved region.Timestamp) error {
	if w.checkpoint() < resolved {
		return fmt.Errorf("a restart would repeat changes after the marker %d", resolved)
	}
	if w.atSync >= resolved {
		return fmt.Errorf("the checkpoint had reached %d before the sync", resolved)
	}
	w.marked(w.synced)
	return nil
}

func TestACheckpointComesAfterTheSyncAndBeforeTheMarker(t *testing.T) {
	t.Parallel()
	c, _, store := startFed(t, "", 1)
	c.quarry("subscription", "create", "out")
	for range 5 {
		store.put(nil, []byte("k"))
	}
	ctx, stop := context.WithTimeout(t.Context(), patience)
	defer stop()
	to := &witness{cluster: c, marked: func(synced int) {
		if synced >= 5 {
			stop()
		}
	}}
	require.ErrorIs(t, (&sink.Sink{Client: c.Client, Name: "out", To: to, Logger: slog.New(slog.DiscardHandler)}).Run(ctx), context.Canceled)
}

func TestASinkNamesWhatIsWrongWithItsFlags(t *testing.T) {
	t.Parallel()
	c, _, _ := startFed(t, "", 1)
	for flags, cause := range map[string]string{
		"--to=changes":             "or a folder as ./PATH",
		"--to=s3://bucket":         "give kafka://",
		"--to=file://host/changes": "file:///PATH",
		"--to=kafka://127.0.0.1:1,kafka://127.0.0.1:2/t": "give kafka://",
		"--to=kafka://127.0.0.1:1":                       "give kafka://",
		"--to=kafka://me:secret@127.0.0.1:1/t":           "--user",
		"--to=kafka://127.0.0.1:1/t --user=me":           "go together",
		"--to=http://127.0.0.1:1 --header=oops":          "a name, a colon and a value",
		"--to=./changes --header=A:b":                    "headers are for a webhook",
		"--to=http://127.0.0.1:1":                        client.ErrNotFound.Error(),
	} {
		fails(t, cause, c.aimed(append([]string{"sink", "out"}, strings.Fields(flags)...)...)...)
	}
}

func TestASinkTakesNoFolderOfAnotherSubscription(t *testing.T) {
	t.Parallel()
	c, _, store := startFed(t, "", 1)
	c.quarry("subscription", "create", "other")
	c.quarry("subscription", "create", "out")
	to := toFolder(t)
	c.startSink(to)
	to.awaitMarkers(t, store.put(nil, []byte("k")))
	fails(t, "is for another subscription", c.aimed(append([]string{"sink", "other"}, to.flags...)...)...)
	to.awaitMarkers(t, store.put(nil, []byte("k")))
}

// A restart would go on from the checkpoint, and leave a gap.
func TestASinkDoesNotStartBeforeItsCheckpoint(t *testing.T) {
	t.Parallel()
	c, _, store := startFed(t, "", 1)
	earlier := store.put(nil, []byte("k"))
	c.quarry("subscription", "create", "out")
	picky := toWebhook(t, func([]byte) int { return http.StatusBadRequest })
	fails(t, "never goes back", c.aimed(append([]string{"sink", "out", fmt.Sprint("--after=", earlier)}, picky.flags...)...)...)
}

func TestASinkThatWaitsForItsDestinationLearnsThatItWasReplaced(t *testing.T) {
	t.Parallel()
	c, _, store := startFed(t, "", 1)
	c.quarry("subscription", "create", "out")
	var down atomic.Bool
	running := c.startSink(toWebhook(t, func(body []byte) int {
		if len(body) > 1<<20 {
			down.Store(true)
			return http.StatusServiceUnavailable
		}
		return http.StatusOK
	}))
	for range 4 {
		store.put(bytes.Repeat([]byte("v"), region.MaxValueBytes), []byte("k"))
		require.Eventually(t, down.Load, patience, 10*time.Millisecond)
	}
	_, err := c.Client.ResumeSubscription(t.Context(), "out")
	require.NoError(t, err)
	defer time.AfterFunc(patience, func() { _ = running.Process.Kill() }).Stop()
	require.ErrorContains(t, running.Wait(), "exit status")
}
