package regiontree

import (
	"quarry.example/quarry/internal/spoil"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/keytree"
)

// A wide report does not visit the spans that it replaces. It detaches them from the order, which
// hides them from every reader, and they are swept later: each then leaves the ID table, gets its
// tombstone and frees its slot.
//
// Replicas sweep at their own pace, so no rule may depend on how far they have got. The rules see
// only the debt: the number of spans detached, less a fixed number for each later entry and reshape.
// While there is any, no cycle ends, no tombstone is compacted, and detached regions still count
// against their leaders. No replica has more spans left to sweep than the debt. Under Rules1
// there is none, so an entry ends with everything swept.

const (
	// paidPerEntry and paidPerReshape are how fast the debt falls. A reshape adds two spans at most.
	paidPerEntry   = 256
	paidPerReshape = 4
	// From cluster version 9 an entry pays paidPerMilli for the time since the last, which is a twentieth of a core
	// however many entries there are. It pays no more than before, and leastPaid even if the log's clock stands still.
	paidPerMilli, leastPaid = 96, 8
	// sweepLeaves is the work of one Sweep, in about a tenth of a millisecond.
	sweepLeaves = 8
)

// sweeper is what is left to do for wide reports.
type sweeper struct {
	// debt and lingering are replicated. lingering has the large loads swept since the debt was last 0.
	debt      uint64
	lingering loads
	// refunds is replicated too: the price of what has been swept since then.
	refunds refunds

	// lists holds what each report detached, oldest first, and spans counts what is left in them.
	lists []detachedList
	spans uint64
	// swept counts the lists finished since there were none, which makes a tag a place in lists.
	swept uint32
	// told counts the first lists, whose keys the follower has taken.
	told int
}

// detachedList is the spans that one report detached.
type detachedList struct {
	keys region.Range
	// store is to be refunded their keys.
	store uint64
	head  keytree.Leaf
	// tombstones is the queue as it was then, with places reserved from next on.
	tombstones tombstoneQueue
	next       int
	// snapshotter was attached then. A later one has no use for these spans.
	snapshotter *Snapshotter
}

// Sweeping reports whether detached spans remain. Until none do,
// End's IDs are incomplete, and Total includes the bytes and keys that remain.
func (t *Tree) Sweeping() bool { return len(t.sweeper.lists) > 0 }

// Sweep does a little of what is left, between entries, and returns IDs as End does. It counts as a
// change, though nothing that a View reads or that a rule depends on changes.
func (t *Tree) Sweep() (rerouted []uint64) {
	t.rerouted = spoil.Slice(t.rerouted)
	for i := 0; i < sweepLeaves && t.Sweeping(); i++ {
		t.sweepLeaf()
	}
	return t.rerouted
}

// detach takes away the spans between first and last, which are the outermost that r touches.
func (t *Tree) detach(r *region.Report, first, last uint32) {
	s, queue := &t.sweeper, &t.tombstones.recent
	head, count := t.order.Detach(t.entry(first), t.entry(last), s.swept+uint32(len(s.lists))+1)
	weight := keytree.Weight{Regions: uint64(count.Regions), Gaps: uint64(count.Gaps)}
	next := queue.reserve(int(weight.Regions))
	s.lists = append(s.lists, detachedList{keys: r.Range.Clone(), store: r.Leader, head: head, tombstones: *queue, next: next, snapshotter: t.snapshotter})
	t.total = t.total.Minus(weight)
	s.spans += weight.Regions + weight.Gaps
	if t.rules >= Rules2 {
		s.debt += weight.Regions + weight.Gaps
	}
}

func (t *Tree) entry(slot uint32) keytree.Entry {
	return keytree.Entry{Slot: slot, Leaf: t.records.At(slot).leaf}
}

// listOf returns the list that holds a slot, or nil if it is not detached.
func (t *Tree) listOf(slot uint32) *detachedList {
	if slot == 0 || !t.Sweeping() {
		return nil
	}
	tag := t.order.Tag(t.records.At(slot).leaf)
	if tag == 0 {
		return nil
	}
	return &t.sweeper.lists[tag-t.sweeper.swept-1]
}

// slotOf returns the slot of the region with this ID, or 0. If the region is detached, the ID is
// remembered as departed ahead of its turn.
func (t *Tree) slotOf(id uint64) uint32 {
	slot := t.ids.find(id)
	list := t.listOf(slot)
	if list == nil {
		return slot
	}
	t.ids.unfile(id, slot)
	list.tombstones.remember(id, t.records.At(slot).version, 0)
	return 0
}

// entryPays returns what the present entry takes off the debt.
func (t *Tree) entryPays() uint64 {
	if !t.bounded {
		return paidPerEntry
	}
	millis := min(max(t.now-t.tombstones.began, 0), paidPerEntry)
	return uint64(min(leastPaid+millis*paidPerMilli, paidPerEntry))
}

// pay lowers the debt, and sweeps as far as that requires.
func (t *Tree) pay(spans uint64) {
	s := &t.sweeper
	paid := min(s.debt, spans)
	s.debt -= paid
	t.sweepDownTo(s.debt)
	if s.debt == 0 {
		s.lingering = nil
		t.payRefunds()
	}
	if s.debt == 0 && paid > 0 {
		for i := range t.stores.books {
			t.raiseClaim(&t.stores.books[i])
		}
	}
}

func (t *Tree) sweepDownTo(spans uint64) {
	for t.sweeper.spans > spans {
		t.sweepLeaf()
	}
}

func (t *Tree) sweepLeaf() {
	s := &t.sweeper
	list := &s.lists[0]
	t.swept.First(&t.order.View, list.head)
	slots := t.swept.AppendRest(make([]uint32, 0, keytree.Fanout))
	t.records.Warm(slots)
	t.swept.WarmNext()
	t.warmDepartures(slots, list.tombstones.byID)
	for _, slot := range slots {
		t.sweepSpan(list, slot)
	}
	list.head = t.order.Discard(list.head)
	if list.head != 0 {
		return
	}
	*list, s.told = detachedList{}, max(s.told-1, 0)
	s.lists, s.swept = s.lists[1:], s.swept+1
	if len(s.lists) == 0 {
		s.swept = 0
	}
}

func (t *Tree) sweepSpan(list *detachedList, slot uint32) {
	span := t.records.At(slot)
	gone := census{total: keytree.Weight{Bytes: span.bytes, Keys: span.keys}, reported: bit(t.isFresh(span)), idSum: span.id}
	t.noteRefund(list, span)
	if c := t.snapshotter; c != nil && c != list.snapshotter {
		c.census.subtract(gone)
		t.linger(&c.lingering, span)
	}
	if span.kind() == Region {
		list.tombstones.set(list.next, tombstone{id: span.id, version: span.version})
		list.tombstones.remember(span.id, span.version, 1)
		list.next++
		t.linger(&t.sweeper.lingering, span)
		t.unfile(slot, span)
	} else {
		t.floors.add(span.version, -1)
	}
	t.total, t.tombstones.reported = t.total.Minus(gone.total), t.tombstones.reported-gone.reported
	t.sweeper.spans--
	t.visits++
	t.records.Release(slot)
}

// linger keeps a swept region counting against its leader.
func (t *Tree) linger(in *loads, r *record) {
	if isLarge(r.bytes, r.keys) {
		in.add(t.leaderOf(r), load{r.bytes, r.keys})
	}
}
