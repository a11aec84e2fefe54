package sinks

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sink"
	"quarry.example/quarry/server/test/harness"
)

func TestASinkToAFolderUnderFaults(t *testing.T) {
	t.Parallel()
	harness.CheckSinkUnderFaults(t, harness.ToFolder(t))
}

func TestASinkToAWebhookUnderFaults(t *testing.T) {
	t.Parallel()
	rng := rand.New(rand.NewPCG(2, 0))
	harness.CheckSinkUnderFaults(t, harness.ToWebhook(t, func([]byte) int { return []int{200, 200, 200, 200, 200, 200, 429, 503}[rng.IntN(8)] }))
}

func TestASinkSendsContentsUntilTheyHaveAllArrived(t *testing.T) {
	t.Parallel()
	c, _, store := harness.StartFed(t, "", 1)
	store.Put([]byte("old"), []byte("a"))
	var truth []region.Change
	write := func(value, key string) region.Timestamp {
		truth = append(truth, region.Change{Key: []byte(key), Value: []byte(value), Timestamp: store.Put([]byte(value), []byte(key))})
		return truth[len(truth)-1].Timestamp
	}
	write("new", "a")
	write("poison", "b")
	c.Quarry("subscription", "create", "out", "--contents")
	picky := harness.ToWebhook(t, func([]byte) int { return http.StatusBadRequest })
	harness.Fails(t, "400 Bad Request", c.Aimed(append([]string{"sink", "out"}, picky.Flags...)...)...)
	to := harness.ToFolder(t)
	for _, value := range []string{"one", "two"} {
		running := c.StartSink(to)
		to.Check(t, to.AwaitMarkers(t, write(value, "a")), truth)
		require.NoError(t, running.Cancel())
	}
}

