package sink_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sink"
)

func TestSubscriptionsWithNoIDAreToldApart(t *testing.T) {
	first := sink.Source{Cluster: 1, Name: "out"}
	require.NotEqual(t, first.String(), sink.Source{Cluster: 1, Name: "other"}.String())
	b := startBrokers(t)
	for range 2 {
		to, err := b.openFor(first, owner)
		require.NoError(t, err)
		require.NoError(t, to.Mark(t.Context(), 9))
	}
	_, err := b.openFor(sink.Source{Cluster: 2, Name: "out"}, owner)
	require.ErrorContains(t, err, "is for another subscription")
	_, err = b.openFor(sink.Source{Cluster: 2, Name: "out", After: 9}, owner)
	require.NoError(t, err)
}

func (b brokers) markWithNoSource() {
	t := b.t
	earlier, err := kgo.NewClient(kgo.SeedBrokers(b.ListenAddrs()...))
	require.NoError(t, err)
	defer earlier.Close()
	marker := &kgo.Record{Topic: "changes", Key: []byte("\xffquarry-resolved out"), Headers: []kgo.RecordHeader{{Key: "quarry-resolved", Value: []byte("9")}}}
	require.NoError(t, earlier.ProduceSync(t.Context(), marker).FirstErr())
}

func TestATopicThatNamesNoSourceNeedsTheOperatorsWordOnce(t *testing.T) {
	b := startBrokers(t)
	b.markWithNoSource()
	for id := range uint64(2) {
		_, err := b.openFor(sink.Source{ID: id}, owner)
		require.ErrorContains(t, err, "give one of them --after")
	}
	for _, after := range []region.Timestamp{10, 0} {
		to, err := b.openFor(sink.Source{After: after}, owner)
		require.NoError(t, err)
		require.EqualValues(t, 9, to.Marked())
	}
}

func TestAPartitionThatIsBehindIsNotCoveredByAnothersMarker(t *testing.T) {
	for ahead := range int32(2) {
		b := startBrokers(t)
		b.ask(&kmsg.CreatePartitionsRequest{Topics: []kmsg.CreatePartitionsRequestTopic{{Topic: "changes", Count: 2}}})
		to := b.mustOpen(owner)
		require.NoError(t, to.Write(t.Context(), noise(20, 1)))
		require.NoError(t, to.Mark(t.Context(), 500))
		mirror, err := kgo.NewClient(kgo.SeedBrokers(b.ListenAddrs()...), kgo.RecordPartitioner(kgo.ManualPartitioner()))
		require.NoError(t, err)
		t.Cleanup(mirror.Close)
		records := b.records()
		later := &kgo.Record{Topic: "changes", Partition: ahead, Key: []byte("\xffquarry-resolved out"), Headers: []kgo.RecordHeader{
			{Key: "quarry-resolved", Value: []byte("900")}, {Key: "quarry-subscription-id", Value: []byte(sink.Source{ID: 1}.String())},
		}}
		require.NoError(t, mirror.ProduceSync(t.Context(), later).FirstErr())

		to = b.mustOpen(owner)
		require.EqualValues(t, 900, to.Marked())
		for _, record := range records {
			if record.Headers[0].Key == "quarry-timestamp" {
				require.True(t, to.Covers(region.Change{Key: record.Key, Timestamp: 500}))
				require.Equal(t, record.Partition == ahead, to.Covers(region.Change{Key: record.Key, Timestamp: 700}))
			}
		}
	}
}

func TestKeysStayInThePartitionsOfMarkersThatGiveNoNumber(t *testing.T) {
	b := startBrokers(t)
	b.markWithNoSource()
	b.ask(&kmsg.CreatePartitionsRequest{Topics: []kmsg.CreatePartitionsRequestTopic{{Topic: "changes", Count: 5}}})
	require.Equal(t, 1, b.spread(b.openFor(sink.Source{After: 9}, owner)))
}

// A reader may still hold a marker that retention has removed.
func TestContentsGoToNoTrimmedTopicThatMayHaveBeenAnothers(t *testing.T) {
	b := startBrokers(t)
	require.NoError(t, b.mustOpen(owner).Mark(t.Context(), 9))
	b.trim(0)
	later := sink.Source{ID: 2, NeedsFreshReaders: true}
	_, err := b.openFor(later, owner)
	require.ErrorContains(t, err, "has lost its beginning")

	to, err := b.openFor(sink.Source{ID: 2}, owner)
	require.NoError(t, err)
	require.NoError(t, to.Write(t.Context(), noise(1, 1)))
	_, err = b.openFor(later, owner)
	require.NoError(t, err, "its own records show that it was let in")
}
