package sink_test

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sink"
)

func TestEveryPartOfAnEarlierSubscriptionIsFenced(t *testing.T) {
	for _, name := range []string{"out", "successor"} {
		b := startBrokers(t)
		whole := b.mustOpen(owner)
		require.NoError(t, whole.Mark(t.Context(), 9))
		var dropped error
		old, _ := whole.ForPart(5)
		t.Cleanup(old.Close)
		require.NoError(t, errors.Join(old.Open(t.Context(), 1, func() error { return dropped }), old.Write(t.Context(), noise(1, 1))))

		dropped = errors.New("dropped")
		next, _, err := sink.Config{URL: "kafka://" + b.ListenAddrs()[0] + "/changes", Subscription: name, Logger: slog.New(slog.DiscardHandler)}.Destination()
		require.NoError(t, err)
		require.NoError(t, next.Check(t.Context(), sink.Source{ID: 2, After: 9}))
		require.Error(t, old.Write(t.Context(), noise(1, 1)), name)
	}
}

func TestATopicThatRetentionHasEmptiedIsNotNew(t *testing.T) {
	b := startWithFive(t)
	b.markFirst(5, "out", 2)
	id := b.mustOpen(owner).ID()
	b.trim(0, 1, 2, 3, 4)
	_, err := b.openFor(sink.Source{ID: 1, Destination: id}, owner)
	require.ErrorContains(t, err, "give --partitions")
	require.Equal(t, 2, b.spread(b.openFor(sink.Source{ID: 1, Destination: id, Spread: 2}, owner)))

	b = startBrokers(t)
	require.NoError(t, b.mustOpen(owner).Mark(t.Context(), 9))
	b.trim(0)
	const anotherSink = 11
	_, err = b.openFor(sink.Source{ID: 1, After: 10, Destination: anotherSink}, owner)
	require.ErrorContains(t, err, "may lack what came")
}

// Readers with Kafka's default isolation have had it.
func TestAMarkerThatWasAbortedStillCoversChanges(t *testing.T) {
	b := startBrokers(t)
	var replaced error
	to := b.mustOpen(func() error { return replaced })
	require.NoError(t, to.Mark(t.Context(), 7))
	replaced = errors.New("replaced")
	b.ControlKey(kmsg.EndTxn.Int16(), func(request kmsg.Request) (kmsg.Response, error, bool) {
		response := request.ResponseKind().(*kmsg.EndTxnResponse)
		response.ErrorCode = kerr.InvalidTxnState.Code
		return response, nil, true
	})
	require.ErrorIs(t, to.Mark(t.Context(), 9), replaced)
	b.mustOpen(owner)
	require.Equal(t, []int{7, 9}, b.timestamps())
	require.EqualValues(t, 9, b.mustOpen(owner).Marked())
	next, err := b.openFor(sink.Source{ID: 2, After: 9}, owner)
	require.NoError(t, err)
	require.True(t, next.Covers(region.Change{Key: []byte("k"), Timestamp: 8}))
}

func TestAChangeWithAMarkersKeyIsNoMarker(t *testing.T) {
	b := startBrokers(t)
	to := b.mustOpen(owner)
	require.NoError(t, to.Mark(t.Context(), 7))
	require.NoError(t, to.Write(t.Context(), []region.Change{{Key: []byte("\xffquarry-resolved out"), Timestamp: 8}}))
	require.EqualValues(t, 7, b.mustOpen(owner).Marked())
}

func TestASinkThatEndsLeavesItsSuccessorsTransactionAlone(t *testing.T) {
	b := startBrokers(t)
	old := b.mustOpen(owner)
	require.NoError(t, old.Write(t.Context(), noise(1, 1)))
	require.NoError(t, b.mustOpen(owner).Write(t.Context(), noise(1, 1)))
	b.ControlKey(kmsg.InitProducerID.Int16(), func(kmsg.Request) (kmsg.Response, error, bool) {
		t.Error("Kafka would abort whatever transaction the ID has open")
		return nil, nil, false
	})
	b.answerProduce(1, kerr.TopicAuthorizationFailed.Code)
	require.ErrorIs(t, old.Write(t.Context(), noise(1, 1)), kerr.TopicAuthorizationFailed)
}

func TestOnlyAClusterAndItsRestoresGoOnWhereItHasWritten(t *testing.T) {
	b, dir := startBrokers(t), t.TempDir()
	for _, open := range []func(sink.Source) (sink.Destination, error){
		func(source sink.Source) (sink.Destination, error) { return b.openFor(source, owner) },
		func(source sink.Source) (sink.Destination, error) {
			to, err := checkFolder(t, dir, source)
			if err != nil {
				return nil, err
			}
			return to, to.Open(t.Context(), 1, owner)
		},
	} {
		mark := func(after region.Timestamp, lineage ...uint64) error {
			to, err := open(sink.Source{ID: 1, Lineage: lineage, After: after})
			if err != nil {
				return err
			}
			defer to.Close()
			return to.Mark(t.Context(), 9)
		}
		require.NoError(t, errors.Join(mark(0, 1), mark(0, 1, 2), mark(0, 1, 2)))
		require.ErrorContains(t, mark(0, 1), "last written by the restored cluster 2")
		require.ErrorContains(t, mark(9, 1), "last written by the restored cluster 2")
		require.ErrorContains(t, mark(0, 1, 3), "give --after")
		require.NoError(t, errors.Join(mark(9, 1, 3), mark(0, 1, 3), mark(0, 1, 3, 4)))
		require.ErrorContains(t, mark(0, 1, 3), "last written by the restored cluster 4")
	}
}

func TestACompactedTopicThatHasLostItsMarkersSaysSo(t *testing.T) {
	b := startBrokers(t)
	b.ask(&kmsg.IncrementalAlterConfigsRequest{Resources: []kmsg.IncrementalAlterConfigsRequestResource{{
		ResourceType: kmsg.ConfigResourceTypeTopic, ResourceName: "changes",
		Configs: []kmsg.IncrementalAlterConfigsRequestResourceConfig{{Name: "cleanup.policy", Value: new("compact")}, {Name: "delete.retention.ms", Value: new("0")}},
	}}})
	own := sink.Source{ID: 1, Format: sink.Format{Debezium: true}}
	to, err := b.openFor(own, owner)
	require.NoError(t, err)
	require.NoError(t, errors.Join(to.Write(t.Context(), changesOfEachKind()[:1]), to.Mark(t.Context(), 9), to.Write(t.Context(), changesOfEachKind()[1:2])))
	require.Eventually(t, func() bool {
		b.Compact()
		to, err := b.openFor(own, owner)
		return err == nil && to.Marked() == 0
	}, time.Minute, 10*time.Millisecond)
	_, err = b.openFor(sink.Source{ID: 2, Format: own.Format, After: 9}, owner)
	require.ErrorContains(t, err, "compaction has removed its markers")
	_, err = b.openFor(sink.Source{ID: 2, Format: own.Format, Destination: to.ID()}, owner)
	require.NoError(t, err, "a successor that was let in earlier goes on")
}
