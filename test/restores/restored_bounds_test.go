package restores

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
)

// restartStores starts stores, and then restarts one after another. Each gives a bound five seconds past its last
// timestamp, as docs/store-rules.md suggests. It returns the timestamp that follows.
func restartStores(c *harness.Rig, count int) region.Timestamp {
	_, last := c.HandOut()
	for id := range uint64(count) {
		store := client.Store{ID: id + 1, Address: fmt.Sprintf("store-%d.invalid:7600", id+1)}
		c.Registered(store).Close()
		store.HighestTimestamp = region.TimestampAt(last.Time().Add(5 * time.Second))
		c.Registered(store).Close()
		_, last = c.HandOut()
	}
	return last
}

func TestStoresThatRestartDoNotPushTimestampsEverFurtherAhead(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{Replicas: 1, Unpinned: true})
	require.Less(t, time.Until(restartStores(c, 60).Time()), time.Minute)
}

func TestARestoreStartsAboveTimestampsThatStoresPushedAhead(t *testing.T) {
	t.Parallel()
	old := harness.StartCluster(t, harness.Alone)
	old.HandOut()
	backup := backup(old)
	store := client.Store{ID: 7, Address: "store.invalid:1", HighestTimestamp: region.TimestampAt(time.Now().Add(30 * time.Minute))}
	old.Quarry("raise-floors", "--time-floor", store.HighestTimestamp.Time().Add(time.Second).Format(time.RFC3339))
	old.Registered(store)
	_, last := old.HandOut()
	store.HighestTimestamp = region.TimestampAt(last.Time().Add(5 * time.Second))
	old.Lose()
	c := harness.Restored(t, backup)
	require.NoError(t, c.Client.NameStores(t.Context(), []uint64{store.ID}, false))
	process, registered := c.NewClient(c.Endpoints()...), make(chan error, 1)
	go func() { registered <- process.RegisterStore(t.Context(), store) }()
	advised(c, "raise-floors")
	require.NoError(t, <-registered)
	_, timestamp := c.HandOut()
	require.Greater(t, timestamp, last, "timestamps went back by %v", last.Time().Sub(timestamp.Time()))
}

// Timestamps that are ahead of the clock hardly move, so they do not reach the bound until the clock does.
func TestAStoreCanRestartWhileTimestampsAreHoursAhead(t *testing.T) {
	t.Parallel()
	floor := "--time-floor=" + time.Now().Add(3*time.Hour).Format(time.RFC3339)
	restartStores(replace(harness.StartCluster(t, harness.Alone), floor, "--yes"), 1)
}
