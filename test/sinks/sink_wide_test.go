package sinks

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kfake"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/test/harness"
)

// Each part's trail is longer than its share of the room for bookmarks.
func TestASinkWhoseTrailsHaveNoRoomIsRefusedBeforeItWrites(t *testing.T) {
	t.Parallel()
	const partitions = 1400
	c, _, store := harness.StartFed(t, "", 1)
	create := []string{"subscription", "create", "out"}
	for part := 1; part < region.MaxSubscriptionParts; part++ {
		create = append(create, fmt.Sprintf("--split-at=%02d", part))
	}
	c.Quarry(create...)
	store.Put(nil, []byte("00"), []byte("63"))
	brokers, err := kfake.NewCluster(kfake.NumBrokers(1), kfake.SeedTopics(partitions, "changes"))
	require.NoError(t, err)
	defer brokers.Close()
	running, await := c.SinkLog("--to=kafka://" + brokers.ListenAddrs()[0] + "/changes")
	await("create one with fewer parts")
	require.Error(t, running.Wait())
	for partition := range int32(partitions) {
		require.Zero(t, brokers.PartitionInfo("changes", partition).HighWatermark)
	}
}
