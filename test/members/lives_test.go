package members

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
	"quarry.example/quarry/server/test/harness"
)

// flood asks for the most IDs and timestamps from many callers for a while.
func flood(c *harness.Rig) {
	ctx, cancel := context.WithTimeout(c.T.Context(), time.Second)
	defer cancel()
	var callers sync.WaitGroup
	for range 16 {
		greedy := c.NewClient(c.Endpoints()...)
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
func firstUpdate(c *harness.Rig, from client.MapWatch) (first client.MapUpdate) {
	enough := errors.New("one update is enough")
	require.ErrorIs(c.T, c.Client.WatchMap(c.T.Context(), from, func(update client.MapUpdate) error {
		first = update
		return enough
	}), enough)
	return first
}

// Each life is flooded with calls and lost. The next must repeat none of its numbers or positions.
func TestEachRestoreStartsAboveAllEarlierLives(t *testing.T) {
	life := harness.StartCluster(t, localcluster.Config{Replicas: 1})
	harness.Announce(t, life.Client, harness.SampleRegions...)
	first, second := filepath.Join(t.TempDir(), "first"), filepath.Join(t.TempDir(), "second")
	life.Quarry("backup", first)
	for i, source := range []string{first, first, "", second, first} {
		if i == 1 {
			life.Quarry("backup", second)
		}
		flood(life)
		lastID, lastTimestamp := life.HandOut()
		saved := firstUpdate(life, client.MapWatch{ChangesOnly: true}).Position
		life.Replicas[0].Kill()

		dir := t.TempDir()
		if source == "" {
			harness.Succeeds(t, "recover", life.Replicas[0].DataDir, "--may-be-behind", "--yes", "--data", harness.FirstReplica(dir))
		} else {
			harness.Succeeds(t, "restore", source, "--yes", "--data", harness.FirstReplica(dir))
		}
		life = harness.StartCluster(t, localcluster.Config{Dir: dir, Replicas: 1}).Open()
		id, timestamp := life.HandOut()
		require.Greater(t, id, lastID+1000, "life %d", i)
		require.Greater(t, timestamp, lastTimestamp, "life %d", i)
		require.True(t, firstUpdate(life, client.MapWatch{After: saved}).Clear, "life %d", i)
	}
}