func TestASinkWaitsForItsDestinationAndSkipsNothing(t *testing.T) {
	t.Parallel()
	c, _, store := harness.StartFed(t, "", 1)
	c.Quarry("subscription", "create", "out")
	var down atomic.Bool
	var tries atomic.Int64
	down.Store(true)
	to := harness.ToWebhook(t, func(body []byte) int {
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
	first := store.Put([]byte("first"), []byte("a"))
	metrics := harness.OwnLoopback() + ":7490"
	running := c.StartSink(to, "--http", metrics)
	require.Eventually(t, func() bool { return tries.Load() >= 3 }, harness.Patience, 10*time.Millisecond)
	require.Less(t, c.Checkpoint(), first)
	require.Regexp(t, `CHECKPOINT BEHIND.*\n.*s +out `, c.Quarry("lag"))
	require.Regexp(t, `(?m)^quarry_sink_waiting_seconds (0\.|[1-9])`, harness.SinkMetrics(t, metrics))
	down.Store(false)
	to.AwaitMarkers(t, first)
	require.NoError(t, running.Cancel())

	store.Put([]byte("fine"), []byte("b"))
	poison := store.Put([]byte("poison"), []byte("c"))
	store.Put([]byte("later"), []byte("c"))
	for range 2 {
		harness.Fails(t, fmt.Sprintf("the change to c at %d, of 7 bytes, and nothing is skipped: the webhook answered 422", poison), c.Aimed(append([]string{"sink", "out"}, to.Flags...)...)...)
	}
	require.Less(t, c.Checkpoint(), poison)
	require.False(t, slices.ContainsFunc(to.Read()[0], func(a harness.Arrival) bool { return string(a.Value) == "later" }))
}

// witness is a destination that looks at the checkpoint in each call.
type witness struct {
	*harness.Rig
	unsynced []region.Timestamp
	synced   int
	atSync   region.Timestamp
	// marked is given the number of synced changes at each marker.
	marked func(synced int)
}

func (*witness) Open(context.Context, region.Timestamp, func() error) error { return nil }

func (w *witness) ForPart(int) (sink.Destination, bool) { return w, false }

func (*witness) Check(context.Context, sink.Source) error { return nil }

func (*witness) ID() uint64 { return 1 }

func (*witness) Marked() region.Timestamp { return 0 }

func (*witness) Covers(region.Change) bool { return false }

func (*witness) Close() {}

func (w *witness) Write(_ context.Context, changes []region.Change) error {
	for _, change := range changes {
		w.unsynced = append(w.unsynced, change.Timestamp)
	}
	return nil
}

func (w *witness) Sync(context.Context, region.Timestamp) error {
	if len(w.unsynced) > 0 && w.Checkpoint() >= slices.Min(w.unsynced) {
		return fmt.Errorf("the checkpoint has passed the unsynced change at %d", slices.Min(w.unsynced))
	}
	w.synced, w.unsynced, w.atSync = w.synced+len(w.unsynced), nil, w.Checkpoint()
	return nil
}

func (w *witness) Mark(_ context.Context, resolved region.Timestamp) error {
	if w.Checkpoint() < resolved {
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
	c, _, store := harness.StartFed(t, "", 1)
	c.Quarry("subscription", "create", "out")
	for range 5 {
		store.Put(nil, []byte("k"))
	}
	ctx, stop := context.WithTimeout(t.Context(), harness.Patience)
	defer stop()
	to := &witness{Rig: c, marked: func(synced int) {
		if synced >= 5 {
			stop()
		}
	}}
	require.ErrorIs(t, (&sink.Sink{Client: c.Client, Name: "out", To: to, Logger: slog.New(slog.DiscardHandler)}).Run(ctx), context.Canceled)
}

func TestASinkNamesWhatIsWrongWithItsFlags(t *testing.T) {
	t.Parallel()
	c, _, _ := harness.StartFed(t, "", 1)
	for flags, cause := range map[string]string{
		"--to=changes":             "or a folder as ./PATH",
		"--to=ftp://bucket":        "give kafka://",
		"--to=file://host/changes": "file:///PATH",
		"--to=kafka://127.0.0.1:1,kafka://127.0.0.1:2/t": "give kafka://",
		"--to=kafka://127.0.0.1:1":                       "give kafka://",
		"--to=kafka://me:secret@127.0.0.1:1/t":           "--user",
		"--to=kafka://127.0.0.1:1/t --user=me":           "go together",
		"--to=http://127.0.0.1:1 --header=oops":          "a name, a colon and a value",
		"--to=./changes --header=A:b":                    "headers are for a webhook",
		"--to=http://127.0.0.1:1":                        client.ErrNotFound.Error(),
	} {
		harness.Fails(t, cause, c.Aimed(append([]string{"sink", "out"}, strings.Fields(flags)...)...)...)
	}
}

func TestASinkTakesNoFolderOfAnotherSubscription(t *testing.T) {
	t.Parallel()
	c, _, store := harness.StartFed(t, "", 1)
	c.Quarry("subscription", "create", "other")
	c.Quarry("subscription", "create", "out")
	to := harness.ToFolder(t)
	c.StartSink(to)
	to.AwaitMarkers(t, store.Put(nil, []byte("k")))
	harness.Fails(t, "is for another subscription", c.Aimed(append([]string{"sink", "other"}, to.Flags...)...)...)
	to.AwaitMarkers(t, store.Put(nil, []byte("k")))
}

// A restart would go on from the checkpoint, and leave a gap.
func TestASinkDoesNotStartBeforeItsCheckpoint(t *testing.T) {
	t.Parallel()
	c, _, store := harness.StartFed(t, "", 1)
	earlier := store.Put(nil, []byte("k"))
	c.Quarry("subscription", "create", "out")
	picky := harness.ToWebhook(t, func([]byte) int { return http.StatusBadRequest })
	harness.Fails(t, "never goes back", c.Aimed(append([]string{"sink", "out", fmt.Sprint("--after=", earlier)}, picky.Flags...)...)...)
}

func TestASinkThatWaitsForItsDestinationLearnsThatItWasReplaced(t *testing.T) {
	t.Parallel()
	c, _, store := harness.StartFed(t, "", 1)
	c.Quarry("subscription", "create", "out")
	var down atomic.Bool
	running := c.StartSink(harness.ToWebhook(t, func(body []byte) int {
		if len(body) > 1<<20 {
			down.Store(true)
			return http.StatusServiceUnavailable
		}
		return http.StatusOK
	}))
	for range 4 {
		store.Put(bytes.Repeat([]byte("v"), region.MaxValueBytes), []byte("k"))
		require.Eventually(t, down.Load, harness.Patience, 10*time.Millisecond)
	}
	_, err := c.Client.ResumeSubscription(t.Context(), "out")
	require.NoError(t, err)
	defer time.AfterFunc(harness.Patience, func() { _ = running.Process.Kill() }).Stop()
	require.ErrorContains(t, running.Wait(), "exit status")
}
