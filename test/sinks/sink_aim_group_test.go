package sinks

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/test/harness"
)

// writeBoth writes a key on each side of "m", and adds them to truth.
func writeBoth(store *harness.Node, truth *[]region.Change) region.Timestamp {
	value, keys := fmt.Append(nil, len(*truth)), [][]byte{[]byte("a"), []byte("z")}
	commit := store.Put(value, keys...)
	for _, key := range keys {
		*truth = append(*truth, region.Change{Key: key, Value: value, Timestamp: commit})
	}
	return commit
}

func TestAWorkerThatIsNoSinkTakesNoChangesFromAGroupOfSinks(t *testing.T) {
	t.Parallel()
	c, _, store := harness.StartFed(t, "", 1)
	c.Quarry("subscription", "create", "out", "--split-at=m")
	var truth []region.Change
	to := harness.ToFolder(t, "part-00", "part-01")
	c.StartSink(to)
	to.AwaitMarkers(t, writeBoth(store, &truth))

	stopped := c.Client.Work(t.Context(), "out", "stray", func(ctx context.Context, part *client.SubscriptionPart) error {
		feed, err := c.Client.Subscribe(ctx, client.SubscribeOptions{Name: "out", Part: part})
		if err != nil {
			return err
		}
		defer feed.Close()
		if _, err := harness.ReadThrough(feed, writeBoth(store, &truth)); err != nil {
			return err
		}
		return feed.Checkpoint(ctx)
	})
	to.Check(t, to.AwaitMarkers(t, writeBoth(store, &truth)), truth)
	require.ErrorContains(t, stopped, "this worker names none")
}

func TestAGroupsNewDestinationGetsAllThatFollowsTheCheckpoint(t *testing.T) {
	t.Parallel()
	for _, contents := range []bool{false, true} {
		t.Run(fmt.Sprint("contents=", contents), func(t *testing.T) {
			t.Parallel()
			c, _, store := harness.StartFed(t, "", 1)
			var truth []region.Change
			if contents {
				writeBoth(store, &truth)
			}
			c.Quarry("subscription", "create", "out", "--split-at=m", fmt.Sprint("--contents=", contents))
			written := writeBoth(store, &truth)
			running := c.StartSink(harness.ToWebhook(t, func(body []byte) int {
				if bytes.Contains(body, []byte(`"z"`)) {
					return http.StatusServiceUnavailable
				}
				return http.StatusOK
			}))
			require.Eventually(t, func() bool {
				saved, err := c.Client.Subscription(t.Context(), "out")
				return err == nil && saved.Parts[0].Checkpoint >= written
			}, harness.Patience, 10*time.Millisecond)
			require.NoError(t, running.Cancel())
			_ = running.Wait()
			// This fences any save that the killed sink still had on its way.
			saved, err := c.Client.ResumeSubscription(t.Context(), "out")
			require.NoError(t, err)

			to := harness.ToFolder(t, "part-00", "part-01")
			c.StartSink(to, fmt.Sprint("--after=", saved.Checkpoint))
			to.Check(t, to.AwaitMarkers(t, writeBoth(store, &truth)), truth)
		})
	}
}
