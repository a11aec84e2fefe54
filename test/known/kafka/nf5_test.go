//go:build known

package cases

import (
	"fmt"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sink"
)

// Two subscriptions of v0.6.0 have marked a topic that has grown to five partitions. The first used one, and a later one takes its keys over.
func keysStayInOnePartition(t *testing.T, neighbourUsed int32) {
	brokers, err := kfake.NewCluster(kfake.SeedTopics(5, "changes"))
	require.NoError(t, err)
	defer brokers.Close()
	earlier, err := kgo.NewClient(kgo.SeedBrokers(brokers.ListenAddrs()...), kgo.RecordPartitioner(kgo.ManualPartitioner()))
	require.NoError(t, err)
	defer earlier.Close()
	for name, used := range map[string]int32{"first": 1, "neighbour": neighbourUsed} {
		for partition := range used {
			marker := &kgo.Record{Topic: "changes", Partition: partition, Key: []byte("\xffquarry-resolved " + name)}
			require.NoError(t, earlier.ProduceSync(t.Context(), marker).FirstErr())
		}
	}
	config := sink.Config{URL: "kafka://" + brokers.ListenAddrs()[0] + "/changes", Subscription: "later", MaxBytes: 100_000, Logger: slog.New(slog.DiscardHandler)}
	to, _, err := config.Destination()
	require.NoError(t, err)
	defer to.Close()
	require.NoError(t, to.Check(t.Context(), sink.Source{ID: 1}))
	require.NoError(t, to.Open(t.Context(), 1, func() error { return nil }))
	before := brokers.PartitionInfo("changes", 1).HighWatermark
	var changes []region.Change
	for i := range 100 {
		changes = append(changes, region.Change{Key: fmt.Append(nil, i), Timestamp: 10})
	}
	require.NoError(t, to.Write(t.Context(), changes))
	require.Equal(t, before, brokers.PartitionInfo("changes", 1).HighWatermark)
}

func TestNF5_ANeighboursMarkersMoveNoKeys(t *testing.T) { keysStayInOnePartition(t, 5) }
func TestNF5_Control(t *testing.T)                      { keysStayInOnePartition(t, 1) }
