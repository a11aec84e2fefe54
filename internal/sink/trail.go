package sink

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"golang.org/x/sync/errgroup"
)

// trail has a part's last record in each keyed partition. Kafka loses only a partition's end, so one that still has that record
// has all that the part wrote there, whatever has been written since. It is replaced, never changed.
type trail []witness

// witness stands for the record before End. Without a Print it says only that the partition was that long.
type witness struct {
	End   int64
	Print uint32
}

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

// readBack is errLost unless the topic still has the trails.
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
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(readsAtOnce)
	for _, one := range trails {
		for number, own := range one {
			in := partition{t, int32(number), brokers.Broker(int(all[number].Leader))}
			group.Go(func() error { return in.checkWitness(ctx, own) })
		}
	}
	return group.Wait()
}

// checkWitness passes if no record has the offset, in a partition that is long enough: retention or compaction has removed it.
func (p partition) checkWitness(ctx context.Context, own witness) error {
	if own.Print == 0 {
		return nil
	}
	const oneBatch = 1
	found, _, err := p.fetch(ctx, own.End-1, oneBatch)
	switch {
	case errors.Is(err, kerr.OffsetOutOfRange):
		return nil
	case err != nil || len(found) == 0 || found[0].Offset >= own.End:
		return err
	case witnessOf(found[0]) != own:
		return fmt.Errorf("%w: partition %d has another record at offset %d", errLost, p.number, own.End-1)
	default:
		return nil
	}
}
