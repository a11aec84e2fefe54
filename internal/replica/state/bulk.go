package state

import (
	"iter"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
)

// A table's count of records and the limits on each would together allow more than a replica has. So from
// Version5 on, records of over usualBytes share bulkBytes. A usual one is never refused because of them.
const usualBytes, bulkBytes = 1 << 10, 32 << 20

// checkBulk says why a table has no room for a record of this size beside the others, if it has none.
func checkBulk(what string, size int, others iter.Seq[int]) error {
	if size <= usualBytes {
		return nil
	}
	total := size
	for other := range others {
		if other > usualBytes {
			total += other
		}
	}
	if total > bulkBytes {
		return refusal.Invalid.Because("%s take %d bytes, and the cluster already has its limit of %d MiB of those that take over %d", what, size, bulkBytes>>20, usualBytes)
	}
	return nil
}

func (t *feedTable) checkRoomForKeys(added *quarryv1.Subscription) error {
	size := func(s *quarryv1.Subscription) int { return len(s.GetRange().GetStart()) + len(s.GetRange().GetEnd()) }
	return checkBulk("the subscription's keys", size(added), func(yield func(int) bool) {
		t.subscriptions.Scan(func(_ string, s *quarryv1.Subscription) bool { return yield(size(s)) })
	})
}

// checkRoomForLabels lets a store keep what it has, even in a table that is past the limit.
func (t *storeTable) checkRoomForLabels(record *quarryv1.Store) error {
	own, size := t.byID[record.GetId()], labelBytes(record)
	if own != nil && size <= own.labelBytes {
		return nil
	}
	return checkBulk("the store's labels", size, func(yield func(int) bool) {
		for _, s := range t.sorted {
			if s != own && !yield(s.labelBytes) {
				return
			}
		}
	})
}

func labelBytes(record *quarryv1.Store) (bytes int) {
	for name, value := range record.GetLabels() {
		bytes += len(name) + len(value)
	}
	return bytes
}
