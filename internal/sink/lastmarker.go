package sink

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// lastMarkers returns the subscription's last in each partition that has one. Failing that, it returns any record that says how keys
// are spread, since its sink may have written the same keys. Every partition gets each marker, so one that still has its
// beginning, and only others' records, shows that there is none.
func (t *topic) lastMarkers(ctx context.Context, brokers *kgo.Client, all []kmsg.MetadataResponseTopicPartition) (markers []*kgo.Record, other *kgo.Record, _ error) {
	slices.SortFunc(all, func(a, b kmsg.MetadataResponseTopicPartition) int { return cmp.Compare(a.Partition, b.Partition) })
	for _, described := range all {
		const earliest, latest = -2, -1
		p := partition{t, described.Partition, brokers.Broker(int(described.Leader))}
		start, errStart := p.offset(ctx, earliest)
		end, errEnd := p.offset(ctx, latest)
		if err := cmp.Or(errStart, errEnd); err != nil {
			return nil, nil, err
		}
		own, last, err := p.search(ctx, start, end)
		if own != nil {
			markers = append(markers, own)
		}
		if own != nil || start > 0 {
			t.used = int(p.number) + 1
		}
		if other = cmp.Or(other, last); err != nil || len(markers) == 0 && start == 0 && other != nil && !t.wrote(other) {
			return nil, other, err
		}
	}
	return markers, other, nil
}

// header returns the value of one of a record's, or nothing.
func header(record *kgo.Record, key string) string {
	if at := slices.IndexFunc(record.Headers, func(h kgo.RecordHeader) bool { return h.Key == key }); at >= 0 {
		return string(record.Headers[at].Value)
	}
	return ""
}

func (t *topic) wrote(record *kgo.Record) bool {
	return header(record, subscriptionHeader) == string(t.subscription)
}

type partition struct {
	*topic
	number int32
	leader kmsg.Requestor
}

// search reads from the end, in ever longer stretches.
func (p partition) search(ctx context.Context, start, end int64) (marker, other *kgo.Record, _ error) {
	// This finds a lack of the right to read while the topic is still empty, and not at the first restart.
	if _, _, err := p.fetch(ctx, end); err != nil {
		return nil, nil, fmt.Errorf("reading the topic, to find the last marker: %w", err)
	}
	for length, key := int64(256), p.markerKey(); marker == nil && end > start; end, length = end-length, 2*length {
		for at := max(end-length, start); at < end; {
			records, next, err := p.fetch(ctx, at)
			if err != nil {
				return nil, nil, err
			}
			for _, record := range records {
				if bytes.Equal(record.Key, key) {
					marker = record
				} else if header(record, partitionsHeader) != "" && (other == nil || record.Offset > other.Offset) {
					other = record
				}
			}
			at = max(next, at+1)
		}
	}
	return marker, other, nil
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
