package sink

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cenkalti/backoff/v5"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"quarry.example/quarry/region"
)

var errNoAnswer = errors.New("the broker's answer leaves the topic's partitions out")

// topic is a Kafka topic, and what the subscription's last marker in it says.
type topic struct {
	options      []kgo.Opt
	name         string
	subscription []byte
	logger       *slog.Logger

	// Check sets the rest.
	source Source
	id     [16]byte
	marked region.Timestamp
	// keyed is how many partitions the keys are spread over. It stays when more are added, so that each key stays in one.
	keyed int
}

func (t *topic) newClient(options ...kgo.Opt) (*kgo.Client, error) {
	// A refused batch waits for new metadata, by default for 5 s.
	return kgo.NewClient(slices.Concat(t.options, options, []kgo.Opt{kgo.ClientID("quarry"), kgo.WithLogger(kafkaLog{t.logger}), kgo.MetadataMinAge(time.Second)})...)
}

func (t *topic) markerKey() []byte { return append([]byte(resolvedKey), t.subscription...) }

func (t *topic) Marked() region.Timestamp { return t.marked }

func (t *topic) Check(ctx context.Context, source Source) error {
	brokers, err := t.newClient()
	if err != nil {
		return err
	}
	defer brokers.Close()
	t.source = source
	var marker *kgo.Record
	err = retry(ctx, t.logger, "Kafka", func() error {
		found, err := t.describe(ctx, brokers)
		if errors.Is(err, kerr.UnknownTopicOrPartition) && t.keyed == 0 {
			return backoff.Permanent(fmt.Errorf("there is no Kafka topic %q: create it first", t.name))
		} else if err != nil {
			return err
		}
		if err := t.mayTransact(ctx, brokers); err != nil {
			return err
		}
		t.id, t.keyed = found.TopicID, len(found.Partitions)
		first := slices.MinFunc(found.Partitions, func(a, b kmsg.MetadataResponseTopicPartition) int { return cmp.Compare(a.Partition, b.Partition) })
		marker, err = t.lastMarker(ctx, brokers.Broker(int(first.Leader)))
		return err
	})
	if err != nil || marker == nil {
		return err
	}
	own := bytes.Equal(marker.Key, t.markerKey())
	for _, header := range marker.Headers {
		switch number, _ := strconv.ParseUint(string(header.Value), 10, 64); {
		case own && header.Key == resolvedHeader:
			t.marked = region.Timestamp(number)
		case header.Key == partitionsHeader && number > 0:
			t.keyed = int(min(number, uint64(t.keyed)))
		case own && header.Key == sourceHeader && !source.mayFollow(string(header.Value)):
			return anothers("the topic " + t.name)
		}
	}
	return nil
}

func (t *topic) transactionalID(part int) string {
	return fmt.Sprintf("quarry/%s/%s/%d", t.name, t.subscription, part)
}

// mayTransact finds a lack of any right to the transactional IDs, and fences nobody.
func (t *topic) mayTransact(ctx context.Context, brokers *kgo.Client) error {
	const transactions = 1
	request, id := kmsg.NewPtrFindCoordinatorRequest(), t.transactionalID(0)
	request.CoordinatorType, request.CoordinatorKeys = transactions, []string{id}
	answer, err := request.RequestWith(ctx, brokers)
	if err == nil && len(answer.Coordinators) > 0 {
		err = kerr.ErrorForCode(answer.Coordinators[0].ErrorCode)
	}
	if err != nil {
		return fmt.Errorf("the transactional ID %q: %w", id, err)
	}
	return nil
}

// describe says that the topic is unknown only if no broker knows it, since one may lag.
func (t *topic) describe(ctx context.Context, brokers *kgo.Client) (*kmsg.MetadataResponseTopic, error) {
	found, err := t.describeAt(ctx, brokers)
	if errors.Is(err, kerr.UnknownTopicOrPartition) {
		for _, broker := range brokers.DiscoveredBrokers() {
			if found, err := t.describeAt(ctx, broker); err == nil {
				return found, nil
			}
		}
	}
	return found, err
}

