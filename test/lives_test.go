package test

import (
	"context"
	"errors"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
)

// flood asks for the most IDs and timestamps from many callers for a while.
func (c *cluster) flood() {
	ctx, cancel := context.WithTimeout(c.t.Context(), time.Second)
	defer cancel()
	var callers sync.WaitGroup
	for range 16 {
		greedy := c.newClient(c.Endpoints()...)
		callers.Go(func() {
			for ctx.Err() == nil {
				_, _ = greedy.Timestamps(ctx, region.MaxTimestamps)
			}
		})
		callers.Go(func() {
			for ctx.Err() == nil {
				_, _ = greedy.AllocateIDs(ctx, region.MaxIDs)
			}
		})
	}
	callers.Wait()
}

// firstUpdate returns what a watch of the map from a position begins with.
func (c *cluster) firstUpdate(from client.MapWatch) (first client.MapUpdate) {
	enough := errors.New("one update is enough")
	require.ErrorIs(c.t, c.Client.WatchMap(c.t.Context(), from, func(update client.MapUpdate) error {
		first = update
		return enough
	}), enough)
	return first
}

// Each life is flooded with calls and lost. The next must repeat none of its numbers or positions.
func TestEachRestoreStartsAboveAllEarlierLives(t *testing.T) {
	life := startCluster(t, localcluster.Config{Replicas: 1})
	announce(t, life.Client, sampleRegions...)
	first, second := filepath.Join(t.TempDir(), "first"), filepath.Join(t.TempDir(), "second")
	life.quarry("backup", first)
	for i, source := range []string{first, first, "", second, first} {
		if i == 1 {
			life.quarry("backup", second)
		}
		life.flood()
		lastID, lastTimestamp := life.issue()
		saved := life.firstUpdate(client.MapWatch{ChangesOnly: true}).Position
		life.Replicas[0].Kill()

		dir := t.TempDir()
		if source == "" {
			succeeds(t, "recover", life.Replicas[0].DataDir, "--yes", "--data", firstReplica(dir))
		} else {
			succeeds(t, "restore", source, "--yes", "--data", firstReplica(dir))
		}
		life = startCluster(t, localcluster.Config{Dir: dir, Replicas: 1}).open()
		id, timestamp := life.issue()
		require.Greater(t, id, lastID+1000, "life %d", i)
		require.Greater(t, timestamp, lastTimestamp, "life %d", i)
		require.True(t, life.firstUpdate(client.MapWatch{After: saved}).Clear, "life %d", i)
	}
}
