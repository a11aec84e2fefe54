package test

import (
	"context"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/storefeed"
)

func TestAMoveAfterARestoreIsNoSilentGap(t *testing.T) {
	t.Parallel()
	for name, moves := range map[string]bool{"no move": false, "a move": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			old, oldFeed, oldStore := startFed(t, "", 1)
			old.quarry("subscription", "create", "copy")
			backup, dir := filepath.Join(t.TempDir(), "backup"), t.TempDir()
			old.quarry("backup", backup)
			old.quarry("subscription", "drop", "copy")
			old.quarry("subscription", "retention", "1s")
			oldStore.put([]byte("first"), []byte("key"))
			last := oldStore.put([]byte("second"), []byte("key"))
			oldStore.discardThrough(last)
			oldStore.stop()
			oldFeed.Kill()
			old.Replicas[0].Kill()

			succeeds(t, "restore", backup, vouched(), "--keep-feeds", "--data", firstReplica(dir))
			c := startCluster(t, localcluster.Config{Replicas: 1, Dir: dir})
			store, next := c.startNode(2), c.startNode(3)
			store.versions, store.discarded = oldStore.versions, oldStore.discarded
			if store.lead(storefeed.Handover{}, 2); moves {
				store.move(region.Range{}, next, 3)
			}
			_, start := c.issue()
			third := map[bool]*node{false: store, true: next}[moves].put([]byte("third"), []byte("key"))
			_, err := c.StartFeed()
			require.NoError(t, err)

			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			feed, err := c.Client.Subscribe(ctx, client.SubscribeOptions{Name: "copy"})
			changes := 0
			if err == nil {
				defer feed.Close()
				changes, err = readThrough(feed, last)
			}
			require.ErrorIs(t, err, client.ErrExpired, "resolved after %d of 2 changes", changes)

			// Only what came before the restore is in doubt.
			feed, err = c.Client.Subscribe(ctx, client.SubscribeOptions{After: start, Deduplicate: true})
			require.NoError(t, err)
			defer feed.Close()
			changes, err = readThrough(feed, third)
			require.NoError(t, err)
			require.Equal(t, 1, changes)
		})
	}
}
