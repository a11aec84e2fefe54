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

func (set *writeSet) queuesIn(keys region.Range) iter.Seq[*keyQueue] {
	first, last := 0, -1
	if set.queues.count > 0 {
		first, last = set.regions.keys.Touched(keys)
	}
	return set.queues.in(keys, first, last)
}

// openIn lists the open writes of a range, as the feed library wants them.
func (set *writeSet) openIn(keys region.Range) (open []storefeed.OpenWrite) {
	for q := range set.queuesIn(keys) {
		for _, w := range q.writes {
			open = append(open, storefeed.OpenWrite{Txn: w.txn, Key: w.Key, After: w.after})
		}
	}
	return open
}

// savedThrough returns a timestamp up to which every write to keys is on disk.
func (set *writeSet) savedThrough(keys region.Range) region.Timestamp {
	through := set.newestSeen
	for q := range set.queuesIn(keys) {
		through = min(through, q.writes[0].after)
	}
	return through
}

// assign makes s the store that commits the open writes of a range.
func (set *writeSet) assign(s *store, keys region.Range) {
	for q := range set.queuesIn(keys) {
		q.store = s
		set.commitReady(q, time.Now())
	}
}

// tryFreeze stops the commits of a range, unless its writes cannot be handed over yet: one has no
// timestamp, or a caller is waiting for it, or they do not fit in a message.
func (set *writeSet) tryFreeze(keys region.Range) bool {
	room := region.MaxMessageBytes * 3 / 4
	for q := range set.queuesIn(keys) {
		for _, w := range q.writes {
			room -= w.bytes()
			if room < 0 || w.Timestamp == 0 || w.result != nil && q.store.live() {
				return false
			}
		}
	}
	for q := range set.queuesIn(keys) {
		q.frozen = true
	}
	return true
}

// take removes the frozen writes of a range, to be sent to another host.
func (set *writeSet) take(keys region.Range) (open []*simpb.SimOpenWrite) {
	for _, q := range slices.Collect(set.queuesIn(keys)) {
		for len(q.writes) > 0 {
			w := q.writes[0]
			w.hold = time.Until(w.holdEnd)
			open = append(open, writeToProto(w))
			set.dequeue(w)
		}
	}
	return open
}

// receive adds the open writes that came with a region. The caller must then assign them.
func (set *writeSet) receive(open []*simpb.SimOpenWrite) {
	now := time.Now()
	for _, message := range open {
		w := writeFromProto(message)
		w.slot, w.after, w.holdEnd = set.regions.keys.SlotOf(w.Key), w.Timestamp-1, now.Add(w.hold)
		set.observe(w.Timestamp)
		set.holdEnds.add(w.holdEnd, set.enqueue(w))
	}
}

func versionToProto(c *region.Change) *simpb.SimVersion {
	return &simpb.SimVersion{Key: c.Key, Value: c.Value, Deleted: c.Deleted, Timestamp: uint64(c.Timestamp)}
}

func versionFromProto(v *simpb.SimVersion) region.Change {
	return region.Change{Key: v.GetKey(), Value: v.GetValue(), Deleted: v.GetDeleted(), Timestamp: region.Timestamp(v.GetTimestamp())}
}

func writeToProto(w *write) *simpb.SimOpenWrite {
	return &simpb.SimOpenWrite{Version: versionToProto(new(w.change(new([]byte)))), HoldNanos: int64(w.hold), Credit: w.credit, Txn: w.txn}
}

func writeFromProto(m *simpb.SimOpenWrite) *write {
	return &write{Change: versionFromProto(m.GetVersion()), hold: time.Duration(m.GetHoldNanos()), credit: m.GetCredit(), txn: m.GetTxn()}
}
