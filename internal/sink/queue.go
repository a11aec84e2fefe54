package sink

import (
	"context"

	"golang.org/x/sync/semaphore"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

const (
	// The queue holds queueBytes, or one batch if that is more. As much again is with the destination.
	queueBytes, queueBatches = 8 << 20, 1024
	// changeBytes is about what a change takes beside its key and value, here and in a destination's client.
	changeBytes = 256
)

// queue has what the feed brings while the destination is busy, which then goes to it in one call.
type queue struct {
	batches chan queued
	room    *semaphore.Weighted
	taken   []region.Change
}

type queued struct {
	client.Batch
	bytes int
}

func (q queued) weight() int64 { return int64(min(q.bytes+changeBytes*len(q.Changes), queueBytes)) }

func newQueue() *queue {
	return &queue{batches: make(chan queued, queueBatches), room: semaphore.NewWeighted(queueBytes)}
}

// fill returns why the feed has ended, even while the queue is full.
func (q *queue) fill(feed *client.Subscription) error {
	for {
		batch, err := feed.Next()
		if err != nil {
			return err
		}
		own := clone(batch)
		if q.room.Acquire(feed.Context(), own.weight()) == nil {
			select {
			case q.batches <- own:
			case <-feed.Context().Done():
			}
		}
	}
}

// clone leaves no key or value nil, since Kafka tells that from an empty one.
func clone(batch client.Batch) queued {
	own := queued{Batch: client.Batch{Changes: make([]region.Change, len(batch.Changes)), Resolved: batch.Resolved}}
	for i := range batch.Changes {
		own.bytes += batch.Changes[i].Size()
	}
	data := make([]byte, 0, own.bytes)
	keep := func(lent []byte) []byte {
		data = append(data, lent...)
		return data[len(data)-len(lent):]
	}
	for i, c := range batch.Changes {
		if c.Key, c.Value = keep(c.Key), keep(c.Value); c.Before != nil {
			c.Before = new(*c.Before)
			c.Before.Value = keep(c.Before.Value)
		}
		own.Changes[i] = c
	}
	return own
}

// take waits for a batch, and joins to it all the others that wait. The result is valid until the next call.
func (q *queue) take(ctx context.Context) (joined client.Batch, bytes int, err error) {
	clear(q.taken)
	joined.Changes = q.taken[:0]
	var weight int64
	for more := true; more; more = len(q.batches) > 0 {
		select {
		case next := <-q.batches:
			joined.Changes, joined.Resolved = append(joined.Changes, next.Changes...), max(joined.Resolved, next.Resolved)
			bytes, weight = bytes+next.bytes, weight+next.weight()
		case <-ctx.Done():
			return joined, 0, ctx.Err()
		}
	}
	q.room.Release(weight)
	q.taken = joined.Changes
	return joined, bytes, nil
}
