package sink_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"quarry.example/quarry/server/internal/sink"
)

// startWithFive has a topic of five partitions.
func startWithFive(t *testing.T) brokers {
	b := startBrokers(t)
	b.ask(&kmsg.CreatePartitionsRequest{Topics: []kmsg.CreatePartitionsRequestTopic{{Topic: "changes", Count: 5}}})
	return b
}

// markFirst gives the first partitions a marker at 9. With a spread of 0 it is as a sink before v0.7.0 wrote it.
func (b brokers) markFirst(partitions int32, name string, spread int) {
	earlier, err := kgo.NewClient(kgo.SeedBrokers(b.ListenAddrs()...), kgo.RecordPartitioner(kgo.ManualPartitioner()))
	require.NoError(b.t, err)
	defer earlier.Close()
	headers := []kgo.RecordHeader{{Key: "quarry-resolved", Value: []byte("9")}}
	if spread != 0 {
		headers = append(headers, kgo.RecordHeader{Key: "quarry-partitions", Value: fmt.Append(nil, spread)},
			kgo.RecordHeader{Key: "quarry-subscription-id", Value: []byte(sink.Source{ID: 1}.String())})
	}
	for partition := range partitions {
		marker := &kgo.Record{Topic: "changes", Partition: partition, Key: []byte("\xffquarry-resolved " + name), Headers: headers}
		require.NoError(b.t, earlier.ProduceSync(b.t.Context(), marker).FirstErr())
	}
}

// trim removes all the records of some partitions, as retention does.
func (b brokers) trim(partitions ...int32) {
	for _, partition := range partitions {
		all := []kmsg.DeleteRecordsRequestTopicPartition{{Partition: partition, Offset: -1}}
		b.ask(&kmsg.DeleteRecordsRequest{Topics: []kmsg.DeleteRecordsRequestTopic{{Topic: "changes", Partitions: all}}})
	}
}

// spread returns how many partitions get some of a hundred keys.
func (b brokers) spread(to sink.Destination, err error) (used int) {
	require.NoError(b.t, err)
	var before []int64
	for partition := range int32(5) {
		before = append(before, b.PartitionInfo("changes", partition).HighWatermark)
	}
	changes := noise(100, 1)
	for i := range changes {
		changes[i].Key = fmt.Append(nil, i)
	}
	require.NoError(b.t, to.Write(b.t.Context(), changes))
	for partition := range int32(5) {
		if b.PartitionInfo("changes", partition).HighWatermark > before[partition] {
			used++
		}
	}
	return used
}

func TestANewSubscriptionTakesNoTopicWhoseRecordsDisagree(t *testing.T) {
	for name, write := range map[string]func(brokers){
		"neither gives a number": func(b brokers) { b.markFirst(2, "first", 0); b.markFirst(5, "neighbour", 0) },
		"one does":               func(b brokers) { b.markFirst(2, "first", 0); b.markFirst(5, "neighbour", 5) },
		"both do":                func(b brokers) { b.markFirst(5, "first", 2); b.markFirst(5, "neighbour", 5) },
		"both do, after a trim":  func(b brokers) { b.markFirst(5, "first", 2); b.markFirst(5, "neighbour", 5); b.trim(0, 1) },
		"the last are trimmed":   func(b brokers) { b.markFirst(2, "first", 0); b.trim(1) },
		"a copy has too few":     func(b brokers) { b.markFirst(5, "first", 7) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := startWithFive(t)
			write(b)
			_, err := b.open("changes", sink.Config{Subscription: "later"})
			require.ErrorContains(t, err, "give --partitions")
			for _, given := range []int{2, 0} {
				require.Equal(t, 2, b.spread(b.open("changes", sink.Config{Subscription: "later", Partitions: given})))
			}
		})
	}
}

func TestANewSubscriptionFollowsWhatRetentionHasLeft(t *testing.T) {
	for _, spread := range []int{0, 3} {
		b := startWithFive(t)
		b.markFirst(3, "first", spread)
		b.trim(0, 1)
		require.Equal(t, 3, b.spread(b.open("changes", sink.Config{Subscription: "later"})))
	}
}

func TestASubscriptionKeepsItsOwnPartitionsBesideAnother(t *testing.T) {
	b := startWithFive(t)
	b.markFirst(5, "out", 2)
	b.markFirst(5, "neighbour", 5)
	b.trim(0, 4)
	require.Equal(t, 2, b.spread(b.openFor(sink.Source{ID: 1}, owner)))
}

func TestANeighboursTrimmedPartitionsMoveNoKeys(t *testing.T) {
	b := startWithFive(t)
	b.markFirst(2, "out", 0)
	b.markFirst(5, "neighbour", 0)
	b.trim(4)
	_, err := b.openFor(sink.Source{After: 9}, owner)
	require.ErrorContains(t, err, "give --partitions")
}

func TestTheOperatorsNumberMovesNoKeys(t *testing.T) {
	b := startWithFive(t)
	b.markFirst(5, "first", 2)
	for given, words := range map[int]string{3: "leave --partitions out", 6: "has only 5"} {
		_, err := b.open("changes", sink.Config{Subscription: "later", Partitions: given})
		require.ErrorContains(t, err, words)
	}
}

// A copy of a topic has its second partition still empty.
func TestNoSubscriptionSkipsAheadInAHalfMarkedTopic(t *testing.T) {
	b := startWithFive(t)
	b.markFirst(1, "out", 2)
	for _, id := range []uint64{1, 2} {
		_, err := b.openFor(sink.Source{ID: id, After: 9}, owner)
		require.ErrorContains(t, err, "have no marker")
	}
	require.Zero(t, b.PartitionInfo("changes", 1).HighWatermark)
	b.markFirst(2, "out", 2)
	require.Equal(t, 2, b.spread(b.openFor(sink.Source{ID: 2, After: 9}, owner)))
}

func TestACopyOfATopicThatIsBehindIsNotSkippedAhead(t *testing.T) {
	b := startWithFive(t)
	b.markFirst(5, "out", 2)
	const original = 11
	_, err := b.openFor(sink.Source{ID: 1, After: 10, Destination: original}, owner)
	require.ErrorContains(t, err, "may lack what came between")
	copied, err := b.openFor(sink.Source{ID: 1, After: 9, Destination: original}, owner)
	require.NoError(t, err)
	_, err = b.openFor(sink.Source{ID: 1, After: 10, Destination: copied.ID()}, owner)
	require.NoError(t, err, "the operator may still skip changes at the subscription's own destination")
}
