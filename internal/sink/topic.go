package sink

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cenkalti/backoff/v5"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"quarry.example/quarry/region"
)

var errNoAnswer = errors.New("the broker's answer leaves the topic's partitions out")

// topic is a Kafka topic, and what the subscription's last markers in it say.
type topic struct {
	options []kgo.Opt
	// secure is nil without TLS.
	secure       *tls.Config
	name         string
	subscription []byte
	logger       *slog.Logger
	// givenSpread is Config.Partitions.
	givenSpread int

	// Check sets the rest.
	source Source
	id     [16]byte
	// marks has each partition's last marker, or 0. They differ in a copy of a topic that was still being made.
	marks []region.Timestamp
	// markers stands for the records that marks are from. Every run relies on them, whatever its bookmark has.
	markers trail
	// keyed is how many partitions the keys are spread over. It stays when more are added, so that each key stays in one.
	keyed int
	// inherited says that some of the markers are those of a subscription that this one continues.
	inherited bool
	// predecessors are the names under which another subscription's sink may still be writing this one's keys, if it is new to the topic.
	predecessors []string
}

func (t *topic) newClient(options ...kgo.Opt) (*kgo.Client, error) {
	// A refused batch waits for new metadata, by default for 5 s.
	return kgo.NewClient(slices.Concat(t.options, []kgo.Opt{kgo.Dialer(t.dial)}, options, []kgo.Opt{kgo.ClientID("quarry"), kgo.WithLogger(kafkaLog{t.logger}), kgo.MetadataMinAge(time.Second)})...)
}

// ID has only the name to go by before Kafka 2.8. The brokers' addresses may change.
func (t *topic) ID() uint64 { return destinationID(fmt.Sprintf("topic %s %x", t.name, t.id)) }

func (t *topic) Marked() region.Timestamp { return slices.Max(t.marks) }

func (t *topic) Covers(c region.Change) bool {
	return c.Timestamp <= t.marks[t.partitionOf(&kgo.Record{Key: t.source.Format.recordKey(c.Key)})]
}

// byKey keeps no state for records that have a key.
var byKey = kgo.StickyKeyPartitioner(nil).ForTopic("")

func (t *topic) partitionOf(record *kgo.Record) int32 {
	if record.Key == nil {
		record.Key = []byte{}
	}
	return int32(byKey.Partition(record, t.keyed))
}

func (t *topic) Check(ctx context.Context, source Source) error {
	brokers, err := t.newClient()
	if err != nil {
		return err
	}
	defer brokers.Close()
	t.source = source
	var left []traces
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
		left, err = t.readTraces(ctx, brokers, found.Partitions)
		return err
	})
	if err != nil {
		return err
	}
	if err := t.checkStamps(left); err != nil {
		return err
	}
	if err := t.readMarkers(left); err != nil {
		return err
	}
	if source.NeedsFreshReaders && mayHideAnEarlierOne(left) {
		return fmt.Errorf("the topic %s has lost its beginning, so its readers may hold markers of an earlier subscription of this name, which would hide the contents or pass a gap: "+
			"send to a new topic. If the name is new here, or the readers have forgotten those markers or have all before the checkpoint, "+
			"give --after the checkpoint from \"quarry subscription list\"", t.name)
	}
	if t.keyed, err = t.keyedPartitions(left); err != nil {
		return err
	}
	keyed, used := t.marks[:t.keyed], slices.ContainsFunc(left, func(p traces) bool { return p.change != nil || p.cut })
	return cmp.Or(source.checkMarked("partitions of the topic "+t.name, keyed), source.checkCaughtUp("the topic "+t.name, t.ID(), keyed, used))
}

// checkStamps looks at each partition's last marker and all that follows it, since a group's parts write side by side.
func (t *topic) checkStamps(left []traces) error {
	for _, p := range left {
		for stamp, offset := range p.stamps {
			if p.marker != nil && offset < p.marker.Offset {
				continue
			}
			if err := t.source.checkStamp(t.String(), stamp); err != nil {
				return err
			}
		}
	}
	return nil
}

// mayHideAnEarlierOne says that no record has the subscription's name, though some that are gone may have had it.
func mayHideAnEarlierOne(left []traces) bool {
	return slices.ContainsFunc(left, func(p traces) bool { return p.cut }) &&
		!slices.ContainsFunc(left, func(p traces) bool { return cmp.Or(p.marker, p.change) != nil })
}

// readMarkers notes each partition's last marker, and refuses any that the source may not follow.
func (t *topic) readMarkers(left []traces) error {
	t.marks, t.markers, t.predecessors = make([]region.Timestamp, len(left)), make(trail, len(left)), nil
	names, isNew := map[string]bool{string(t.subscription): true}, true
	for i, p := range left {
		for name := range p.writers {
			names[name] = true
		}
		last := cmp.Or(p.marker, p.change)
		if last == nil {
			continue
		}
		if p.marker != nil {
			t.marks[i], t.markers[i] = resolvedOf(p.marker), witnessOf(p.marker)
		}
		switch written := header(last, sourceHeader); {
		case t.source.mayFollow(written, t.marks[i]):
			t.inherited, isNew = t.inherited || written != t.source.String(), false
		case p.marker == nil && p.cut && t.source.hasKeysOf(written) && t.source.Destination == t.ID():
			// Compaction has uncovered a record of the subscription that this one continues.
		case p.marker == nil && p.cut && t.source.hasKeysOf(written):
			return fmt.Errorf("the topic %s is for another subscription, and no longer shows where that left off, since compaction has removed its markers: %s", t.name, fillGap(0))
		case written == unnamed:
			return unclaimed("the topic " + t.name)
		default:
			return anothers("the topic " + t.name)
		}
	}
	if isNew || t.inherited {
		t.predecessors = slices.Sorted(maps.Keys(names))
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

// describeAll returns the partitions, which begin with those that have keys.
func (t *topic) describeAll(ctx context.Context, brokers *kgo.Client) ([]kmsg.MetadataResponseTopicPartition, error) {
	found, err := t.describe(ctx, brokers)
	if err != nil {
		return nil, err
	} else if len(found.Partitions) < t.keyed {
		return nil, errNoAnswer
	}
	return found.Partitions, nil
}

func (t *topic) describeAt(ctx context.Context, broker kmsg.Requestor) (*kmsg.MetadataResponseTopic, error) {
	request := kmsg.NewPtrMetadataRequest()
	request.Topics, request.AllowAutoTopicCreation = []kmsg.MetadataRequestTopic{{Topic: new(t.name)}}, false
	request.IncludeTopicAuthorizedOperations = true
	const read, write = 1 << kmsg.ACLOperationRead, 1 << kmsg.ACLOperationWrite
	answer, err := request.RequestWith(ctx, broker)
	if err != nil || len(answer.Topics) == 0 {
		return nil, cmp.Or(err, errNoAnswer)
	}
	switch found := &answer.Topics[0]; {
	case found.ErrorCode != 0 || len(found.Partitions) == 0:
		return nil, cmp.Or(kerr.ErrorForCode(found.ErrorCode), errNoAnswer)
	case t.id != [16]byte{} && found.TopicID != [16]byte{} && found.TopicID != t.id:
		return nil, errRemade
	case found.AuthorizedOperations&(read|write) == read:
		return nil, fmt.Errorf("writing the topic: %w", kerr.TopicAuthorizationFailed)
	default:
		slices.SortFunc(found.Partitions, func(a, b kmsg.MetadataResponseTopicPartition) int { return cmp.Compare(a.Partition, b.Partition) })
		return found, nil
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
