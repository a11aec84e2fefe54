package sink

import (
	"crypto/rand"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// sluggish is a client that is slow to deal records to their partitions, and to report failures.
type sluggish struct{}

func (sluggish) OnProduceRecordPartitioned(*kgo.Record, int32) { time.Sleep(5 * time.Millisecond) }

func (sluggish) OnProduceRecordUnbuffered(r *kgo.Record, _ error) {
	if r.Value != nil {
		time.Sleep(200 * time.Millisecond)
	}
}

func TestNothingGetsPastARefusalThatComesWhileRecordsAreDealt(t *testing.T) {
	brokers, err := kfake.NewCluster(kfake.NumBrokers(1), kfake.SeedTopics(1, "changes"), kfake.BrokerConfigs(map[string]string{"message.max.bytes": "5000"}))
	require.NoError(t, err)
	defer brokers.Close()
	// The records then wait for their partitions until after the flush has begun.
	brokers.ControlKey(kmsg.Metadata.Int16(), func(kmsg.Request) (kmsg.Response, error, bool) {
		time.Sleep(50 * time.Millisecond)
		return nil, nil, false
	})
	to := &topic{name: "changes", logger: slog.New(slog.DiscardHandler), options: []kgo.Opt{kgo.SeedBrokers(brokers.ListenAddrs()...), kgo.WithHooks(sluggish{})}}
	p, err := newProducer(t.Context(), to, "id", mostPatience)
	require.NoError(t, err)
	require.NoError(t, (&kafka{topic: *to, producer: p}).prove(t.Context()))
	records := make([]kgo.Record, 100)
	records[0].Value = make([]byte, 10_000)
	_, _ = rand.Read(records[0].Value)
	require.ErrorIs(t, p.transact(t.Context(), records, nil), kerr.MessageTooLarge)
	p.client.Close()
	require.Zero(t, brokers.PartitionInfo("changes", 0).HighWatermark)
}

func TestAProducerKeepsWithinTheBrokersLimitOnTransactions(t *testing.T) {
	for allowed, limit := range map[string]time.Duration{"900000": 3 * mostPatience, "60000": 3 * mostPatience / 16, "5000": 3 * mostPatience / 256, "100": 0} {
		brokers, err := kfake.NewCluster(kfake.NumBrokers(1), kfake.SeedTopics(1, "changes"), kfake.BrokerConfigs(map[string]string{"transaction.max.timeout.ms": allowed}))
		require.NoError(t, err)
		defer brokers.Close()
		to := &topic{name: "changes", logger: slog.New(slog.DiscardHandler), options: []kgo.Opt{kgo.SeedBrokers(brokers.ListenAddrs()...)}}
		require.NoError(t, to.Check(t.Context(), Source{}))
		p, err := newProducer(t.Context(), to, "id", mostPatience)
		if limit == 0 {
			require.ErrorContains(t, err, "transaction.max.timeout.ms")
			continue
		}
		require.NoError(t, err)
		p.client.Close()
		require.Equal(t, limit, p.limit)
	}
}

func TestASinkSaysThatItWaitsForKafkasTopicOfTransactions(t *testing.T) {
	brokers, err := kfake.NewCluster(kfake.NumBrokers(1), kfake.SeedTopics(1, "changes"))
	require.NoError(t, err)
	defer brokers.Close()
	brokers.Fault(kfake.Fault{Keys: []kmsg.Key{kmsg.FindCoordinator}, Err: kerr.CoordinatorNotAvailable, Count: -1})
	to := &topic{name: "changes", logger: slog.New(slog.DiscardHandler), options: []kgo.Opt{kgo.SeedBrokers(brokers.ListenAddrs()...), kgo.RequestRetries(0)}}
	client, err := to.newClient()
	require.NoError(t, err)
	defer client.Close()
	err = to.mayTransact(t.Context(), client)
	require.ErrorContains(t, err, "transaction.state.log.replication.factor")
	require.False(t, isAny(err, final))
}
