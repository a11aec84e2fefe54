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

// traces are what sinks have left in a partition.
type traces struct {
	// marker and change are the last under the subscription's name, or nil.
	marker, change *kgo.Record
	// writers has the name of each subscription whose records were read.
	writers map[string]writer
	// cut says that the partition has lost its beginning.
	cut bool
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
	found := traces{cut: start > 0, writers: map[string]writer{}}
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
	named, isMarker := bytes.CutPrefix(record.Key, []byte(resolvedKey))
	name, last := string(named), &t.marker
	if !isMarker && header(record, resolvedHeader) != "" {
		name, isMarker = header(record, subscriptionHeader), true
	} else if !isMarker {
		if header(record, timestampHeader) == "" {
			return
		}
		name, last = header(record, subscriptionHeader), &t.change
	}
	if name == string(subscription) && (*last == nil || record.Offset > (*last).Offset) {
		*last = record
	}
	w := t.writers[name]
	if w.marked = w.marked || isMarker; record.Offset >= w.offset {
		w.spread, _ = strconv.Atoi(header(record, partitionsHeader))
		w.offset = record.Offset
	}
	t.writers[name] = w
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
