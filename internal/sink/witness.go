package sink

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// witnesses are a run's last records in each partition. Other writers can make up a partition's length after it has lost its end,
// so these are read back whenever it may have: when a connection has been made anew, or a leader has changed.
type witnesses struct {
	// synced is what last was at the last Sync.
	last, synced map[int32]witness
	// dials counts the connections made, and seen is how things stood when the records were last known to be there.
	dials atomic.Int64
	seen  circumstances
}

type witness struct {
	offset         int64
	key, timestamp []byte
}

// circumstances has the sums of the leaders' epochs, as the producer knows them and as the brokers last described them.
type circumstances struct{ dials, producing, described int64 }

func (w *witnesses) OnBrokerConnect(kgo.BrokerMetadata, time.Duration, net.Conn, error) {
	w.dials.Add(1)
}

func (w *witnesses) note(committed []kgo.Record) {
	newest := map[int32]witness{}
	for _, r := range slices.Backward(committed) {
		if _, has := newest[r.Partition]; !has {
			newest[r.Partition] = witness{r.Offset, bytes.Clone(r.Key), r.Headers[0].Value}
		}
	}
	maps.Copy(w.last, newest)
}

// checkWitnesses is errLost if one has been replaced. described is nil unless the keyed partitions have just been.
func (k *kafka) checkWitnesses(ctx context.Context, described []kmsg.MetadataResponseTopicPartition) (err error) {
	w := k.witnesses
	now := circumstances{dials: w.dials.Load(), described: w.seen.described}
	for number := range int32(k.keyed) {
		_, epoch, _ := k.producer.client.PartitionLeader(k.name, number) // It is -1 until it is known.
		now.producing += int64(epoch)
	}
	if described != nil {
		now.described = 0
	}
	for _, p := range described {
		now.described += int64(p.LeaderEpoch)
	}
	if now == w.seen {
		return nil
	}
	if described, err = k.describeKeyed(ctx, k.producer.client); err != nil {
		return err
	}
	for _, p := range described {
		in := partition{&k.topic, p.Partition, k.producer.client.Broker(int(p.Leader))}
		if err := in.checkWitness(ctx, w.synced); err != nil {
			k.gutted = k.gutted || errors.Is(err, errLost)
			return err
		}
		if err := in.checkWitness(ctx, w.last); err != nil {
			return err
		}
	}
	w.seen = now
	return nil
}

// checkWitness passes if no record has the offset: retention or compaction has removed it, or the partition's length shows the loss.
func (p partition) checkWitness(ctx context.Context, among map[int32]witness) error {
	own, wrote := among[p.number]
	if !wrote {
		return nil
	}
	found, _, err := p.fetch(ctx, own.offset)
	switch {
	case errors.Is(err, kerr.OffsetOutOfRange):
		return nil
	case err != nil || len(found) == 0 || found[0].Offset != own.offset:
		return err
	case !bytes.Equal(found[0].Key, own.key) || len(found[0].Headers) == 0 || !bytes.Equal(found[0].Headers[0].Value, own.timestamp):
		return fmt.Errorf("%w: partition %d has another record at offset %d", errLost, p.number, own.offset)
	default:
		return nil
	}
}
