package sinks

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/sink"
	"quarry.example/quarry/server/test/harness"
)

func TestACopyOfAFolderThatIsBehindTakesNothingOver(t *testing.T) {
	t.Parallel()
	c, _, store := harness.StartFed(t, "", 1)
	c.Quarry("subscription", "create", "out")
	dir, copied := filepath.Join(t.TempDir(), "changes"), filepath.Join(t.TempDir(), "copy")
	goesOn := func() {
		written := store.Put(nil, []byte("k"))
		require.Eventually(t, func() bool { return c.Checkpoint() >= written }, harness.Patience, 10*time.Millisecond)
	}
	running, _ := c.SinkLog("--to", dir)
	goesOn()
	require.NoError(t, running.Cancel())
	_ = running.Wait()
	harness.Output(t, exec.Command("cp", "-a", dir, copied))
	c.SinkLog("--to", dir)
	goesOn()
	_, await := c.SinkLog("--to", copied)
	await("or is an older copy")
	goesOn()
}

func TestAStandbyMakesNoFolderWhereItsOwnHasGone(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "changes")
	standby, _, err := sink.Config{URL: dir}.Destination()
	require.NoError(t, err)
	require.NoError(t, standby.Check(t.Context(), sink.Source{ID: 1}))
	require.NoError(t, os.Rename(dir, dir+".moved"))
	part, _ := standby.ForPart(0)
	require.ErrorContains(t, part.Open(t.Context(), 1, func() error { return nil }), "no longer the one that this sink began with")
	require.NoDirExists(t, dir)
}

func TestASinkKeepsItsSubscriptionBetweenTwoTries(t *testing.T) {
	t.Parallel()
	c, _, _ := harness.StartFed(t, "", 1)
	c.Quarry("subscription", "create", "out")
	expires := func() time.Time {
		saved, err := c.Client.Subscription(t.Context(), "out")
		require.NoError(t, err)
		return saved.Expires
	}
	// Its log holds it between the first try and the second.
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	to := &failingOnce{witness: witness{Rig: c, marked: func(int) { stop() }}, before: func() {}}
	log := onEachLine(func(line []byte) {
		if bytes.Contains(line, []byte(`msg="trying again"`)) && to.failed {
			before := expires()
			require.Eventually(t, func() bool { return expires().Sub(before) > 2*time.Second }, harness.Patience, 50*time.Millisecond)
		}
	})
	require.ErrorIs(t, (&sink.Sink{Client: c.Client, Name: "out", To: to, Logger: slog.New(slog.NewTextHandler(log, nil))}).Run(ctx), context.Canceled)
}

func TestDebeziumsEventsAddUpAndKeepText(t *testing.T) {
	t.Parallel()
	c, _, store := harness.StartFed(t, "", 1)
	c.Quarry("subscription", "create", "out")
	dir, key := t.TempDir(), []byte("k\n")
	c.SinkLog("--to", dir, "--format=debezium")
	for _, value := range []string{"{}\n\t\u00a0", "0xff", "\xff", "\x00"} {
		store.Put([]byte(value), key)
	}
	store.Delete(key)
	last := store.Delete(key)
	require.Eventually(t, func() bool { return c.Checkpoint() >= last }, harness.Patience, 10*time.Millisecond)
	names, err := filepath.Glob(filepath.Join(dir, "*.jsonl"))
	require.NoError(t, err)
	var got []string
	for _, name := range names {
		text, err := os.ReadFile(name)
		require.NoError(t, err)
		for line := range bytes.Lines(text) {
			var event struct {
				Op            string
				Before, After struct{ Key, Value string }
				Source        struct{ Hex string }
			}
			require.NoError(t, json.Unmarshal(line, &event))
			require.Equal(t, "0x6b0a", cmp.Or(event.Before.Key, event.After.Key), "a key keeps the form that topics have")
			got = append(got, fmt.Sprint(event.Op, "|", event.Before.Value, "|", event.After.Value, "|", event.Source.Hex))
		}
	}
	require.Equal(t, []string{"c||{}\n\t\u00a0|", "u|{}\n\t\u00a0|0xff|", "u|0xff|0xff|after", "u|0xff|0x00|before,after", "d|0x00||before"}, slices.Compact(got))
}

func TestASinkDoesNotWaitForOneThatWasKilled(t *testing.T) {
	t.Parallel()
	c, _, store := harness.StartFed(t, "", 1)
	c.Quarry("subscription", "create", "out")
	to := harness.ToWebhook(t, func(body []byte) int {
		if len(body) == 0 {
			return http.StatusBadRequest
		}
		return http.StatusOK
	})
	for range 2 {
		running := c.StartSink(to)
		to.AwaitMarkers(t, store.Put(nil, []byte("k")))
		require.NoError(t, running.Cancel())
	}
}
