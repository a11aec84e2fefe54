package sink_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sink"
)

func owner() error { return nil }

func (b brokers) openFor(source sink.Source, owns func() error) (sink.Destination, error) {
	config := sink.Config{URL: "kafka://" + strings.Join(b.ListenAddrs(), ",") + "/changes", Subscription: "out", MaxBytes: 1_000_000, Logger: slog.New(slog.DiscardHandler)}
	to, _, err := config.Destination()
	require.NoError(b.t, err)
	b.t.Cleanup(to.Close)
	if err := to.Check(b.t.Context(), source); err != nil {
		return nil, err
	}
	return to, to.Open(b.t.Context(), 1, owns)
}

func (b brokers) mustOpen(owns func() error) sink.Destination {
	to, err := b.openFor(sink.Source{ID: 1}, owns)
	require.NoError(b.t, err)
	return to
}

// answerProduce has the brokers answer that many requests with the code, and keep none of their records.
func (b brokers) answerProduce(times int, code int16) {
	b.ControlKey(kmsg.Produce.Int16(), func(request kmsg.Request) (kmsg.Response, error, bool) {
		if times--; times < 0 {
			return nil, nil, false
		}
		b.KeepControl()
		response, topic := request.ResponseKind().(*kmsg.ProduceResponse), request.(*kmsg.ProduceRequest).Topics[0]
		response.Topics = []kmsg.ProduceResponseTopic{{Topic: topic.Topic, TopicID: topic.TopicID, Partitions: []kmsg.ProduceResponseTopicPartition{{ErrorCode: code}}}}
		return response, nil, true
	})
}

func (b brokers) ask(request kmsg.Request) {
	admin, err := kgo.NewClient(kgo.SeedBrokers(b.ListenAddrs()...))
	require.NoError(b.t, err)
	defer admin.Close()
	_, err = admin.Request(b.t.Context(), request)
	require.NoError(b.t, err)
}

// timestamps has those of the changes and the markers.
func (b brokers) timestamps() (all []int) {
	for _, record := range b.records() {
		timestamp, err := strconv.Atoi(string(record.Headers[0].Value))
		require.NoError(b.t, err)
		all = append(all, timestamp)
	}
	return all
}

// requireInOrder checks that the timestamps up to last were committed once each, in order.
// An aborted transaction may have repeats, but nothing ahead of its turn.
func (b brokers) requireInOrder(last int) {
	require.NoError(b.t, b.mustOpen(owner).Mark(b.t.Context(), region.Timestamp(last+1)))
	highest := 0
	for _, timestamp := range b.timestamps() {
		require.LessOrEqual(b.t, timestamp, highest+1)
		highest = max(highest, timestamp)
	}
	reader, err := kgo.NewClient(kgo.SeedBrokers(b.ListenAddrs()...), kgo.ConsumeTopics("changes"), kgo.FetchIsolationLevel(kgo.ReadCommitted()))
	require.NoError(b.t, err)
	defer reader.Close()
	for next := 1; next <= last+1; {
		for _, record := range reader.PollFetches(b.t.Context()).Records() {
			require.Equal(b.t, strconv.Itoa(next), string(record.Headers[0].Value))
			next++
		}
	}
}

// noise returns changes to 20 keys, at timestamps from 1, whose values do not compress.
func noise(count, length int) (changes []region.Change) {
	for i := range count {
		changes = append(changes, region.Change{Key: fmt.Append(nil, "k", i%20), Value: make([]byte, length), Timestamp: region.Timestamp(i + 1)})
		_, _ = rand.Read(changes[i].Value)
	}
	return changes
}

func TestKafkaRefusesASinkThatWasReplaced(t *testing.T) {
	for _, versions := range []*kversion.Versions{kversion.V2_8_0(), kversion.V3_6_0(), kversion.Stable()} {
		b, changes := startBrokers(t, kfake.MaxVersions(versions)), noise(2, 1)
		var replaced error
		old := b.mustOpen(func() error { return replaced })
		require.NoError(t, old.Write(t.Context(), changes[:1]))
		replaced = errors.New("replaced")
		next := b.mustOpen(owner)
		require.NoError(t, next.Write(t.Context(), changes[1:]))
		require.NoError(t, next.Mark(t.Context(), 3))
		require.ErrorIs(t, old.Write(t.Context(), changes[1:]), replaced)
		require.NoError(t, next.Mark(t.Context(), 4))
		require.Equal(t, []int{1, 2, 3, 4}, b.timestamps())
		require.EqualValues(t, 4, b.mustOpen(owner).Marked())
	}
}

func TestASinkOutlastsBeingFencedByOneThatItReplaced(t *testing.T) {
	b := startBrokers(t)
	var next sink.Destination
	replaced := errors.New("replaced")
	_, err := b.openFor(sink.Source{ID: 1}, func() error {
		if next != nil {
			return replaced
		}
		next = b.mustOpen(owner)
		return nil
	})
	require.ErrorIs(t, err, replaced)
	require.NoError(t, next.Write(t.Context(), noise(2, 1)))
	require.Equal(t, []int{1, 2}, b.timestamps())
}

func TestKafkaIsTriedAgainAfterAnErrorThatCanPass(t *testing.T) {
	for trouble, times := range map[*kerr.Error]int{kerr.UnknownTopicOrPartition: 6, kerr.UnknownTopicID: 6, kerr.CorruptMessage: 2, kerr.UnknownServerError: 2} {
		t.Run(trouble.Message, func(t *testing.T) {
			t.Parallel()
			b := startBrokers(t)
			to := b.mustOpen(owner)
			b.answerProduce(times, trouble.Code)
			require.NoError(t, to.Write(t.Context(), noise(3, 1)))
			require.Equal(t, []int{1, 2, 3}, b.timestamps())
		})
	}
}

