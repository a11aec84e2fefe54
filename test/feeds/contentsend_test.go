package feeds

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/test/harness"
)

// A change has the timestamp after the checkpoint, so the checkpoint itself ends the contents.
func TestAStartThatMayBeTheEndOfTheContentsIsRefused(t *testing.T) {
	t.Parallel()
	c, _, store := harness.StartFed(t, "", 1)
	store.Put([]byte("v"), []byte("a"))
	store.Timestamp()
	last := store.Put([]byte("v"), []byte("b"))
	created := client.NamedSubscription{Name: "copy", WithContents: true, Checkpoint: last - 1}
	require.NoError(t, harness.ErrorOf(c.Client.CreateSubscription(t.Context(), created)))
	fromCheckpoint := client.SubscribeOptions{Name: "copy", After: created.Checkpoint, ManualCheckpoint: true}
	// read returns the keys of the first batches, up to the first with a resolved timestamp if toTheEnd.
	read := func(options client.SubscribeOptions, toTheEnd bool) (keys string) {
		feed, err := c.Client.Subscribe(t.Context(), options)
		require.NoError(t, err)
		defer feed.Close()
		for batch := (client.Batch{}); keys == "" || toTheEnd && batch.Resolved == 0; {
			batch, err = feed.Next()
			require.NoError(t, err)
			for _, change := range batch.Changes {
				keys += string(change.Key)
			}
		}
		return keys
	}
	require.Equal(t, "a", read(fromCheckpoint, false))
	require.Equal(t, "a", read(fromCheckpoint, true), "the first subscriber ended before their end")
	require.ErrorContains(t, harness.ErrorOf(c.Client.Subscribe(t.Context(), fromCheckpoint)), "never confirmed")

	require.Equal(t, "a", read(client.SubscribeOptions{Name: "copy", ManualCheckpoint: true}, true))
	resumed, err := c.Client.ResumeSubscription(t.Context(), "copy")
	require.NoError(t, err)
	require.ErrorContains(t, harness.ErrorOf(c.Client.Subscribe(t.Context(), fromCheckpoint)), "never confirmed", "and that fences nobody")
	confirmed := resumed.Renewal(resumed.FencingToken, created.Checkpoint)
	confirmed.ContentsConsumed = true
	require.NoError(t, harness.ErrorOf(c.Client.RenewSubscription(t.Context(), confirmed)))
	require.Equal(t, "b", read(fromCheckpoint, false))
}
