package test

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
)

// restartStores starts stores one after another. Each gives a bound five seconds past its last
// timestamp, as docs/storefeed.md suggests. It returns the timestamp that follows.
func (c *cluster) restartStores(count int) region.Timestamp {
	_, last := c.issue()
	for id := range uint64(count) {
		store := client.Store{
			ID: id + 1, Address: fmt.Sprintf("store-%d.invalid:7600", id+1),
			HighestTimestamp: region.TimestampAt(last.Time().Add(5 * time.Second)),
		}
		process := c.newClient(c.Endpoints()...)
		require.NoError(c.t, process.RegisterStore(c.t.Context(), store), "store %d", store.ID)
		process.Close()
		_, last = c.issue()
	}
	return last
}

func TestStoresThatRestartDoNotPushTimestampsEverFurtherAhead(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{Replicas: 1, Unpinned: true})
	require.Less(t, time.Until(c.restartStores(60).Time()), time.Minute)
}

func TestARestoreStartsAboveTimestampsThatStoresPushedAhead(t *testing.T) {
	t.Parallel()
	old := startCluster(t, localcluster.Config{Replicas: 1, Unpinned: true})
	old.issue()
	backup := filepath.Join(t.TempDir(), "backup")
	old.quarry("backup", backup)
	last := old.restartStores(30)
	_, timestamp := restored(t, backup).issue()
	require.Greater(t, timestamp, last, "timestamps went back by %v", last.Time().Sub(timestamp.Time()))
}

// Timestamps that are ahead of the clock hardly move, so they do not reach the bound until the clock does.
func TestAStoreCanRestartWhileTimestampsAreHoursAhead(t *testing.T) {
	t.Parallel()
	old := startCluster(t, localcluster.Config{Replicas: 1, Unpinned: true})
	old.issue()
	c := restored(t, old.backupAt(time.Now().Add(-3*time.Hour).UnixMilli(), time.Now()))
	c.restartStores(1)
}