func TestKafkaStopsAtAnErrorThatCannotPass(t *testing.T) {
	b := startBrokers(t)
	to := b.mustOpen(owner)
	b.answerProduce(1, kerr.TopicAuthorizationFailed.Code)
	err := to.Write(t.Context(), noise(3, 1))
	require.ErrorIs(t, err, kerr.TopicAuthorizationFailed)
	require.NotContains(t, err.Error(), "refuses the change")

	to = b.mustOpen(owner)
	b.ask(&kmsg.DeleteTopicsRequest{Topics: []kmsg.DeleteTopicsRequestTopic{{Topic: new("changes")}}})
	b.ask(&kmsg.CreateTopicsRequest{Topics: []kmsg.CreateTopicsRequestTopic{{Topic: "changes", NumPartitions: 1, ReplicationFactor: 1}}})
	require.ErrorContains(t, to.Mark(t.Context(), 9), "deleted and made again")
}

func TestAGapInKafkaEndsTheRun(t *testing.T) {
	// Without an error, the answer gives an offset that has been given before.
	for _, code := range []int16{kerr.OutOfOrderSequenceNumber.Code, 0} {
		b := startBrokers(t)
		to := b.mustOpen(owner)
		require.NoError(t, to.Write(t.Context(), noise(1, 1)))
		b.answerProduce(1, code)
		require.ErrorContains(t, to.Write(t.Context(), noise(1, 1)), "has lost changes")
	}
}

func TestShortChangesReachATopicWithALowLimit(t *testing.T) {
	b := startBrokers(t, kfake.BrokerConfigs(map[string]string{"message.max.bytes": "30000"}))
	require.NoError(t, b.mustOpen(owner).Write(t.Context(), noise(200, 2000)))
	b.requireInOrder(200)
}

func TestTheLongestChangeReachesATopicThatTakesIt(t *testing.T) {
	b := startBrokers(t, kfake.BrokerConfigs(map[string]string{"message.max.bytes": "9000000"}))
	require.NoError(t, b.mustOpen(owner).Write(t.Context(), noise(1, region.MaxValueBytes)))
	require.Len(t, b.records()[0].Value, region.MaxValueBytes)
}

// A link that is too slow for a request cuts it off, each time that it is sent.
func TestKafkaGetsABacklogOverALinkThatPassesNoLongRequest(t *testing.T) {
	b := startBrokers(t, kfake.NumBrokers(1))
	b.ask(&kmsg.CreatePartitionsRequest{Topics: []kmsg.CreatePartitionsRequestTopic{{Topic: "changes", Count: 12}}})
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	var cut atomic.Int32
	b.ControlKey(kmsg.Produce.Int16(), func(request kmsg.Request) (kmsg.Response, error, bool) {
		if len(request.AppendTo(nil)) <= 1_000_000 {
			return nil, nil, false
		}
		if b.KeepControl(); cut.Add(1) == 3 {
			giveUp()
		}
		return nil, errors.New("cut off"), true
	})
	require.NoError(t, b.mustOpen(owner).Write(ctx, noise(100, 50_000)))
	require.Len(t, b.records(), 100)
}

func TestNothingGetsPastAProducersFirstBatch(t *testing.T) {
	b := startBrokers(t)
	to := b.mustOpen(owner)
	b.answerProduce(1, kerr.MessageTooLarge.Code)
	require.NoError(t, to.Write(t.Context(), noise(5000, 1)))
	b.requireInOrder(5000)
}

func TestKeysStayInTheirPartitionsWhenMoreAreAdded(t *testing.T) {
	b := startBrokers(t)
	to := b.mustOpen(owner)
	require.NoError(t, to.Mark(t.Context(), 1))
	b.ask(&kmsg.CreatePartitionsRequest{Topics: []kmsg.CreatePartitionsRequestTopic{{Topic: "changes", Count: 3}}})
	require.NoError(t, to.Mark(t.Context(), 2))
	require.NoError(t, b.mustOpen(owner).Write(t.Context(), noise(20, 1)))
	in := map[int32]int{}
	for _, record := range b.records() {
		in[record.Partition]++
	}
	require.Equal(t, map[int32]int{0: 22, 1: 1, 2: 1}, in)
}

func TestATopicsLastMarkerIsFoundBehindOthersRecords(t *testing.T) {
	b := startBrokers(t)
	to := b.mustOpen(owner)
	require.NoError(t, errors.Join(to.Mark(t.Context(), 1), to.Mark(t.Context(), 2)))
	other, err := b.open("changes", sink.Config{Subscription: "other"})
	require.NoError(t, err)
	require.NoError(t, errors.Join(other.Write(t.Context(), noise(3000, 200)), other.Mark(t.Context(), 3000)))
	require.EqualValues(t, 2, b.mustOpen(owner).Marked())
	for _, source := range []sink.Source{{ID: 2}, {ID: 2, After: 3}, {ID: 2, After: 2, Range: region.Range{End: []byte("m")}}} {
		_, err = b.openFor(source, owner)
		require.ErrorContains(t, err, "is for another subscription")
	}
	_, err = b.openFor(sink.Source{ID: 2, After: 2}, owner)
	require.NoError(t, err)
}
