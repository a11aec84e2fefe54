package storehost

import (
	"bytes"
	"cmp"
	"iter"
	"slices"

	"quarry.example/quarry/region"
)

// queueBuckets leaves a busy host a few queues in each, and fits the processor's cache.
const queueBuckets = 1024

// queueSet has a queue for each key with open writes. Its slot picks a bucket, and each bucket is in key order.
type queueSet struct {
	buckets [queueBuckets][]queueItem
	count   int
}

// queueItem has the slot of its key, which spares nearly every comparison two cache misses.
type queueItem struct {
	slot int
	*keyQueue
}

func (a queueItem) compare(b queueItem) int {
	if a.slot != b.slot || a.keyQueue == b.keyQueue {
		return cmp.Compare(a.slot, b.slot)
	}
	return bytes.Compare(a.key, b.key)
}

// add returns the queue of the item's key, which is the item's own unless there was one.
func (set *queueSet) add(item queueItem) *keyQueue {
	bucket := &set.buckets[item.slot%queueBuckets]
	at, found := slices.BinarySearchFunc(*bucket, item, queueItem.compare)
	if !found {
		*bucket, set.count = slices.Insert(*bucket, at, item), set.count+1
	}
	return (*bucket)[at].keyQueue
}

func (set *queueSet) remove(item queueItem) {
	bucket := &set.buckets[item.slot%queueBuckets]
	at, _ := slices.BinarySearchFunc(*bucket, item, queueItem.compare)
	*bucket, set.count = slices.Delete(*bucket, at, at+1), set.count-1
}

// in yields, in no order, the queues of some keys, which lie in the slots from first to last.
func (set *queueSet) in(keys region.Range, first, last int) iter.Seq[*keyQueue] {
	return func(yield func(*keyQueue) bool) {
		for slot := first; slot <= min(last, first+queueBuckets-1); slot++ {
			for _, q := range set.buckets[slot%queueBuckets] {
				if first <= q.slot && q.slot <= last && keys.Contains(q.key) && !yield(q.keyQueue) {
					return
				}
			}
		}
	}
}

// keyQueue holds one key's open writes, ordered by their lower bounds. An unstamped write may yet get
// any later timestamp, so it blocks those behind it.
type keyQueue struct {
	key    []byte
	store  *store
	writes []*write
	// saving is how many of the first writes are on their way to disk.
	saving int
	// frozen stops commits while the key's region is handed over.
	frozen bool
}

func (q *keyQueue) insert(w *write) {
	at := len(q.writes)
	for at > q.saving && q.writes[at-1].after > w.after {
		at--
	}
	q.writes = slices.Insert(q.writes, at, w)
}

func (q *keyQueue) remove(w *write) {
	if q.writes[0] == w {
		q.writes[0], q.writes = nil, q.writes[1:]
		return
	}
	for i, other := range slices.Backward(q.writes) {
		if other == w {
			q.writes = slices.Delete(q.writes, i, i+1)
			return
		}
	}
}
