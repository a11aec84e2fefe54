package storehost

import (
	"slices"
	"time"

	"github.com/tidwall/btree"

	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/storehost/table"
)

const (
	// maxOpenBytes bounds the memory of a host's open writes. Past it, writes are refused.
	maxOpenBytes = 512 << 20
	// versionOverhead is about what a write costs besides its key and value.
	versionOverhead = 256
)

var errNoWrites = refusal.Invalid.Because("these simulated stores run a workload without writes")

// write is one key of one transaction, from its registration until feeds have been told of it.
type write struct {
	// Timestamp is 0 until the write is stamped.
	region.Change
	txn  uint64
	hold time.Duration
	// credit is one more than the index of the load entry that the commit counts for, or 0.
	credit uint32
	// result, if not nil, takes the outcome. Such a write stays on its host.
	result chan<- error

	queue *keyQueue
	// after is a timestamp that the write will commit after.
	after region.Timestamp
	// ripe is when its hold ends.
	ripe time.Time
}

func (w *write) bytes() int { return len(w.Key) + len(w.Value) + versionOverhead }

// creditOf returns the load entry that a write counts for. Its credit may have come from another host.
func (h *Host) creditOf(w *write) (entry int, ok bool) {
	return int(w.credit) - 1, w.credit > 0 && int(w.credit) <= len(h.load.counts)
}

// keyQueue holds one key's open writes, in the order of their after. An unstamped write may yet get
// any later timestamp, so it rightly keeps those behind it waiting.
type keyQueue struct {
	key    string
	store  *store
	writes []*write
	// saving is how many of the first writes are on their way to disk.
	saving int
	// held stops commits, while the key is about to leave.
	held bool
}

// writes is the state of the host's open writes.
type writes struct {
	keys      btree.Map[string, *keyQueue]
	openBytes int
	// newest is the latest timestamp that the host has seen, so any asked for from now on is later.
	newest region.Timestamp
	// unstamped holds the transactions of one key that wait for timestamps.
	unstamped []*write
	wake      chan struct{}
	ripening  timeline[*keyQueue]
	numbered  uint64
	spanning  spanning
}

func (h *Host) openWrites() {
	h.writes.wake = make(chan struct{}, 1)
	h.writes.spanning.tickets = map[uint64]*write{}
}

// LastCommit returns a timestamp that none of the host's committed writes is later than.
func (h *Host) LastCommit() region.Timestamp { return region.Timestamp(h.saver.newest.Load()) }

// writesIdle reports whether every open write is waiting for a stopped store.
func (h *Host) writesIdle() bool {
	for q := range h.queuesIn(region.Range{}) {
		if q.store.stop == nil {
			return false
		}
	}
	return true
}

// newNumber returns a number that no other host or life returns.
func (h *Host) newNumber() uint64 {
	h.writes.numbered++
	return h.life<<lifeShift + h.writes.numbered*uint64(h.cfg.Workload.Cluster.StoreHosts) + uint64(h.cfg.Index)
}

// begin registers a write with its key's region, which may be nil.
func (h *Host) begin(w *write, row *table.Row) error {
	switch {
	case !h.cfg.Feeds:
		return errNoWrites
	case row == nil || row.State == table.Frozen || h.leaderOf(row).stop != nil:
		return refusal.Unavailable.Because("no live store here leads the key")
	case h.writes.openBytes+w.bytes() > maxOpenBytes:
		return refusal.Overloaded.Because("the host has %d MiB of open writes", maxOpenBytes>>20)
	}
	s := h.leaderOf(row)
	if err := s.feed.Begin(w.txn, w.Key); err != nil {
		return refusal.Invalid.If(err)
	}
	w.after = h.writes.newest
	h.enqueue(w).store = s
	return nil
}

// beginAlone registers a transaction of one key, which then gets its timestamp by itself.
func (h *Host) beginAlone(w *write, row *table.Row) error {
	w.txn = h.newNumber()
	err := h.begin(w, row)
	if err == nil {
		h.writes.unstamped = append(h.writes.unstamped, w)
		signal(h.writes.wake)
	}
	return err
}

func (h *Host) enqueue(w *write) *keyQueue {
	q, found := h.writes.keys.Get(string(w.Key))
	if !found {
		q = &keyQueue{key: string(w.Key)}
		h.writes.keys.Set(q.key, q)
	}
	h.writes.openBytes += w.bytes()
	w.queue = q
	q.insert(w)
	return q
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

func (h *Host) dequeue(w *write) {
	h.writes.openBytes -= w.bytes()
	if w.queue.remove(w); len(w.queue.writes) == 0 {
		h.writes.keys.Delete(w.queue.key)
	}
}

func (h *Host) abort(w *write) {
	w.queue.store.feed.Abort(w.txn, w.Key)
	h.dequeue(w)
	h.commitRipe(w.queue, time.Now())
}

func (h *Host) ripenWrites(now time.Time) {
	for range stepItems {
		q, _, ok := h.writes.ripening.take(now)
		if !ok {
			return
		}
		h.commitRipe(q, now)
	}
}

// commitRipe saves a key's first writes, as far as their holds have ended.
func (h *Host) commitRipe(q *keyQueue, now time.Time) {
	for ; q.saving < len(q.writes) && !q.held && q.store.stop == nil; q.saving++ {
		w := q.writes[q.saving]
		if w.Timestamp == 0 || w.ripe.After(now) {
			return
		}
		h.saveVersion(&w.Change)
		h.saver.changes = append(h.saver.changes, w.Change)
		h.afterSave(func() { h.publish(w) })
	}
}

func (h *Host) publish(w *write) {
	h.must(w.queue.store.feed.Commit(w.txn, w.Change))
	w.queue.saving--
	h.dequeue(w)
	if entry, ok := h.creditOf(w); ok {
		h.load.counts[entry].Done++
	}
	if w.result != nil {
		w.result <- nil
	}
}
