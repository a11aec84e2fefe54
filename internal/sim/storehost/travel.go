package storehost

import (
	"iter"
	"slices"
	"time"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/simpb"
	"quarry.example/quarry/storefeed"
)

// Open writes move with their region. This file finds them by range, and carries them over.

func (h *Host) queuesIn(keys region.Range) iter.Seq[*keyQueue] {
	return func(yield func(*keyQueue) bool) {
		h.writes.keys.Ascend(string(keys.Start), func(key string, q *keyQueue) bool {
			return (len(keys.End) == 0 || key < string(keys.End)) && yield(q)
		})
	}
}

// openIn lists the open writes of a range, as the feed library wants them.
func (h *Host) openIn(keys region.Range) (open []storefeed.OpenWrite) {
	for q := range h.queuesIn(keys) {
		for _, w := range q.writes {
			open = append(open, storefeed.OpenWrite{Txn: w.txn, Key: w.Key, After: w.after})
		}
	}
	return open
}

// settledUpTo returns a timestamp up to which every write to keys is on disk.
func (h *Host) settledUpTo(keys region.Range) region.Timestamp {
	settled := h.writes.newest
	for q := range h.queuesIn(keys) {
		settled = min(settled, q.writes[0].after)
	}
	return settled
}

// rehome has a live store finish the open writes of a range.
func (h *Host) rehome(s *store, keys region.Range) {
	for q := range h.queuesIn(keys) {
		q.store = s
		h.commitRipe(q, time.Now())
	}
}

// holdWrites stops the commits of a frozen range, unless its writes cannot travel yet: one has no
// timestamp, or a caller is waiting for it, or they do not fit in a message.
func (h *Host) holdWrites(keys region.Range) bool {
	room := region.MaxMessageBytes * 3 / 4
	for q := range h.queuesIn(keys) {
		for _, w := range q.writes {
			if room -= w.bytes(); room < 0 || w.Timestamp == 0 || w.result != nil && q.store.stop == nil {
				return false
			}
		}
	}
	for q := range h.queuesIn(keys) {
		q.held = true
	}
	return true
}

// takeWrites removes the held writes of a range, for them to travel.
func (h *Host) takeWrites(keys region.Range) (open []*simpb.SimOpenWrite) {
	for _, q := range slices.Collect(h.queuesIn(keys)) {
		for len(q.writes) > 0 {
			w := q.writes[0]
			w.hold = time.Until(w.ripe)
			open = append(open, writeToProto(w))
			h.dequeue(w)
		}
	}
	return open
}

// receiveWrites takes the open writes that came with a region. They wait for rehome.
func (h *Host) receiveWrites(open []*simpb.SimOpenWrite) {
	now := time.Now()
	for _, message := range open {
		w := writeFromProto(message)
		w.after, w.ripe = w.Timestamp-1, now.Add(w.hold)
		h.writes.newest = max(h.writes.newest, w.Timestamp)
		h.writes.ripening.add(w.ripe, h.enqueue(w))
	}
}

func versionToProto(c *region.Change) *simpb.SimVersion {
	return &simpb.SimVersion{Key: c.Key, Value: c.Value, Deleted: c.Deleted, Timestamp: uint64(c.Timestamp)}
}

func versionFromProto(v *simpb.SimVersion) region.Change {
	return region.Change{Key: v.GetKey(), Value: v.GetValue(), Deleted: v.GetDeleted(), Timestamp: region.Timestamp(v.GetTimestamp())}
}

func writeToProto(w *write) *simpb.SimOpenWrite {
	return &simpb.SimOpenWrite{Version: versionToProto(&w.Change), HoldNanos: int64(w.hold), Credit: w.credit, Txn: w.txn}
}

func writeFromProto(m *simpb.SimOpenWrite) *write {
	return &write{Change: versionFromProto(m.GetVersion()), hold: time.Duration(m.GetHoldNanos()), credit: m.GetCredit(), txn: m.GetTxn()}
}
