package sink

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/cenkalti/backoff/v5"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"quarry.example/quarry/region"
)

const (
	timestampHeader, resolvedHeader, subscriptionHeader = "quarry-timestamp", "quarry-resolved", "quarry-subscription"
	// resolvedKey and the subscription's name are the key of every marker, since a compacted topic takes no record without one.
	resolvedKey = "\xffquarry-resolved "
	// recordBytes is more than a batch of one record has beside its key, its value and the subscription's name.
	recordBytes = 256
)

// kafka produces to one topic. Its client is idempotent, waits for every replica in sync, and retries without end.
//
// A call's records are all buffered before any is sent, and all answered before it returns. The client
// fails a partition's buffered records together, so none gets past one that a broker has refused.
type kafka struct {
	options      []kgo.Opt
	topic        string
	subscription []byte
	maxBytes     int
	logger       *slog.Logger

	client *kgo.Client
	// partitions is fixed for the run, so that each key stays in one, and all of them get every marker.
	partitions int
	byKey      kgo.TopicPartitioner
}

func (k *kafka) ForPart(int) (Destination, bool) {
	part := *k
	part.options = slices.Clone(k.options)
	return &part, false
}

func (k *kafka) Open(ctx context.Context, _ region.Timestamp, _ func() error) (err error) {
	k.client, err = kgo.NewClient(append(k.options,
		kgo.ClientID("quarry"), kgo.DefaultProduceTopic(k.topic), kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.WithLogger(kafkaLog{k.logger}),
		kgo.ManualFlushing(), kgo.MaxBufferedRecords(math.MaxInt32), kgo.ProducerBatchMaxBytes(int32(k.maxBytes)),
		// A refused batch waits for new metadata, by default for 5 s.
		kgo.MetadataMinAge(time.Second),
	)...)
	if err != nil {
		return err
	}
	k.byKey = kgo.StickyKeyPartitioner(nil).ForTopic(k.topic)
	request := kmsg.NewPtrMetadataRequest()
	request.Topics, request.AllowAutoTopicCreation = []kmsg.MetadataRequestTopic{{Topic: &k.topic}}, false
	return retry(ctx, k.logger, "Kafka", func() error {
		answer, err := request.RequestWith(ctx, k.client)
		if err == nil && len(answer.Topics) > 0 {
			k.partitions, err = len(answer.Topics[0].Partitions), kerr.ErrorForCode(answer.Topics[0].ErrorCode)
		}
		switch refusal, isRefusal := errors.AsType[*kerr.Error](err); {
		case errors.Is(err, kerr.UnknownTopicOrPartition):
			return backoff.Permanent(fmt.Errorf("there is no Kafka topic %q: create it first", k.topic))
		case isRefusal && !refusal.Retriable:
			return backoff.Permanent(err)
		case err == nil && k.partitions == 0:
			return errors.New("the topic has no partitions yet")
		default:
			return err
		}
	})
}

func (k *kafka) Write(ctx context.Context, changes []region.Change) error {
	// The client would fail such a record by itself, and go on with the next.
	if long := slices.IndexFunc(changes, func(c region.Change) bool { return size(&c)+len(k.subscription)+recordBytes > k.maxBytes }); long >= 0 {
		return refused(&changes[long], fmt.Errorf("it does not fit --max-bytes, which is %d: raise that, and the topic's max.message.bytes", k.maxBytes))
	}
	records, headers, digits := make([]kgo.Record, len(changes)), make([][2]kgo.RecordHeader, len(changes)), make([]byte, 0, 20*len(changes))
	for i, c := range changes {
		start := len(digits)
		digits = strconv.AppendUint(digits, uint64(c.Timestamp), 10)
		headers[i] = k.headers(timestampHeader, digits[start:])
		if records[i] = (kgo.Record{Key: c.Key, Headers: headers[i][:]}); !c.Deleted {
			records[i].Value = c.Value
		}
		records[i].Partition = int32(k.byKey.Partition(&records[i], k.partitions))
	}
	failed, err := k.produce(ctx, records)
	if failed == nil || ctx.Err() != nil {
		return err
	}
	if errors.Is(err, kerr.MessageTooLarge) {
		err = fmt.Errorf("%w Make --max-bytes no more than the topic's max.message.bytes", err)
	}
	timestamp, _ := strconv.ParseUint(string(failed.Headers[0].Value), 10, 64)
	return refused(&region.Change{Key: failed.Key, Value: failed.Value, Timestamp: region.Timestamp(timestamp)}, err)
}

func (k *kafka) headers(kind string, timestamp []byte) [2]kgo.RecordHeader {
	return [2]kgo.RecordHeader{{Key: kind, Value: timestamp}, {Key: subscriptionHeader, Value: k.subscription}}
}

func (*kafka) Sync(context.Context) error { return nil }

func (k *kafka) Mark(ctx context.Context, resolved region.Timestamp) error {
	records, digits := make([]kgo.Record, k.partitions), strconv.AppendUint(nil, uint64(resolved), 10)
	key, headers := append([]byte(resolvedKey), k.subscription...), k.headers(resolvedHeader, digits)
	for i := range records {
		records[i] = kgo.Record{Key: key, Value: digits, Headers: headers[:], Partition: int32(i)}
	}
	_, err := k.produce(ctx, records)
	return err
}

// produce returns the longest record that has failed, if any has: a broker refuses whole batches, and names none.
func (k *kafka) produce(ctx context.Context, records []kgo.Record) (*kgo.Record, error) {
	var (
		mu     sync.Mutex
		failed *kgo.Record
		cause  error
	)
	answered := func(r *kgo.Record, err error) {
		if err == nil {
			return
		}
		mu.Lock()
		defer mu.Unlock()
		if failed == nil || len(r.Key)+len(r.Value) > len(failed.Key)+len(failed.Value) {
			failed, cause = r, err
		}
	}
	for i := range records {
		// A record's own context could fail it alone.
		k.client.Produce(context.WithoutCancel(ctx), &records[i], answered)
	}
	err := k.client.Flush(ctx)
	mu.Lock()
	defer mu.Unlock()
	return failed, cmp.Or(err, cause)
}

func (k *kafka) Close() {
	if k.client != nil {
		k.client.Close()
	}
}

// kafkaLog passes on the client's warnings, and a broker's reason for a retry, which only its account of each request has.
type kafkaLog struct{ *slog.Logger }

func (kafkaLog) Level() kgo.LogLevel { return kgo.LogLevelDebug }

func (l kafkaLog) Log(level kgo.LogLevel, message string, pairs ...any) {
	if level <= kgo.LogLevelWarn || message == "produced" && strings.Contains(fmt.Sprint(pairs...), "retrying@") {
		l.Warn("Kafka: "+message, pairs...)
	}
}
