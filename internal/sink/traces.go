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
)

// traces are what sinks have left in a partition. Any may be nil.
type traces struct {
	// marker and change are the last under the subscription's name.
	marker, change *kgo.Record
	// anyMarker is of any name, and spread is the last record that says how keys are spread.
	anyMarker, spread *kgo.Record
	// cut says that the partition has lost its beginning.
	cut bool
}

// readTraces reads each partition back to the subscription's last marker.
func (t *topic) readTraces(ctx context.Context, brokers *kgo.Client, all []kmsg.MetadataResponseTopicPartition) (found []traces, _ error) {
	slices.SortFunc(all, func(a, b kmsg.MetadataResponseTopicPartition) int { return cmp.Compare(a.Partition, b.Partition) })
	for _, described := range all {
		const earliest, latest = -2, -1
		p := partition{t, described.Partition, brokers.Broker(int(described.Leader))}
		start, errStart := p.offset(ctx, earliest)
		end, errEnd := p.offset(ctx, latest)
		if err := cmp.Or(errStart, errEnd); err != nil {
			return nil, err
		}
		left, err := p.search(ctx, start, end)
		if err != nil {
			return nil, err
		}
		found = append(found, left)
	}
	return found, nil
}

// keyedPartitions returns over how many the keys have been spread: by the subscription itself if it has left a marker, and
// otherwise by any, since that may have had the same keys.
func keyedPartitions(all []traces) int {
	own := slices.ContainsFunc(all, func(p traces) bool { return p.marker != nil })
	used, marked := 0, false
	for i, p := range all {
		if own {
			p.anyMarker, p.spread = p.marker, p.marker
		}
		if p.spread != nil {
			if spread, _ := strconv.Atoi(header(p.spread, partitionsHeader)); spread > 0 {
				return min(spread, len(all))
			}
		}
		// A sink before v0.7.0 did not say, and marked only those that it spread keys over.
		if marked = marked || p.anyMarker != nil; p.anyMarker != nil || p.cut {
			used = i + 1
		}
	}
	if !marked {
		return len(all)
	}
	return used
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
	found := traces{cut: start > 0}
	// This finds a lack of the right to read while the topic is still empty, and not at the first restart.
	if _, _, err := p.fetch(ctx, end); err != nil {
		return found, fmt.Errorf("reading the topic, to find the last marker: %w", err)
	}
	for length := int64(256); found.marker == nil && end > start; end, length = end-length, 2*length {
		for at := max(end-length, start); at < end; {
			records, next, err := p.fetch(ctx, at)
			if err != nil {
				return found, err
			}
			for _, record := range records {
				found.note(record, p.subscription)
			}
			at = max(next, at+1)
		}
	}
	return found, nil
}

func (t *traces) note(record *kgo.Record, subscription []byte) {
	keepIf := func(fits bool, last **kgo.Record) {
		if fits && (*last == nil || record.Offset > (*last).Offset) {
			*last = record
		}
	}
	name, isMarker := bytes.CutPrefix(record.Key, []byte(resolvedKey))
	keepIf(isMarker && bytes.Equal(name, subscription), &t.marker)
	keepIf(isMarker, &t.anyMarker)
	keepIf(header(record, timestampHeader) != "" && header(record, subscriptionHeader) == string(subscription), &t.change)
	keepIf(header(record, partitionsHeader) != "", &t.spread)
}

func (p partition) offset(ctx context.Context, which int64) (int64, error) {
	request, asked := kmsg.NewPtrListOffsetsRequest(), kmsg.NewListOffsetsRequestTopicPartition()
	asked.Partition, asked.Timestamp = p.number, which
	request.Topics = []kmsg.ListOffsetsRequestTopic{{Topic: p.name, Partitions: []kmsg.ListOffsetsRequestTopicPartition{asked}}}
	answer, err := request.RequestWith(ctx, p.leader)
	if err != nil || len(answer.Topics) == 0 || len(answer.Topics[0].Partitions) == 0 {
		return 0, cmp.Or(err, errNoAnswer)
	}
	return answer.Topics[0].Partitions[0].Offset, kerr.ErrorForCode(answer.Topics[0].Partitions[0].ErrorCode)
}

// fetch does not wait for records, as a consumer would for any that compaction has removed.
func (p partition) fetch(ctx context.Context, from int64) (records []*kgo.Record, next int64, _ error) {
	request, asked := kmsg.NewPtrFetchRequest(), kmsg.NewFetchRequestTopicPartition()
	asked.Partition, asked.FetchOffset, asked.PartitionMaxBytes = p.number, from, 256<<10
	request.Topics = []kmsg.FetchRequestTopic{{Topic: p.name, TopicID: p.id, Partitions: []kmsg.FetchRequestTopicPartition{asked}}}
	for {
		answer, err := request.RequestWith(ctx, p.leader)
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
