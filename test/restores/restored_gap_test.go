package restores

import (
	"context"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
	"quarry.example/quarry/storefeed"
)

func TestAMoveAfterARestoreIsNoSilentGap(t *testing.T) {
	t.Parallel()
	for name, moves := range map[string]bool{"no move": false, "a move": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			old, oldFeed, oldStore := harness.StartFed(t, "", 1)
			old.Quarry("subscription", "create", "copy")
			backup, dir := filepath.Join(t.TempDir(), "backup"), t.TempDir()
			old.Quarry("backup", backup)
			old.Quarry("subscription", "drop", "copy")
			old.Quarry("subscription", "retention", "1s")
			oldStore.Put([]byte("first"), []byte("key"))
			last := oldStore.Put([]byte("second"), []byte("key"))
			oldStore.DiscardThrough(last)
			oldStore.Stop()
			oldFeed.Kill()
			old.Replicas[0].Kill()

			harness.Succeeds(t, "restore", backup, harness.Vouched(), "--keep-feeds", "--data", harness.FirstReplica(dir))
			c := harness.StartCluster(t, localcluster.Config{Replicas: 1, Dir: dir})
			store, next := c.StartNode(2), c.StartNode(3)
			store.Versions, store.Discarded = oldStore.Versions, oldStore.Discarded
			if store.Lead(storefeed.Handover{}, 2); moves {
				store.Move(region.Range{}, next, 3)
			}
			_, start := c.HandOut()
			third := map[bool]*harness.Node{false: store, true: next}[moves].Put([]byte("third"), []byte("key"))
			_, err := c.StartFeed()
			require.NoError(t, err)

			ctx, cancel := context.WithTimeout(t.Context(), harness.Patience)
			defer cancel()
			feed, err := c.Client.Subscribe(ctx, client.SubscribeOptions{Name: "copy"})
			changes := 0
			if err == nil {
				defer feed.Close()
				changes, err = harness.ReadThrough(feed, last)
			}
			require.ErrorIs(t, err, client.ErrExpired, "resolved after %d of 2 changes", changes)

			// Only what came before the restore is in doubt.
			feed, err = c.Client.Subscribe(ctx, client.SubscribeOptions{After: start, Deduplicate: true})
			require.NoError(t, err)
			defer feed.Close()
			changes, err = harness.ReadThrough(feed, third)
			require.NoError(t, err)
			require.Equal(t, 1, changes)
		})
	}
}
