//go:build known

package cases

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/test/harness"
	"quarry.example/quarry/storefeed"
)

func TestHL7_AnEarlierReceiptLetsNoLostOneIn(t *testing.T) { confirmWithKeptFeeds(t, true) }
func TestHL7_Control(t *testing.T)                         { confirmWithKeptFeeds(t, false) }

// The store's timestamp stands for one that only the lost store saw.
func confirmWithKeptFeeds(t *testing.T, inOrder bool) {
	old, feed, oldStore := harness.StartFed(t, "", 1, harness.Inheriting)
	old.Registered(client.Store{ID: 2, Address: "127.0.0.1:1", InheritsExpiry: true})
	old.Quarry("subscription", "create", "out")
	resumed, err := old.Client.ResumeSubscription(t.Context(), "out")
	require.NoError(t, err)
	backup := filepath.Join(t.TempDir(), "backup")
	old.Quarry("backup", backup)
	earlier := oldStore.Timestamp()
	oldStore.Stop()
	feed.Kill()
	old.Replicas[0].Kill()
	c := harness.Restored(t, backup)
	store := c.StartNode(1, harness.Inheriting)
	c.Quarry("survey", "--stores=1", "--yes", "--keep-feeds")
	store.Lead(storefeed.Handover{}, 2)
	store.Put(nil, []byte("missed"))
	if inOrder {
		c.Quarry("subscription", "confirm", "out", fmt.Sprintf("%d-%016x", earlier, resumed.FencingToken))
	}
	c.Refuses("lost cluster", "subscription", "confirm", "out", fmt.Sprintf("%d-%016x", store.Timestamp(), resumed.FencingToken))
}
