//go:build known

package cases

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/test/harness"
)

func TestNU7_APartsContentsDoNotFollowAnEndThatWasNeverSaved(t *testing.T) { resumeAtTheEnd(t, 1) }

// No change has the timestamp after the checkpoint.
func TestNU7_Control(t *testing.T) { resumeAtTheEnd(t, 2) }

func resumeAtTheEnd(t *testing.T, beforeAChange region.Timestamp) {
	c, _, store := harness.StartFed(t, "", 1)
	store.Put([]byte("v"), []byte("a"))
	store.Timestamp()
	last := store.Put([]byte("v"), []byte("b"))
	asked := client.NamedSubscription{Name: "copy", WithContents: true, Checkpoint: last - beforeAChange, Parts: []client.SubscriptionPart{{}}}
	require.NoError(t, harness.ErrorOf(c.Client.CreateSubscription(t.Context(), asked)))
	var end region.Timestamp
	require.NoError(t, c.Client.Work(t.Context(), "copy", "first", func(ctx context.Context, part *client.SubscriptionPart) error {
		feed, err := c.Client.Subscribe(ctx, client.SubscribeOptions{Name: "copy", Part: part, ManualCheckpoint: true})
		if err != nil {
			return err
		}
		defer feed.Close()
		for end == 0 {
			batch, err := feed.Next()
			if err != nil {
				return err
			}
			end = batch.Resolved
		}
		return nil
	}))
	var changes int
	require.NoError(t, c.Client.Work(t.Context(), "copy", "second", func(ctx context.Context, part *client.SubscriptionPart) error {
		feed, err := c.Client.Subscribe(ctx, client.SubscribeOptions{Name: "copy", Part: part, After: end, ManualCheckpoint: true})
		if err != nil {
			return err
		}
		defer feed.Close()
		changes, err = harness.ReadThrough(feed, last)
		return err
	}))
	require.Equal(t, 1, changes)
}
