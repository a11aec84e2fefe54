package test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
)

// restartStores starts stores, and then restarts one after another. Each gives a bound five seconds past its last
// timestamp, as docs/stores.md suggests. It returns the timestamp that follows.
func (c *cluster) restartStores(count int) region.Timestamp {
	_, last := c.issue()
	for id := range uint64(count) {
		store := client.Store{ID: id + 1, Address: fmt.Sprintf("store-%d.invalid:7600", id+1)}
		c.registered(store).Close()
		store.HighestTimestamp = region.TimestampAt(last.Time().Add(5 * time.Second))
		c.registered(store).Close()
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
	old := startCluster(t, alone)
	old.issue()
	backup := old.backup()
	store := client.Store{ID: 7, Address: "store.invalid:1", HighestTimestamp: region.TimestampAt(time.Now().Add(30 * time.Minute))}
	old.registered(store)
	_, last := old.issue()
	store.HighestTimestamp = region.TimestampAt(last.Time().Add(5 * time.Second))
	_, timestamp := restored(t, backup).open(store).issue()
	require.Greater(t, timestamp, last, "timestamps went back by %v", last.Time().Sub(timestamp.Time()))
}

// Timestamps that are ahead of the clock hardly move, so they do not reach the bound until the clock does.
func TestAStoreCanRestartWhileTimestampsAreHoursAhead(t *testing.T) {
	t.Parallel()
	floor := "--time-floor=" + time.Now().Add(3*time.Hour).Format(time.RFC3339)
	restored(t, startCluster(t, alone).backup(), floor, "--yes").restartStores(1)
}
