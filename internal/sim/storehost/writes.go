package storehost

import (
	"time"

	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/storehost/table"
)

const (
	// maxOpenBytes bounds the memory of a host's open writes. Past it, writes are refused.
	maxOpenBytes = 512 << 20
	// versionOverhead is about what a write costs besides its key and value.
	versionOverhead = 256
	// incarnationShift puts the host's count of restarts in the high bits of its sequence numbers,
	// so that they keep rising without being saved.
	incarnationShift = 44
)

var errNoWrites = refusal.Invalid.Because("these simulated stores run a workload without writes")

// write is one key of one transaction. It is open from begin until it is aborted or published to
// the feed. In between it gets a commit timestamp, waits out its hold, and is saved.
type write struct {
	// Timestamp is 0 until the write is stamped. A workload's write has a filler in place of its Value.
	region.Change
	filler filler
	txn    uint64
	// hold is how long it stays open once it is stamped, and holdEnd is when that is over.
	hold    time.Duration
	holdEnd time.Time
	// credit is one more than the index of the load entry that the commit counts for, or 0.
	credit uint32
	// result, if not nil, takes the outcome. Such a write stays on its host.
	result chan<- error

	queue *keyQueue
	// own is the memory of its queue, unless the key already had one.
	own struct {
		keyQueue
		first [1]*write
	}
	// slot is that of its key.
	slot int
	// after is an exclusive lower bound on its commit timestamp.
	after region.Timestamp
	// keyRoom is the memory of a short key that was made for it.
	keyRoom [56]byte
}

func (w *write) bytes() int { return len(w.Key) + len(w.Value) + w.filler.length + versionOverhead }

// idSequence gives IDs that no other host or incarnation gives: each host steps by the number of hosts.
type idSequence struct{ last, stride uint64 }

func (s *idSequence) next() uint64 {
	s.last += s.stride
	return s.last
}

// writeSet is the host's open writes. It commits each key's in timestamp order.
type writeSet struct {
	run     *runner
	batches *batchWriter
	history *history
	regions *regionSet
	counts  workCounts
	// enabled is false on a host without feeds, which takes no writes.
	enabled bool

	queues    queueSet
	openBytes int
	// newestSeen is the latest timestamp that the host has seen, so any asked for from now on is later.
	newestSeen region.Timestamp
	// holdEnds has a key's queue at the time when one of its writes may commit.
	holdEnds timerQueue[*keyQueue]
	scratch  []byte
	// ids names transactions and tickets.
	ids idSequence
}

// idle reports whether every open write is waiting for a stopped store.
func (set *writeSet) idle() bool {
	for q := range set.queuesIn(region.Range{}) {
		if q.store.live() {
			return false
		}
	}
	return true
}

func (set *writeSet) observe(ts region.Timestamp) { set.newestSeen = max(set.newestSeen, ts) }

// begin opens a write in its key's region, which may be nil.
func (set *writeSet) begin(w *write, row *table.Row) error {
	switch {
	case !set.enabled:
		return errNoWrites
	case row == nil || row.State == table.Frozen || !set.regions.leaderOf(row).live():
		return refusal.Unavailable.Because("no live store here leads the key")
	case set.openBytes+w.bytes() > maxOpenBytes:
		return refusal.Overloaded.Because("the host has %d MiB of open writes", maxOpenBytes>>20)
	}
	s := set.regions.leaderOf(row)
	if err := s.feed.Begin(w.txn, w.Key); err != nil {
		return refusal.Invalid.If(err)
	}
	w.after, w.slot = set.newestSeen, row.Slot()
	if !set.regions.fillsItsSlot(row) {
		w.slot = set.regions.keys.SlotOf(w.Key)
	}
	set.enqueue(w).store = s
	s.meter.Write(row.ID, w.Key, len(w.Key)+len(w.Value))
	return nil
}

// stamp gives a write its commit timestamp, and starts its hold.
func (set *writeSet) stamp(w *write, ts region.Timestamp) {
	// The time is read for each write: an earlier one would miss a hold that ended while this write blocked its key.
	q, now := w.queue, time.Now()
	set.run.must(q.store.feed.Stamp(w.txn, w.Key, ts))
	set.observe(ts)
	w.Timestamp, w.after, w.holdEnd = ts, ts-1, now.Add(w.hold)
	if len(q.writes) > 1 {
		q.remove(w)
		q.insert(w)
	}
	if w.hold > 0 {
		set.holdEnds.add(w.holdEnd, q)
	}
	set.commitReady(q, now)
}

func (set *writeSet) abort(w *write) {
	w.queue.store.feed.Abort(w.txn, w.Key)
	set.dequeue(w)
	set.commitReady(w.queue, time.Now())
}

// commitDue commits some of the writes whose holds have ended.
func (set *writeSet) commitDue(now time.Time) {
	for range itemsPerStep {
		q, _, ok := set.holdEnds.take(now)
		if !ok {
			return
		}
		set.commitReady(q, now)
	}
}

// commitReady saves a key's first writes, as far as they are stamped and their holds have ended.
func (set *writeSet) commitReady(q *keyQueue, now time.Time) {
	for ; q.saving < len(q.writes) && !q.frozen && q.store.live(); q.saving++ {
		w := q.writes[q.saving]
		if w.Timestamp == 0 || w.holdEnd.After(now) {
			return
		}
		change := w.change(&set.scratch)
		set.history.add(&change, w.slot)
		set.batches.afterCommit(w, func() { set.publish(w) })
	}
}

// publish tells the feed, and whoever waits, of a write that is on disk.
func (set *writeSet) publish(w *write) {
	set.run.must(w.queue.store.feed.Commit(w.txn, w.change(&set.scratch)))
	w.queue.saving--
	set.dequeue(w)
	if entry := set.counts.credited(w); entry != nil {
		entry.Done++
	}
	if w.result != nil {
		w.result <- nil
	}
}

func (set *writeSet) enqueue(w *write) *keyQueue {
	w.own.key, w.own.writes = w.Key, w.own.first[:0]
	q := set.queues.add(queueItem{w.slot, &w.own.keyQueue})
	set.openBytes += w.bytes()
	w.queue = q
	q.insert(w)
	return q
}

func (set *writeSet) dequeue(w *write) {
	set.openBytes -= w.bytes()
	w.queue.remove(w)
	if len(w.queue.writes) == 0 {
		set.queues.remove(queueItem{w.slot, w.queue})
	}
}
