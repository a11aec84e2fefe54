package sink

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/cenkalti/backoff/v5"
	"github.com/twmb/franz-go/pkg/kgo"

	"quarry.example/quarry/region"
)

const (
	timestampHeader, resolvedHeader, subscriptionHeader = "quarry-timestamp", "quarry-resolved", "quarry-subscription"
	sourceHeader, partitionsHeader, beforeHeader        = "quarry-subscription-id", "quarry-partitions", "quarry-before"
	// restoredHeader has the stamp of a Lineage, unless that is empty.
	restoredHeader = "quarry-restored"
	// resolvedKey and the subscription's name are the key of every marker, since a compacted topic takes no record without one.
	resolvedKey = "\xffquarry-resolved "
	// recordBytes is more than a record has beside its key, its value and the subscription's name.
	recordBytes = 210
	// firstPortion is short, since the client takes long to give up on a request that the link is too slow for.
	firstPortion = 64 << 10
	// usualPatience is how long the client gives a request to be written. mostPatience keeps a transaction within the brokers' usual 15 minutes.
	usualPatience, mostPatience = 10 * time.Second, 150 * time.Second
)

// kafka produces to one topic, in transactions. All the runs of one part have one transactional ID, so the brokers
// refuse whatever an earlier one still sends.
//
// A producer that has met an error is closed, and another sends the whole transaction again.
type kafka struct {
	topic
	maxBytes, part int

	owns     func() error
	producer *producer
	portion  portion
	patience time.Duration
	// written is the part's trail, and synced what that was at the last Sync. Both are nil until it has connected.
	written, synced trail
	// others are the trails that the other parts have saved with their checkpoints, by index.
	others []trail
	// marked is the run's last marker.
	marked region.Timestamp
	// gutted says that the topic has lost records for which a part had been synced.
	gutted bool
	// ousted says that another producer has fenced the last.
	ousted bool
}

func (k *kafka) ForPart(index int) (Destination, bool) {
	return &kafka{topic: k.topic, maxBytes: k.maxBytes, part: index}, false
}

// Check repeats inherited markers as the subscription's own. Otherwise a sink that ended between its first checkpoint and its
// first marker could not show that it has left no gap.
func (k *kafka) Check(ctx context.Context, source Source) error {
	if err := k.topic.Check(ctx, source); err != nil {
		return err
	}
	// The operator spoke only of the topic as it was at the start, and what that showed need not be shown again.
	k.source.After, k.source.NeedsFreshReaders, k.source.Destination, k.source.Spread = 0, false, k.ID(), k.keyed
	if err := k.fencePredecessors(ctx); err != nil || !k.inherited {
		return err
	}
	noPart := &kafka{topic: k.topic, part: -1}
	defer noPart.Close()
	if err := noPart.Open(ctx, 0, func() error { return nil }); err != nil {
		return err
	}
	return noPart.markEach(ctx, func(partition int32) region.Timestamp {
		if int(partition) < k.keyed {
			return k.marks[partition]
		}
		return k.Marked() // It has no keys.
	})
}

func (k *kafka) Open(ctx context.Context, _ region.Timestamp, owns func() error) error {
	k.owns, k.patience, k.written = owns, usualPatience, k.synced
	if k.gutted {
		k.written, k.markers = nil, nil // The bookmark now refuses the topic, and says what to do.
	}
	k.portion = portion{bytes: min(firstPortion, k.maxBytes), most: k.maxBytes, budget: usualPatience / 2}
	return retry(ctx, k.logger, "Kafka", func() error { return k.connect(ctx) })
}

func (k *kafka) left() holding {
	return holding{Through: k.marked, Gutted: k.gutted, Trails: []trail{k.synced}}
}

// resume has an open run go on from the trail of the part's last.
func (k *kafka) resume(last trail) {
	if len(last) > 0 {
		k.written, k.synced = last, last
		k.producer.proof.Store(nil)
	}
}

// connect fences every other producer of the part. It asks owns first, so as not to disturb a successor, and again
// afterwards, since one that began meanwhile has not fenced this producer.
func (k *kafka) connect(ctx context.Context) (err error) {
	if k.producer != nil {
		return nil
	}
	if err := k.owns(); err != nil {
		return backoff.Permanent(err)
	}
	if k.producer, err = newProducer(ctx, &k.topic, k.transactionalID(string(k.subscription), strconv.Itoa(k.part)), k.patience); err != nil {
		return err
	}
	if err := k.owns(); err != nil {
		return backoff.Permanent(err)
	}
	if err = k.prove(ctx); err == nil {
		err = backoff.Permanent(k.checkOuster(ctx))
	}
	if err != nil {
		k.Close()
	}
	return err
}

// checkOuster reads the topic again if another has fenced the run, once that can add no more. It may be of another subscription or cluster.
func (k *kafka) checkOuster(ctx context.Context) error {
	if !k.ousted {
		return nil
	}
	k.ousted = false
	again := k.topic
	return again.Check(ctx, k.source)
}

func (k *kafka) Write(ctx context.Context, changes []region.Change) error {
	return inPortions(ctx, k.logger, "Kafka", changes, k.writePortion)
}

