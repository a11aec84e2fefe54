package sink

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"quarry.example/quarry/region"
)

// traces are what sinks have left in a partition.
type traces struct {
	// marker and change are the last under the subscription's name, or nil. An aborted marker counts, since it is as true, and some readers get it.
	marker, change *kgo.Record
	// writers has the name of each subscription whose records were read.
	writers map[string]writer
	// cut says that retention or compaction has removed some of the partition's records.
	cut bool

	// stamps has the last offset at which each was read on one of the subscription's records.
	stamps map[string]int64
}

// writer is what one subscription has left in a partition.
type writer struct {
	marked bool
	// spread is the partitionsHeader of its last record, which is at offset. It is 0 from a sink before v0.7.0.
	spread int
	offset int64
}

// readTraces reads each partition back to the subscription's last marker.
func (t *topic) readTraces(ctx context.Context, brokers *kgo.Client, all []kmsg.MetadataResponseTopicPartition) (found []traces, _ error) {
	starts, errStarts := t.offsets(ctx, brokers, earliest, all)
	ends, errEnds := t.offsets(ctx, brokers, latest, all)
	if err := cmp.Or(errStarts, errEnds); err != nil {
		return nil, err
	}
	for _, described := range all {
		p := partition{t, described.Partition, brokers.Broker(int(described.Leader))}
		left, err := p.search(ctx, starts[p.number], ends[p.number])
		if err != nil {
			return nil, err
		}
		found = append(found, left)
	}
	return found, nil
}

// searchBytes is how much of a partition is asked for at once.
const searchBytes = 256 << 10

const earliest, latest = -2, -1

// offsets returns the earliest or latest of each partition. It names their leaders' epochs, so that none that was deposed answers.
func (t *topic) offsets(ctx context.Context, brokers *kgo.Client, which int64, all []kmsg.MetadataResponseTopicPartition) (map[int32]int64, error) {
	request := kmsg.NewPtrListOffsetsRequest()
	request.Topics = []kmsg.ListOffsetsRequestTopic{{Topic: t.name}}
	for _, described := range all {
		asked := kmsg.NewListOffsetsRequestTopicPartition()
		asked.Partition, asked.CurrentLeaderEpoch, asked.Timestamp = described.Partition, described.LeaderEpoch, which
		request.Topics[0].Partitions = append(request.Topics[0].Partitions, asked)
	}
	answer, err := request.RequestWith(ctx, brokers)
	if err != nil {
		return nil, err
	}
	found := map[int32]int64{}
	for _, topic := range answer.Topics {
		for _, p := range topic.Partitions {
			found[p.Partition], err = p.Offset, cmp.Or(err, kerr.ErrorForCode(p.ErrorCode))
		}
	}
	if len(found) < len(all) {
		return nil, cmp.Or(err, errNoAnswer)
	}
	return found, err
}

// resolvedOf returns the timestamp of a marker, or 0 for nil.
func resolvedOf(marker *kgo.Record) region.Timestamp {
	if marker == nil {
		return 0
	}
	resolved, _ := strconv.ParseUint(header(marker, resolvedHeader), 10, 64)
	return region.Timestamp(resolved)
}

// header returns the value of one of a record's, or nothing.
func header(record *kgo.Record, key string) string {
	if at := slices.IndexFunc(record.Headers, func(h kgo.RecordHeader) bool { return h.Key == key }); at >= 0 {
		return string(record.Headers[at].Value)
	}
	return ""
}

type partition struct {
	*topic
	number int32
	leader kmsg.Requestor
}

// search reads from the end, in ever longer stretches.
func (p partition) search(ctx context.Context, start, end int64) (traces, error) {
	found := traces{cut: start > 0, writers: map[string]writer{}, stamps: map[string]int64{}}
	// This finds a lack of the right to read while the topic is still empty, and not at the first restart.
	if _, _, err := p.fetch(ctx, end, searchBytes); err != nil {
		return found, fmt.Errorf("reading the topic, to find the last marker: %w", err)
	}
	for length := int64(256); found.marker == nil && end > start; end, length = end-length, 2*length {
		for at := max(end-length, start); at < end; {
			records, next, err := p.fetch(ctx, at, searchBytes)
			if err != nil {
				return found, err
			}
			for _, record := range records {
				found.note(record, p.subscription)
			}
			next = max(next, at+1)
			// Compaction leaves the first offset as it is.
			found.cut, at = found.cut || int64(len(records)) < next-at, next
		}
	}
	return found, nil
}

func (t *traces) note(record *kgo.Record, subscription []byte) {
	isMarker, name := header(record, resolvedHeader) != "", header(record, subscriptionHeader)
	if !isMarker && header(record, timestampHeader) == "" {
		return
	}
	// The first sinks named their subscription only in a marker's key.
	if named, has := bytes.CutPrefix(record.Key, []byte(resolvedKey)); isMarker && has {
		name = string(named)
	}
	own := name == string(subscription)
	if stamp := header(record, restoredHeader); own {
		t.stamps[stamp] = max(t.stamps[stamp], record.Offset)
	}
	if own && isMarker && (t.marker == nil || record.Offset > t.marker.Offset) {
		t.marker = record
	} else if own && !isMarker && (t.change == nil || record.Offset > t.change.Offset) {
		t.change = record
	}
	w := t.writers[name]
	if w.marked = w.marked || isMarker; record.Offset >= w.offset {
		w.spread, _ = strconv.Atoi(header(record, partitionsHeader))
		w.offset = record.Offset
	}
	t.writers[name] = w
}

// fetch does not wait for records, as a consumer would for any that compaction has removed. It gets one batch at least.
func (p partition) fetch(ctx context.Context, from int64, bytes int32) (records []*kgo.Record, next int64, _ error) {
	request, asked := kmsg.NewPtrFetchRequest(), kmsg.NewFetchRequestTopicPartition()
	asked.Partition, asked.FetchOffset, asked.PartitionMaxBytes = p.number, from, bytes
	request.Topics = []kmsg.FetchRequestTopic{{Topic: p.name, TopicID: p.id, Partitions: []kmsg.FetchRequestTopicPartition{asked}}}
	for {
		answer, err := request.RequestWith(ctx, p.leader)
		switch {
		case err != nil:
			return nil, 0, err
		case len(answer.Topics) > 0 && len(answer.Topics[0].Partitions) > 0:
			read, next := kgo.ProcessFetchPartition(kgo.ProcessFetchPartitionOpts{Offset: from, KeepControlRecords: true}, &answer.Topics[0].Partitions[0], kgo.DefaultDecompressor(), nil)
			return read.Records, next, read.Err
		case answer.ThrottleMillis == 0: // Over its quota, the client gets an empty answer, and waits before it asks again.
			return nil, 0, cmp.Or(kerr.ErrorForCode(answer.ErrorCode), errNoAnswer)
		}
	}
}