func (t *topic) describeAt(ctx context.Context, broker kmsg.Requestor) (*kmsg.MetadataResponseTopic, error) {
	request := kmsg.NewPtrMetadataRequest()
	request.Topics, request.AllowAutoTopicCreation = []kmsg.MetadataRequestTopic{{Topic: new(t.name)}}, false
	answer, err := request.RequestWith(ctx, broker)
	if err != nil || len(answer.Topics) == 0 {
		return nil, cmp.Or(err, errNoAnswer)
	}
	switch found := &answer.Topics[0]; {
	case found.ErrorCode != 0 || len(found.Partitions) == 0:
		return nil, cmp.Or(kerr.ErrorForCode(found.ErrorCode), errNoAnswer)
	case t.id != [16]byte{} && found.TopicID != [16]byte{} && found.TopicID != t.id:
		return nil, errRemade
	default:
		return found, nil
	}
}

func (t *topic) partitions(ctx context.Context, brokers *kgo.Client) (int, error) {
	found, err := t.describe(ctx, brokers)
	if err != nil {
		return 0, err
	}
	return max(len(found.Partitions), t.keyed), nil
}

// lastMarker reads partition 0 from its end, in ever longer stretches. If the subscription has no marker there, it returns
// the last of any other that says how keys are spread, since that may have written the same keys, or else nil.
func (t *topic) lastMarker(ctx context.Context, leader kmsg.Requestor) (marker *kgo.Record, _ error) {
	const earliest, latest = -2, -1
	start, errStart := t.offset(ctx, leader, earliest)
	end, errEnd := t.offset(ctx, leader, latest)
	if err := cmp.Or(errStart, errEnd); err != nil {
		return nil, err
	}
	// This finds a lack of the right to read while the topic is still empty, and not at the first restart.
	if _, _, err := t.fetch(ctx, leader, end); err != nil {
		return nil, fmt.Errorf("reading the topic, to find the last marker: %w", err)
	}
	var other *kgo.Record
	spreads := func(h kgo.RecordHeader) bool { return h.Key == partitionsHeader }
	for length, key := int64(256), t.markerKey(); marker == nil && end > start; end, length = end-length, 2*length {
		for at := max(end-length, start); at < end; {
			records, next, err := t.fetch(ctx, leader, at)
			if err != nil {
				return nil, err
			}
			for _, record := range records {
				if bytes.Equal(record.Key, key) {
					marker = record
				} else if slices.ContainsFunc(record.Headers, spreads) && (other == nil || record.Offset > other.Offset) {
					other = record
				}
			}
			at = max(next, at+1)
		}
	}
	return cmp.Or(marker, other), nil
}

func (t *topic) offset(ctx context.Context, leader kmsg.Requestor, which int64) (int64, error) {
	request, partition := kmsg.NewPtrListOffsetsRequest(), kmsg.NewListOffsetsRequestTopicPartition()
	partition.Timestamp = which
	request.Topics = []kmsg.ListOffsetsRequestTopic{{Topic: t.name, Partitions: []kmsg.ListOffsetsRequestTopicPartition{partition}}}
	answer, err := request.RequestWith(ctx, leader)
	if err != nil || len(answer.Topics) == 0 || len(answer.Topics[0].Partitions) == 0 {
		return 0, cmp.Or(err, errNoAnswer)
	}
	return answer.Topics[0].Partitions[0].Offset, kerr.ErrorForCode(answer.Topics[0].Partitions[0].ErrorCode)
}

// fetch does not wait for records, as a consumer would for any that compaction has removed.
func (t *topic) fetch(ctx context.Context, leader kmsg.Requestor, from int64) (records []*kgo.Record, next int64, _ error) {
	request, partition := kmsg.NewPtrFetchRequest(), kmsg.NewFetchRequestTopicPartition()
	partition.FetchOffset, partition.PartitionMaxBytes = from, 256<<10
	request.Topics = []kmsg.FetchRequestTopic{{Topic: t.name, TopicID: t.id, Partitions: []kmsg.FetchRequestTopicPartition{partition}}}
	for {
		answer, err := request.RequestWith(ctx, leader)
		switch {
		case err != nil:
			return nil, 0, err
		case len(answer.Topics) > 0 && len(answer.Topics[0].Partitions) > 0:
			read, next := kgo.ProcessFetchPartition(kgo.ProcessFetchPartitionOpts{Offset: from}, &answer.Topics[0].Partitions[0], kgo.DefaultDecompressor(), nil)
			return read.Records, next, read.Err
		case answer.ThrottleMillis == 0: // Over its quota, the client gets an empty answer, and waits before it asks again.
			return nil, 0, cmp.Or(kerr.ErrorForCode(answer.ErrorCode), errNoAnswer)
		}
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
