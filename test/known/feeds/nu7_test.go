//go:build known

package cases

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/test/harness"
)

func TestNU7_ContentsDoNotFollowAnEndThatWasNeverSaved(t *testing.T) { resumeAtTheEnd(t, 1) }

// No change has the timestamp after the checkpoint.
func TestNU7_Control(t *testing.T) { resumeAtTheEnd(t, 2) }

func resumeAtTheEnd(t *testing.T, beforeAChange region.Timestamp) {
	c, _, store := harness.StartFed(t, "", 1)
	store.Put([]byte("v"), []byte("a"))
	store.Timestamp()
	last := store.Put([]byte("v"), []byte("b"))
	asked := client.NamedSubscription{Name: "copy", WithContents: true, Checkpoint: last - beforeAChange}
	require.NoError(t, harness.ErrorOf(c.Client.CreateSubscription(t.Context(), asked)))
	first, err := c.Client.Subscribe(t.Context(), client.SubscribeOptions{Name: "copy", ManualCheckpoint: true})
	require.NoError(t, err)
	var batch client.Batch
	for batch.Resolved == 0 {
		batch, err = first.Next()
		require.NoError(t, err)
	}
	require.NoError(t, first.Close())
	second, err := c.Client.Subscribe(t.Context(), client.SubscribeOptions{Name: "copy", After: batch.Resolved})
	require.NoError(t, err)
	defer second.Close()
	changes, err := harness.ReadThrough(second, last)
	require.NoError(t, err)
	require.Equal(t, 1, changes)
}
