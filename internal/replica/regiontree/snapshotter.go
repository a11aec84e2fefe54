package regiontree

import (
	"bytes"
	"encoding/binary"
	"maps"

	"quarry.example/quarry/server/internal/replica/keytree"
	"quarry.example/quarry/server/internal/replica/slab"
)

const (
	// stepSpans is the usual work of one Snapshotter.Step. However seldom it is called, it does a span
	// for every editsPerSpan changes since the last, up to maxStepSpans and stepBytes. Otherwise a
	// busy tree could hold off the snapshot, and with it the truncation of the log.
	stepSpans    = 128
	editsPerSpan = 8
	maxStepSpans = 2048
	stepBytes    = 128 << 10
)

// Snapshotter encodes the tree as it was at one moment, a few spans at a time, while the tree goes on
// changing. A span that changes before its turn has its record copied aside until then. That
// happens once to a span at most, so even a snapshotter that stalls holds less memory than the tree.
type Snapshotter struct {
	tree *Tree
	pool slab.Pool
	done snapshotMark
	// states holds the records that have been set aside, and peers their long lists of peers.
	states states
	peers  *slab.Arena
	// dropped orders the states of the spans that have lost their slots.
	dropped *keytree.Tree

	tombstones     tombstones
	rules          Rules
	trusted, spans uint64
	debt           uint64
	accounts       accounts
	claims         ledger
	// lingering, refunds and census are complete once the spans detached before the start have been swept.
	lingering loads
	refunds   refunds
	census    census
	// departures counts those written, and written the spans. lastID is where the last run written ends.
	departures int
	lastID     uint64
	written    uint64
	started    bool
	// edits counts the changes to spans since the last step.
	edits int
	// from is the least key not yet passed, and last the last key written.
	from, last []byte

	live, gone    keytree.Cursor
	members       members
	state, fields []byte
}

// snapshotMark says what the snapshotter needs of a record. Below the snapshotter's done, the record is as it was
// at the start. At done it has been written, or is newer than the snapshot. Above, its old state
// has been set aside, and the difference is that state's number. Each snapshotter counts from higher
// up than the last, so that starting one touches no record.
type snapshotMark uint32

// maxLastMark leaves room above it for a state of every span.
const maxLastMark = 1 << 31

type states struct {
	slab.Table[record]
}

func (*states) Place(uint32, keytree.Leaf) {}

func (*states) Weigh(uint32) keytree.Weight { return keytree.Weight{} }

// NewSnapshotter starts a snapshot of the tree as it is, between entries. It counts as a change, and no
// other snapshotter may be attached.
func (t *Tree) NewSnapshotter() *Snapshotter {
	if t.snapshotter != nil {
		panic("regiontree: a snapshot is already being taken")
	}
	if t.lastMark >= maxLastMark {
		// It takes hundreds of large snapshotters, all abandoned late, to get here.
		for slot := range t.records.Len() {
			t.records.At(slot).mark = 0
		}
		t.lastMark = 0
	}
	c := &Snapshotter{tree: t, done: t.lastMark + 1, tombstones: t.tombstones, rules: t.rules, trusted: t.trusted, spans: t.spans()}
	c.debt, c.accounts, c.refunds = t.sweeper.debt, maps.Clone(t.accounts), t.sweeper.refunds.clone()
	c.claims = maps.Clone(t.claims)
	for store, lingering := range t.sweeper.lingering {
		c.lingering.add(store, lingering)
	}
	c.census = census{total: t.total, reported: t.tombstones.reported, idSum: t.ids.sum}
	c.tombstones.runs.blocks, c.tombstones.skipped = *t.tombstones.runs.blocks.Copy(), maps.Clone(t.tombstones.skipped)
	c.peers = slab.NewArena(&c.pool)
	c.states.Table = slab.NewTable[record](&c.pool)
	c.dropped = keytree.New(&c.pool, &c.states)
	t.snapshotter = c
	return c
}

// Detach stops the tree from keeping the snapshotter informed. It counts as a change.
func (c *Snapshotter) Detach() {
	c.tree.snapshotter, c.tree.lastMark = nil, c.done
	if c.written < c.spans {
		c.tree.lastMark += snapshotMark(c.states.Len())
	}
}

// Free releases the memory of a detached snapshotter.
func (c *Snapshotter) Free() { c.pool.Free() }

