package restores

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/test/harness"
	"quarry.example/quarry/storefeed"
)

func TestAnEarlierReceiptLetsNoLostOneIn(t *testing.T) { confirmAfterARestore(t, true) }
func TestALostReceiptIsRefusedByItself(t *testing.T)   { confirmAfterARestore(t, false) }

// The store's timestamp stands for one that only the lost store saw.
func confirmAfterARestore(t *testing.T, inOrder bool) {
	old, feed, oldStore := harness.StartFed(t, "", 1, harness.Inheriting)
	old.Registered(client.Store{ID: 2, Address: "127.0.0.1:1", InheritsExpiry: true})
	old.Quarry("subscription", "create", "out")
	resumed, err := old.Client.ResumeSubscription(t.Context(), "out")
	require.NoError(t, err)
	backup, earlier := backup(old), oldStore.Timestamp()
	oldStore.Stop()
	feed.Kill()
	old.Replicas[0].Kill()
	c := harness.Restored(t, backup)
	store := c.StartNode(1, harness.Inheriting)
	c.Quarry("survey", "--stores=1", "--yes")
	store.Lead(storefeed.Handover{}, 2)
	store.Put(nil, []byte("missed"))
	if inOrder {
		c.Quarry("subscription", "confirm", "out", fmt.Sprintf("%d-%016x", earlier, resumed.FencingToken))
	}
	c.Refuses("lost cluster", "subscription", "confirm", "out", fmt.Sprintf("%d-%016x", store.Timestamp(), resumed.FencingToken))
}
