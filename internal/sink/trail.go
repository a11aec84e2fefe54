package sink

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"sync/atomic"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"golang.org/x/sync/errgroup"
)

// trail has a part's last record in each keyed partition. Kafka loses only a partition's end, so one that still has that record,
// and its commit, has all that the part wrote there, whatever has been written since. It is replaced, never changed.
type trail []witness

// witness stands for the record before End. Without a Print it says only that the partition was that long.
type witness struct {
	End   int64
	Print uint32
}

// errUnended is no loss yet: brokers write a commit to the partitions only after they have confirmed it.
var errUnended = errors.New("a transaction that was confirmed has no commit")

// readsAtOnce bounds the requests with which trails are read back.
const readsAtOnce = 16

// witnessOf goes by the key and the first header, which has the timestamp of a change or a marker.
func witnessOf(record *kgo.Record) witness {
	sum := crc32.ChecksumIEEE(record.Key)
	if len(record.Headers) > 0 {
		sum = crc32.Update(sum, crc32.IEEETable, record.Headers[0].Value)
	}
	return witness{record.Offset + 1, sum | 1}
}

// after returns the trail as a transaction's records leave it.
func (t trail) after(committed []kgo.Record) trail {
	t = slices.Clone(t)
	for i := range slices.Backward(committed) {
		if record := &committed[i]; int(record.Partition) < len(t) && record.Offset >= t[record.Partition].End {
			t[record.Partition] = witnessOf(record)
		}
	}
	return t
}

// checkEnds is errLost if one of the partitions that are given ends before the trail does.
func (t trail) checkEnds(ends map[int32]int64) error {
	for partition, own := range t {
		if end, given := ends[int32(partition)]; given && end >= 0 && end < own.End {
			return fmt.Errorf("%w: partition %d has gone back from offset %d to %d", errLost, partition, own.End, end)
		}
	}
	return nil
}

// readBack is errLost or errUnended unless the topic still has the trails.
func (t *topic) readBack(ctx context.Context, brokers *kgo.Client, all []kmsg.MetadataResponseTopicPartition, trails ...trail) error {
	ends, err := t.offsets(ctx, brokers, latest, all)
	if err != nil {
		return err
	}
	for _, one := range trails {
		if len(one) > len(all) {
			return errNoAnswer
		}
		if err := one.checkEnds(ends); err != nil {
			return err
		}
	}
	var unended atomic.Pointer[error]
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(readsAtOnce)
	for number, witnesses := range byPartition(trails) {
		in := &rereading{partition: partition{t, int32(number), brokers.Broker(int(all[number].Leader))}}
		group.Go(func() error {
			for _, own := range witnesses {
				if err := in.checkWitness(ctx, own, ends[in.number]); errors.Is(err, errUnended) {
					unended.Store(&err) // Another witness may show a loss.
				} else if err != nil {
					return err
				}
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil || unended.Load() == nil {
		return err
	}
	return *unended.Load()
}

// byPartition returns the witnesses that stand for records, in the order of those.
func byPartition(trails []trail) map[int][]witness {
	all := map[int][]witness{}
	for _, one := range trails {
		for number, own := range one {
			if own.Print != 0 {
				all[number] = append(all[number], own)
			}
		}
	}
	for _, witnesses := range all {
		slices.SortFunc(witnesses, func(a, b witness) int { return cmp.Compare(a.End, b.End) })
	}
	return all
}

// rereading keeps what it last fetched of a partition, from start up to next, since a group's witnesses lie close together.
type rereading struct {
	partition
	start, next int64
	records     []*kgo.Record
}

func (p *rereading) fetch(ctx context.Context, from int64, bytes int32) (records []*kgo.Record, next int64, err error) {
	if from < p.start || from >= p.next {
		if records, next, err = p.partition.fetch(ctx, from, bytes); err != nil {
			return nil, 0, err
		}
		p.start, p.next, p.records = from, next, records
	}
	first, _ := slices.BinarySearchFunc(p.records, from, func(r *kgo.Record, offset int64) int { return cmp.Compare(r.Offset, offset) })
	return p.records[first:], p.next, nil
}

// checkWitness passes if no record has the offset, in a partition that is long enough: retention or compaction has removed it.
func (p *rereading) checkWitness(ctx context.Context, own witness, end int64) error {
	const oneBatch = 1
	found, _, err := p.fetch(ctx, own.End-1, oneBatch)
	switch {
	case errors.Is(err, kerr.OffsetOutOfRange):
		return nil
	case err != nil || len(found) == 0 || found[0].Offset >= own.End:
		return err
	case witnessOf(found[0]) != own:
		return fmt.Errorf("%w: partition %d has another record at offset %d", errLost, p.number, own.End-1)
	case header(found[0], resolvedHeader) != "":
		return nil // A marker is as true if it is aborted.
	default:
		return p.checkCommitted(ctx, found[0], end)
	}
}

// checkCommitted reads on from a record to the end of its transaction.
func (p *rereading) checkCommitted(ctx context.Context, record *kgo.Record, end int64) error {
	const abortKey = "\x00\x00\x00\x00"
	for at := record.Offset + 1; at < end; {
		later, next, err := p.fetch(ctx, at, searchBytes)
		if err != nil {
			return err
		}
		ending := slices.IndexFunc(later, func(r *kgo.Record) bool { return r.Attrs.IsControl() && r.ProducerID == record.ProducerID })
		switch {
		case ending < 0:
			at = max(next, at+1)
		case string(later[ending].Key) == abortKey:
			return fmt.Errorf("%w: partition %d has aborted the record at offset %d", errLost, p.number, record.Offset)
		default:
			return nil
		}
	}
	return fmt.Errorf("%w after offset %d of partition %d", errUnended, record.Offset, p.number)
}