// Step appends the next part of the snapshot to dst, and reports whether more follows. It counts
// as a read, and the tree must not be Sweeping. The parts together are the same on every replica.
func (c *Snapshotter) Step(dst []byte) (_ []byte, more bool) {
	if !c.started {
		c.started = true
		return c.appendHeader(dst), true
	}
	if end := min(c.departures+maxStepSpans, c.tombstones.records()); c.departures < end {
		for c.departures < end {
			dst = c.appendTombstones(dst)
		}
		return dst, true
	}
	dst, more = c.appendSpans(dst)
	return dst, more && c.written < c.spans
}

// appendSpans merges the spans still in the tree with those dropped from it, and reports whether
// the walk can go on. In a damaged tree it may run out of spans early, or turn back.
func (c *Snapshotter) appendSpans(dst []byte) (_ []byte, more bool) {
	t, limit := c.tree, len(dst)+stepBytes
	spans := min(max(c.edits/editsPerSpan, stepSpans), maxStepSpans)
	c.edits = 0
	c.live.Below(t.order, c.from)
	c.gone.Below(c.dropped, c.from)
	hasLive, hasGone := c.live.Next(), c.gone.Next()
	var warmed keytree.Leaf
	for visits := 0; hasLive || hasGone; visits++ {
		next := &c.live
		// A live span at a dropped one's key is newer than the snapshot. It goes first, because a step
		// that ends between the two leaves the next to meet both again.
		if hasGone && (!hasLive || bytes.Compare(c.gone.Key, c.live.Key) < 0) {
			next = &c.gone
		}
		if visits >= spans || len(dst) >= limit {
			more = bytes.Compare(next.Key, c.from) > 0
			c.from = append(c.from[:0], next.Key...)
			break
		}
		if next == &c.gone {
			dst = c.appendAside(dst, next.Key, next.Slot)
			hasGone = next.Next()
		} else {
			if t.warm(&warmed, next.Leaf) {
				c.warmAside(warmed)
			}
			dst = c.appendLive(dst, next.Key, next.Slot)
			hasLive = next.Next()
		}
	}
	return dst, more
}

// warmAside fetches the states set aside for a leaf's spans.
func (c *Snapshotter) warmAside(leaf keytree.Leaf) {
	for slot := range c.tree.order.Slots(leaf) {
		// State 0 stands in for those that have none, which spares a branch.
		slab.Prefetch(c.states.At(uint32(max(c.tree.records.At(slot).mark, c.done) - c.done)))
	}
}

func (c *Snapshotter) appendLive(dst, key []byte, slot uint32) []byte {
	r := c.tree.records.At(slot)
	if r.mark < c.done {
		dst = c.appendSpan(dst, key, c.encode(r, c.tree.peers))
	} else if number := uint32(r.mark - c.done); number != 0 {
		dst = c.appendAside(dst, key, number)
		c.states.Release(number)
	}
	r.mark = c.done
	return dst
}

func (c *Snapshotter) appendAside(dst, key []byte, number uint32) []byte {
	return c.appendSpan(dst, key, c.encode(c.states.At(number), c.peers))
}

func (c *Snapshotter) appendSpan(dst, key, state []byte) []byte {
	shared := keytree.SharedPrefix(c.last, key)
	c.last = append(c.last[:shared], key[shared:]...)
	c.written++
	c.fields = appendNumbers(c.fields[:0], uint64(shared), uint64(len(key)-shared))
	dst = binary.AppendUvarint(dst, uint64(len(c.fields)+len(key)-shared+len(state)))
	return append(append(append(dst, c.fields...), key[shared:]...), state...)
}

func (c *Snapshotter) encode(r *record, peers *slab.Arena) []byte {
	c.state = c.appendState(c.state[:0], r, peers)
	return c.state
}

// preserve sets aside the state of a span that is about to change.
func (c *Snapshotter) preserve(r *record) {
	c.edits++
	if r.mark < c.done {
		number, state := c.states.Alloc()
		*state = *r
		state.peers, r.mark = c.peers.CopyList(c.tree.peers, r.peers), c.done+snapshotMark(number)
		slab.Prefetch(c.states.At(c.states.Upcoming()))
	}
}

// dropping keeps the key of a preserved span that is about to lose its slot.
func (c *Snapshotter) dropping(slot uint32, r *record) {
	if r.mark != c.done {
		c.live.Find(c.tree.order, r.leaf, slot)
		c.dropped.Insert(c.live.Key, uint32(r.mark-c.done))
	}
}
