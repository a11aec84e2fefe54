package sink_test

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"log/slog"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sink"
)

type brokers struct {
	*kfake.Cluster
	t *testing.T
}

func startBrokers(t *testing.T, options ...kfake.Opt) brokers {
	cluster, err := kfake.NewCluster(append(options, kfake.SeedTopics(1, "changes"))...)
	require.NoError(t, err)
	t.Cleanup(cluster.Close)
	return brokers{cluster, t}
}

func (b brokers) open(topic string, config sink.Config) (sink.Destination, error) {
	config.URL, config.MaxBytes, config.Logger = "kafka://"+strings.Join(b.ListenAddrs(), ", ")+"/"+topic, 100_000, cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	to, _, err := config.Destination()
	require.NoError(b.t, err)
	b.t.Cleanup(to.Close)
	if err := to.Check(b.t.Context(), sink.Source{}); err != nil {
		return nil, err
	}
	return to, to.Open(b.t.Context(), 1, func() error { return nil })
}

// records has those of aborted transactions too, as a reader does by default.
func (b brokers) records() (all []*kgo.Record) {
	reader, err := kgo.NewClient(kgo.SeedBrokers(b.ListenAddrs()...), kgo.ConsumeTopics("changes"), kgo.KeepControlRecords())
	require.NoError(b.t, err)
	defer reader.Close()
	var total int64
	for _, partition := range b.PartitionInfos("changes") {
		total += partition.HighWatermark
	}
	for int64(len(all)) < total {
		all = append(all, reader.PollFetches(b.t.Context()).Records()...)
	}
	return slices.DeleteFunc(all, func(r *kgo.Record) bool { return r.Attrs.IsControl() })
}

func TestKafkaTellsADeleteFromAnEmptyValue(t *testing.T) {
	b := startBrokers(t)
	to, err := b.open("changes", sink.Config{Subscription: "users"})
	require.NoError(t, err)
	require.NoError(t, to.Write(t.Context(), []region.Change{{Key: []byte{}, Value: []byte{}, Timestamp: 7}, {Key: []byte{}, Value: []byte{}, Timestamp: 8, Deleted: true}}))
	records := b.records()
	require.Equal(t, [][]byte{{}, {}, {}, nil}, [][]byte{records[0].Key, records[0].Value, records[1].Key, records[1].Value})
	require.Equal(t, []kgo.RecordHeader{
		{Key: "quarry-timestamp", Value: []byte("8")}, {Key: "quarry-subscription", Value: []byte("users")}, {Key: "quarry-partitions", Value: []byte("1")},
		{Key: "quarry-subscription-id", Value: []byte(sink.Source{}.String())},
	}, records[1].Headers)
}

func TestNothingGetsPastAChangeThatKafkaRefuses(t *testing.T) {
	for _, longest := range []int{90_000, 200_000} {
		b := startBrokers(t, kfake.BrokerConfigs(map[string]string{"message.max.bytes": "80000"}))
		to, err := b.open("changes", sink.Config{})
		require.NoError(t, err)
		var changes []region.Change
		for i, length := range []int{30_000, longest, 30_000, 75_000, 30_000, 75_000, 1} {
			changes = append(changes, region.Change{Key: []byte("k"), Value: make([]byte, length), Timestamp: region.Timestamp(i + 1)})
			_, _ = rand.Read(changes[i].Value)
		}
		err = to.Write(t.Context(), changes)
		require.ErrorContains(t, err, "the change to k at 2")
		require.ErrorContains(t, err, "max.message.bytes")
		require.LessOrEqual(t, len(b.records()), 1)
	}
}

func TestKafkaTakesEachKindOfSASL(t *testing.T) {
	for _, kind := range []string{"PLAIN", "SCRAM-SHA-256", "SCRAM-SHA-512"} {
		to, err := startBrokers(t, kfake.EnableSASL(), kfake.Superuser(kind, "me", "se cret")).open("changes", sink.Config{User: "me", Password: "se cret", SASL: kind})
		require.NoError(t, err, kind)
		require.NoError(t, to.Mark(t.Context(), 1), kind)
	}
}

func TestAMistypedTopicIsNotCreated(t *testing.T) {
	_, err := startBrokers(t, kfake.AllowAutoTopicCreation()).open("chagnes", sink.Config{})
	require.ErrorContains(t, err, `no Kafka topic "chagnes"`)
}

func TestTheLogSaysWhyKafkaIsTriedAgain(t *testing.T) {
	b := startBrokers(t)
	b.ControlKey(kmsg.Produce.Int16(), func(request kmsg.Request) (kmsg.Response, error, bool) {
		response, topic := request.ResponseKind().(*kmsg.ProduceResponse), request.(*kmsg.ProduceRequest).Topics[0]
		response.Topics = []kmsg.ProduceResponseTopic{{
			Topic: topic.Topic, TopicID: topic.TopicID, Partitions: []kmsg.ProduceResponseTopicPartition{{ErrorCode: kerr.NotEnoughReplicas.Code}},
		}}
		return response, nil, true
	})
	var log bytes.Buffer
	to, err := b.open("changes", sink.Config{Logger: slog.New(slog.NewTextHandler(&log, nil))})
	require.NoError(t, err)
	require.NoError(t, to.Mark(t.Context(), 1))
	to.Close()
	require.Contains(t, log.String(), kerr.NotEnoughReplicas.Message)
	require.Len(t, b.records(), 1)
}