func (k *kafka) writePortion(ctx context.Context, changes []region.Change) (int, error) {
	if err := k.connect(ctx); err != nil {
		return 0, err
	}
	// Without this a new connection would cost a transaction.
	if last := k.producer.proof.Load(); last == nil || last.dials != k.producer.dials.Load() {
		if err := k.prove(ctx); err != nil {
			return 0, err
		}
	}
	records, count, bytes := k.records(changes)
	began := time.Now()
	err := k.commit(ctx, records)
	switch alone := count == 1; {
	case err == nil:
		if count < len(changes) {
			k.portion.taken(time.Since(began))
		}
		k.patience = usualPatience
		return count, nil
	case alone && isAny(err, tooLong):
		err = fmt.Errorf("%w: raise the topic's max.message.bytes", err)
	case alone && errors.Is(err, errSlow):
		k.patience = min(2*k.patience, mostPatience)
	}
	return 0, k.portion.failed(changes[:count], bytes, time.Since(began), err)
}

// records returns those of the first portion of the changes, and how many changes that has.
func (k *kafka) records(changes []region.Change) (records []kgo.Record, count, bytes int) {
	format, spread, source, stamp := k.source.Format, k.spread(), k.signature(), k.stamp()
	for _, c := range changes {
		key, values, size := format.recordKey(c.Key), format.recordValues(c), 0
		digits := strconv.AppendUint(make([]byte, 0, 20), uint64(c.Timestamp), 10)
		headers := append([]kgo.RecordHeader{{Key: timestampHeader, Value: digits}, {Key: subscriptionHeader, Value: k.subscription}, spread, source}, stamp...)
		if c.Before != nil && !format.Debezium {
			before := kgo.RecordHeader{Key: beforeHeader}
			if c.Before.Existed {
				before.Value = c.Before.Value
			}
			headers, size = append(headers, before), len(before.Key)+len(before.Value)
		}
		for _, value := range values {
			size += len(key) + len(value) + len(k.subscription) + recordBytes
		}
		if count > 0 && bytes+size > k.portion.bytes {
			break
		}
		for _, value := range values {
			records = append(records, kgo.Record{Key: key, Value: value, Headers: headers})
			records[len(records)-1].Partition = k.partitionOf(&records[len(records)-1])
		}
		count, bytes = count+1, bytes+size
	}
	return records, count, bytes
}

// spread is on every record, so that any that is left tells the next sink over how many partitions the keys go.
func (k *kafka) spread() kgo.RecordHeader {
	return kgo.RecordHeader{Key: partitionsHeader, Value: []byte(strconv.Itoa(k.keyed))}
}

// signature is on every record too, since a sink may end before its first marker.
func (k *kafka) signature() kgo.RecordHeader {
	return kgo.RecordHeader{Key: sourceHeader, Value: []byte(k.source.String())}
}

func (k *kafka) stamp() []kgo.RecordHeader {
	if stamp := k.source.Lineage.stamp(); stamp != "" {
		return []kgo.RecordHeader{{Key: restoredHeader, Value: []byte(stamp)}}
	}
	return nil
}

// Sync has nothing left to write. It asks whether all is still there.
func (k *kafka) Sync(ctx context.Context, _ region.Timestamp) error {
	err := retry(ctx, k.logger, "Kafka", func() error {
		if err := k.connect(ctx); err != nil {
			return err
		}
		return k.prove(ctx)
	})
	if err == nil {
		k.synced = k.written
	}
	return err
}

func (k *kafka) Mark(ctx context.Context, resolved region.Timestamp) error {
	err := k.markEach(ctx, func(int32) region.Timestamp { return resolved })
	if err == nil {
		k.marked = resolved
	}
	return err
}

func (k *kafka) marker(partition int32, resolved region.Timestamp) kgo.Record {
	digits := strconv.AppendUint(nil, uint64(resolved), 10)
	headers := []kgo.RecordHeader{{Key: resolvedHeader, Value: digits}, {Key: subscriptionHeader, Value: k.subscription}, k.signature(), k.spread()}
	key, value := k.source.Format.marker(string(k.subscription), digits)
	return kgo.Record{Key: key, Value: value, Headers: append(headers, k.stamp()...), Partition: partition}
}

func (k *kafka) markEach(ctx context.Context, resolved func(partition int32) region.Timestamp) error {
	return retry(ctx, k.logger, "Kafka", func() error {
		if err := k.connect(ctx); err != nil {
			return err
		}
		if err := k.prove(ctx); err != nil {
			return err
		}
		partitions := len(k.producer.proof.Load().partitions)
		if partitions > k.producer.partitions {
			k.Close()
			return fmt.Errorf("the topic now has %d partitions", partitions)
		}
		if err := k.proveOthers(ctx); err != nil {
			return err
		}
		records := make([]kgo.Record, partitions)
		for i := range records {
			records[i] = k.marker(int32(i), resolved(int32(i)))
		}
		return k.commit(ctx, records)
	})
}

// commit makes one try, under the producer's last proof.
func (k *kafka) commit(ctx context.Context, records []kgo.Record) error {
	if err := k.producer.transact(ctx, records, k.written); err != nil {
		k.ousted = k.ousted || isAny(err, fenced)
		k.Close()
		return err
	}
	k.written = k.written.after(records)
	return nil
}

func (k *kafka) Close() {
	if k.producer != nil {
		k.producer.client.Close()
		k.producer = nil
	}
}
