package test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// awaitPart waits until a sink holds a part.
func (c *cluster) awaitPart(running *exec.Cmd) {
	require.Eventually(c.t, func() bool {
		saved, _ := c.Client.Subscription(c.t.Context(), "out")
		return slices.ContainsFunc(saved.Parts, func(p client.SubscriptionPart) bool {
			return strings.HasSuffix(p.Worker, fmt.Sprint("/", running.Process.Pid))
		})
	}, patience, 10*time.Millisecond)
}

// testGroupUnderFaults kills, freezes and stops sinks that share a subscription, while regions split and move, and their feed server restarts.
func testGroupUnderFaults(t *testing.T, to destination) {
	w := startWriting(t)
	w.quarry("subscription", "create", "out", "--split-at=0x0280", "--split-at=0x01", "--split-at=0x0180")
	sinks := []*exec.Cmd{w.startSink(to), w.startSink(to), w.startSink(to)}
	for round := range 6 {
		victim := w.rng.IntN(len(sinks))
		w.awaitPart(sinks[victim])
		w.stir(round, round == 3)
		signal := []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP, syscall.SIGTERM}[round%3]
		w.write()
		require.NoError(t, sinks[victim].Process.Signal(signal))
		if signal == syscall.SIGSTOP {
			to.awaitMarkers(t, w.write())
			require.NoError(t, sinks[victim].Process.Signal(syscall.SIGCONT))
			continue
		}
		err := sinks[victim].Wait()
		require.Equal(t, signal == syscall.SIGTERM, err == nil, "%v: %v", signal, err)
		sinks[victim] = w.startSink(to)
		to.awaitMarkers(t, w.write())
	}
	to.check(t, to.awaitMarkers(t, w.write()), w.truth)
	for _, running := range sinks {
		w.awaitPart(running)
		require.NoError(t, running.Process.Signal(syscall.SIGTERM))
		require.NoError(t, running.Wait(), "one that was frozen goes on")
	}
}

func TestSinksShareAFolderUnderFaults(t *testing.T) {
	t.Parallel()
	testGroupUnderFaults(t, toFolder(t, "part-00", "part-01", "part-02", "part-03"))
}

func TestSinksShareAWebhookUnderFaults(t *testing.T) {
	t.Parallel()
	rng := rand.New(rand.NewPCG(2, 0))
	testGroupUnderFaults(t, toWebhook(t, func([]byte) int { return []int{200, 200, 200, 200, 200, 200, 429, 503}[rng.IntN(8)] }))
}

func TestAMarkerWaitsForEveryPartsContents(t *testing.T) {
	t.Parallel()
	c, _, store := startFed(t, "", 1)
	var truth []region.Change
	write := func(value, key string) region.Timestamp {
		truth = append(truth, region.Change{Key: []byte(key), Value: []byte(value), Timestamp: store.put([]byte(value), []byte(key))})
		return truth[len(truth)-1].Timestamp
	}
	write("quick", "k/a")
	write("slow", "k/z")
	fails(t, "too few regions", c.aimed("subscription", "create", "out", "--parts=2")...)
	fails(t, "must cover exactly its range", c.aimed("subscription", "create", "out", "--prefix=k/", "--split-at=m")...)
	c.quarry("subscription", "create", "out", "--contents", "--prefix=k/", "--split-at=k/m")
	var mended atomic.Bool
	to := toWebhook(t, func(body []byte) int {
		if bytes.Contains(body, []byte("slow")) && !mended.Load() {
			return http.StatusServiceUnavailable
		}
		return http.StatusOK
	})
	running := c.startSink(to)
	for range 2 {
		later := write("later", "k/a")
		require.Eventually(t, func() bool {
			saved, err := c.Client.Subscription(t.Context(), "out")
			return err == nil && saved.Parts[0].Checkpoint >= later
		}, patience, 10*time.Millisecond)
	}
	require.False(t, slices.ContainsFunc(to.read()[0], func(a arrival) bool { return a.resolved != 0 }))
	require.Regexp(t, `part 1 +k/m \.\. k0`, c.quarry("subscription", "list"))
	require.Regexp(t, `WORKER\n.*s +out +k/m \.\. k0`, c.quarry("lag"))
	require.NoError(t, running.Cancel())
	mended.Store(true)
	c.startSink(to)
	to.check(t, to.awaitMarkers(t, write("last", "k/z")), truth)
}

func TestWorkGoesOnFromEachPartsCheckpointUntilItIsTakenOver(t *testing.T) {
	t.Parallel()
	c, _, store := startFed(t, "", 1)
	c.quarry("subscription", "create", "out", "--split-at=m")
	ctx, stop := context.WithTimeout(t.Context(), patience)
	defer stop()
	errEnough := errors.New("enough")
	// firstOf consumes one part through a timestamp, and returns the key of the first change in it.
	firstOf := func(index int, through region.Timestamp) string {
		var first atomic.Pointer[string]
		require.ErrorIs(t, c.Client.Work(ctx, "out", "test", func(ctx context.Context, part *client.SubscriptionPart) error {
			if part.Index != index {
				<-ctx.Done()
				return nil
			}
			feed, err := c.Client.Subscribe(ctx, client.SubscribeOptions{Name: "out", Part: part})
			if err != nil {
				return err
			}
			defer func() { _ = feed.Close() }()
			for batch := (client.Batch{}); batch.Resolved < through; {
				if batch, err = feed.Next(); err != nil {
					return err
				} else if len(batch.Changes) > 0 {
					first.CompareAndSwap(nil, new(string(batch.Changes[0].Key)))
				}
			}
			return cmp.Or(feed.Checkpoint(ctx), errEnough)
		}), errEnough)
		return *first.Load()
	}
	early := store.put(nil, []byte("a"))
	require.Equal(t, "x", firstOf(1, store.put(nil, []byte("x"))))
	require.Equal(t, "y", firstOf(1, store.put(nil, []byte("y"))))
	require.Less(t, c.checkpoint(), early)
	require.Equal(t, "a", firstOf(0, early))
	require.GreaterOrEqual(t, c.checkpoint(), early)

	require.ErrorIs(t, c.Client.Work(ctx, "out", "test", func(ctx context.Context, _ *client.SubscriptionPart) error {
		_, err := c.Client.ResumeSubscription(ctx, "out")
		<-ctx.Done()
		return err
	}), client.ErrFenced)
}
