package feeds

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/test/harness"
)

func TestSinksShareAFolderUnderFaults(t *testing.T) {
	t.Parallel()
	harness.CheckGroupUnderFaults(t, harness.ToFolder(t, "part-00", "part-01", "part-02", "part-03"))
}

func TestSinksShareAWebhookUnderFaults(t *testing.T) {
	t.Parallel()
	rng := rand.New(rand.NewPCG(2, 0))
	harness.CheckGroupUnderFaults(t, harness.ToWebhook(t, func([]byte) int { return []int{200, 200, 200, 200, 200, 200, 429, 503}[rng.IntN(8)] }))
}

func TestAMarkerWaitsForEveryPartsContents(t *testing.T) {
	t.Parallel()
	c, _, store := harness.StartFed(t, "", 1)
	var truth []region.Change
	write := func(value, key string) region.Timestamp {
		truth = append(truth, region.Change{Key: []byte(key), Value: []byte(value), Timestamp: store.Put([]byte(value), []byte(key))})
		return truth[len(truth)-1].Timestamp
	}
	write("quick", "k/a")
	write("slow", "k/z")
	harness.Fails(t, "too few regions", c.Aimed("subscription", "create", "out", "--parts=2")...)
	harness.Fails(t, "must cover exactly its range", c.Aimed("subscription", "create", "out", "--prefix=k/", "--split-at=m")...)
	c.Quarry("subscription", "create", "out", "--contents", "--prefix=k/", "--split-at=k/m")
	var mended atomic.Bool
	to := harness.ToWebhook(t, func(body []byte) int {
		if bytes.Contains(body, []byte("slow")) && !mended.Load() {
			return http.StatusServiceUnavailable
		}
		return http.StatusOK
	})
	running := c.StartSink(to)
	for range 2 {
		later := write("later", "k/a")
		require.Eventually(t, func() bool {
			saved, err := c.Client.Subscription(t.Context(), "out")
			return err == nil && saved.Parts[0].Checkpoint >= later
		}, harness.Patience, 10*time.Millisecond)
	}
	require.False(t, slices.ContainsFunc(to.Read()[0], func(a harness.Arrival) bool { return a.Resolved != 0 }))
	require.Regexp(t, `part 1 +k/m \.\. k0`, c.Quarry("subscription", "list"))
	require.Regexp(t, `WORKER\n.*s +out +k/m \.\. k0`, c.Quarry("lag"))
	require.NoError(t, running.Cancel())
	mended.Store(true)
	c.StartSink(to)
	to.Check(t, to.AwaitMarkers(t, write("last", "k/z")), truth)
}

func TestWorkGoesOnFromEachPartsCheckpointUntilItIsTakenOver(t *testing.T) {
	t.Parallel()
	c, _, store := harness.StartFed(t, "", 1)
	c.Quarry("subscription", "create", "out", "--split-at=m")
	ctx, stop := context.WithTimeout(t.Context(), harness.Patience)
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
	early := store.Put(nil, []byte("a"))
	require.Equal(t, "x", firstOf(1, store.Put(nil, []byte("x"))))
	require.Equal(t, "y", firstOf(1, store.Put(nil, []byte("y"))))
	require.Less(t, c.Checkpoint(), early)
	require.Equal(t, "a", firstOf(0, early))
	require.GreaterOrEqual(t, c.Checkpoint(), early)

	require.ErrorIs(t, c.Client.Work(ctx, "out", "test", func(ctx context.Context, _ *client.SubscriptionPart) error {
		_, err := c.Client.ResumeSubscription(ctx, "out")
		<-ctx.Done()
		return err
	}), client.ErrFenced)
}
