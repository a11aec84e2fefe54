package sink

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/twmb/franz-go/pkg/kmsg"
)

// A partition can lose its end only when its broker restarts, which breaks every connection, or when its leader changes.
// So a producer opens its connections, then reads back the trails that its records are to follow, and sends those records
// only over these connections and to these leaders. No change or marker then follows a gap, not even an aborted one.

// proof is how things stood when a producer read its trails back.
type proof struct {
	// dials is how many connections it had made.
	dials      int64
	partitions []kmsg.MetadataResponseTopicPartition
	// others has the last trails of each other part that have been read back since. Only the destination's goroutine uses it.
	others map[int][]trail
}

// trailsInDoubt is how many of another part's trails may have been synced before a proof: the one that was in hand, the one that
// had been saved since, and the one that was being saved. That part has proved any later one itself, after whatever prompted the proof.
const trailsInDoubt = 3

// prove is errLost if the topic lacks any of the part's records. It reads them back only if it may have lost some since the last proof.
func (k *kafka) prove(ctx context.Context) error {
	p := k.producer
	all, err := k.describeAll(ctx, p.client)
	if err != nil {
		return err
	}
	if err := p.client.EnsureProduceConnectionIsOpen(ctx, leadersOf(all)...); err != nil {
		return err
	}
	now, last := &proof{dials: p.dials.Load(), partitions: all, others: map[int][]trail{}}, p.proof.Load()
	if last != nil && last.dials == now.dials && slices.EqualFunc(last.partitions, all, sameLeader) {
		return nil
	}
	if k.written == nil {
		if k.written, err = k.lengths(ctx, all); err != nil {
			return err
		}
		k.synced = k.written
	}
	if err := k.readOwn(ctx, all, k.synced, k.markers); err != nil {
		return k.noteGutted(err)
	}
	if !slices.Equal(k.written, k.synced) {
		if err := k.readOwn(ctx, all, k.written); err != nil {
			return err
		}
	}
	p.proof.Store(now)
	return nil
}

// readOwn takes a missing commit for lost if the producer has written nothing, since the brokers end all of a part's
// transactions before they admit a new one. Otherwise it leaves that to the next.
func (k *kafka) readOwn(ctx context.Context, all []kmsg.MetadataResponseTopicPartition, own ...trail) error {
	err := k.readBack(ctx, k.producer.client, all, own...)
	switch {
	case !errors.Is(err, errUnended):
	case k.producer.dealing.Load() == nil:
		err = fmt.Errorf("%w: %w", errLost, err)
	default:
		k.Close()
	}
	return err
}

// proveOthers comes between prove and a marker, which speaks for every part.
func (k *kafka) proveOthers(ctx context.Context) error {
	now, doubted := k.producer.proof.Load(), map[int]trail{}
	var trails []trail
	for part, one := range k.others {
		if read := now.others[part]; len(one) > 0 && len(read) < trailsInDoubt && (len(read) == 0 || !slices.Equal(read[len(read)-1], one)) {
			doubted[part], trails = one, append(trails, one)
		}
	}
	if len(trails) == 0 {
		return nil
	}
	if err := k.readBack(ctx, k.producer.client, now.partitions, trails...); err != nil {
		return k.noteGutted(err)
	}
	for part, one := range doubted {
		now.others[part] = append(now.others[part], one)
	}
	return nil
}

// lengths returns the trail of a part that has none, which keeps what the topic had before it.
func (k *kafka) lengths(ctx context.Context, all []kmsg.MetadataResponseTopicPartition) (trail, error) {
	ends, err := k.offsets(ctx, k.producer.client, latest, all)
	if err != nil {
		return nil, err
	}
	lengths := make(trail, k.keyed)
	for partition := range lengths {
		lengths[partition].End = ends[int32(partition)]
	}
	return lengths, nil
}

// noteGutted takes the result of reading back a trail that has been synced.
func (k *kafka) noteGutted(err error) error {
	k.gutted = k.gutted || errors.Is(err, errLost)
	return err
}

func sameLeader(a, b kmsg.MetadataResponseTopicPartition) bool {
	return a.Leader == b.Leader && a.LeaderEpoch == b.LeaderEpoch
}

func leadersOf(all []kmsg.MetadataResponseTopicPartition) (leaders []int32) {
	for _, p := range all {
		leaders = append(leaders, p.Leader)
	}
	slices.Sort(leaders)
	return slices.Compact(leaders)
}

// covers refuses a request that would go over a later connection than the proof, or to another leader.
func (p *proof) covers(request *kmsg.ProduceRequest, over *connection) error {
	if p == nil || over.dial > p.dials {
		return fmt.Errorf("the connection to broker %d has been made anew", over.broker)
	}
	for _, topic := range request.Topics {
		for _, batch := range topic.Partitions {
			if int(batch.Partition) >= len(p.partitions) || p.partitions[batch.Partition].Leader != over.broker {
				return fmt.Errorf("partition %d has a new leader", batch.Partition)
			}
		}
	}
	return nil
}
