//go:build known

package cases

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/test/harness"
)

func TestNU7_ContentsDoNotFollowAnEndThatWasNeverSaved(t *testing.T) { resumeAtTheEnd(t, true) }

// The subscription is created from now.
func TestNU7_Control(t *testing.T) { resumeAtTheEnd(t, false) }

func resumeAtTheEnd(t *testing.T, past bool) {
	c, _, store := harness.StartFed(t, "", 1)
	asked := client.NamedSubscription{Name: "copy", WithContents: true, Checkpoint: store.Put([]byte("v"), []byte("a"))}
	if !past {
		asked.Checkpoint = 0
	}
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
	changes, err := harness.ReadThrough(second, batch.Resolved+1)
	require.NoError(t, err)
	require.Zero(t, changes)
}
