package feeds

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/test/harness"
)

func TestASubscriberThatDiesBeforeItsContentsMovesNoCheckpoint(t *testing.T) {
	t.Parallel()
	c, _, store := harness.StartFed(t, "", 1)
	c.Quarry("subscription", "create", "copy")
	last := store.Put([]byte("value"), []byte("key"))
	options := client.SubscribeOptions{Name: "copy", Contents: true, After: last}
	feed, err := c.Client.Subscribe(t.Context(), options)
	require.NoError(t, err)
	require.NoError(t, feed.Close())
	require.Contains(t, c.Quarry("watch", "--name=copy", "--until=0s"), `"key"`)

	feed, err = c.Client.Subscribe(t.Context(), options)
	require.NoError(t, err)
	defer feed.Close()
	require.NoError(t, harness.ErrorOf(harness.ReadThrough(feed, last)))
	require.NoError(t, feed.Checkpoint(t.Context()))
	saved, err := c.Client.Subscription(t.Context(), "copy")
	require.NoError(t, err)
	require.GreaterOrEqual(t, saved.Checkpoint, last)
}
