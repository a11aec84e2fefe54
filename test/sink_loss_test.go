package test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

func TestASinkGoesBackToItsCheckpointWhenKafkaReportsAGap(t *testing.T) {
	t.Parallel()
	c, _, store := startFed(t, "", 1)
	// Each is too long to share a transaction, and no checkpoint falls among contents.
	for _, key := range []string{"a", "b"} {
		store.put(make([]byte, 1024), []byte(key))
	}
	c.quarry("subscription", "create", "out", "--contents")
	brokers, err := kfake.NewCluster(kfake.NumBrokers(1), kfake.SeedTopics(1, "changes"))
	require.NoError(t, err)
	defer brokers.Close()
	var requests atomic.Int32
	brokers.ControlKey(kmsg.Produce.Int16(), func(request kmsg.Request) (kmsg.Response, error, bool) {
		response, topic := request.ResponseKind().(*kmsg.ProduceResponse), request.(*kmsg.ProduceRequest).Topics[0]
		response.Topics = []kmsg.ProduceResponseTopic{{
			Topic: topic.Topic, TopicID: topic.TopicID, Partitions: []kmsg.ProduceResponseTopicPartition{{ErrorCode: kerr.OutOfOrderSequenceNumber.Code}},
		}}
		return response, nil, requests.Add(1) == 2
	})
	c.startSink(destination{flags: []string{"--to=kafka://" + brokers.ListenAddrs()[0] + "/changes", "--max-bytes=1024"}})
	reader, err := kgo.NewClient(kgo.SeedBrokers(brokers.ListenAddrs()...), kgo.ConsumeTopics("changes"), kgo.FetchIsolationLevel(kgo.ReadCommitted()))
	require.NoError(t, err)
	defer reader.Close()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	var keys string
	for !strings.Contains(keys, "\xff") {
		require.NoError(t, ctx.Err())
		for _, record := range reader.PollFetches(ctx).Records() {
			keys += string(record.Key)
		}
	}
	beforeMarker, _, _ := strings.Cut(keys, "\xff")
	require.Equal(t, "aab", beforeMarker)
}
