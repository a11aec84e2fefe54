package regiontree

import (
	"encoding/binary"
	"maps"
	"slices"

	"quarry.example/quarry/server/internal/replica/keytree"
	"quarry.example/quarry/server/internal/replica/slab"
)

// stepLeaves or stepTombstones is the work of one Snapshotter.Step.
const stepLeaves, stepTombstones = 6, 2048

// Snapshotter encodes the tree as it was at one moment, beside the goroutine that goes on changing it. It may take
// any time, so it follows later States, and encodes aside each span that changes before its turn. That
// happens once to a slot at most, so even a snapshotter that stalls holds less memory than the tree.
type Snapshotter struct {
	tree *Tree
	pool *slab.Pool
	// state is the last that it has followed, and slots is above those of the first.
	state State
	slots uint32
	walk  *keytree.Walk
	// aside has, by slot, the encoded states in arena.
	aside slab.Array[slab.Block]
	arena *slab.Arena

	tombstones     tombstones
	revoked        revocations
	resets         resetDates
	refused        ledger
	rules          Rules
	trusted, spans uint64
	debt           uint64
	books          []book
	// lingering, refunds and census are complete once the spans detached before the start have been swept.
	lingering loads
	refunds   refunds
	census    census
	// departures counts those written, and written the spans. lastID is where the last run written ends.
	departures int
	lastID     uint64
	written    uint64
	started    bool
	// last is the last key of the last leaf written.
	last []byte

	leaves  [stepLeaves]keytree.Cursor
	group   []uint32
	blocks  [stepLeaves * keytree.Fanout]slab.Block
	members members
	encoded []byte
}

// NewSnapshotter starts a snapshot of the tree as it is, between entries. It counts as a change and as a Freeze, and no
// other snapshotter may be attached.
func (t *Tree) NewSnapshotter() *Snapshotter {
	if t.snapshotter != nil {
		panic("regiontree: a snapshot is already being taken")
	}
	c := &Snapshotter{tree: t, pool: t.snapshotPool, state: t.Freeze(), slots: t.records.Len(), tombstones: t.tombstones, revoked: t.revoked, rules: t.rules, trusted: t.trusted, spans: t.spans()}
	c.debt, c.books, c.refunds, c.lingering = t.sweeper.debt, slices.Clone(t.stores.books), t.sweeper.refunds.clone(), maps.Clone(t.sweeper.lingering)
	c.resets, c.refused = t.resets, maps.Clone(t.refused)
	c.census = census{total: t.total, reported: t.tombstones.reported, idSum: t.ids.sum}
	c.tombstones.runs.blocks, c.tombstones.skipped = *t.tombstones.runs.blocks.Copy(), maps.Clone(t.tombstones.skipped)
	c.walk, c.aside, c.arena = keytree.NewWalk(c.pool, &c.state.Keys), slab.NewArray[slab.Block](c.pool), slab.NewArena(c.pool)
	t.snapshotter = c
	return c
}

// AwaitsSweep reports whether spans that were detached before the start remain. It counts as a change.
func (c *Snapshotter) AwaitsSweep() bool {
	return c.tree.Sweeping() && c.tree.sweeper.lists[0].snapshotter != c
}

// Detach lets the tree have another snapshotter, once this one is freed too. It counts as a change.
func (c *Snapshotter) Detach() { c.tree.snapshotter = nil }

// Free leaves the snapshotter's memory to the next.
func (c *Snapshotter) Free() { c.pool.Recycle() }

// TakeSnapshotMemory returns what the last snapshotter left, for the caller to free. None may be attached. It counts as a change.
func (t *Tree) TakeSnapshotMemory() *slab.Pool {
	left := t.snapshotPool
	t.snapshotPool = new(slab.Pool)
	return left
}

// Follow ends the snapshotter's need for any State before to.
func (c *Snapshotter) Follow(to *State) {
	var former [slab.WarmGroup]*record
	slots := c.group[:0]
	for slot, was := range c.state.records.Changed(&to.records) {
		if slot >= c.slots || !c.walk.Awaits(was.leaf) {
			continue
		}
		if former[len(slots)], slots = was, append(slots, slot); len(slots) == len(former) {
			c.setAside(slots, former[:])
			slots = slots[:0]
		}
	}
	c.setAside(slots, former[:])
	c.walk.Follow(&to.Keys)
	c.state, c.group = *to, slots
}

func (c *Snapshotter) setAside(slots []uint32, former []*record) {
	c.aside.Grow(c.slots)
	c.aside.Warm(slots)
	for i, slot := range slots {
		if block := c.aside.At(slot); block.Len() == 0 {
			c.encoded = c.appendState(c.encoded[:0], former[i])
			*block = c.arena.Alloc(len(c.encoded))
			copy(c.arena.Bytes(*block), c.encoded)
		}
	}
}

// Step appends the next part of the snapshot to dst, and reports whether more follows. It must wait for
// AwaitsSweep to be false. The parts together are the same on every replica.
func (c *Snapshotter) Step(dst []byte) (_ []byte, more bool) {
	if !c.started {
		c.started = true
		c.aside.Grow(c.slots)
		return c.appendHeader(dst), true
	}
	if end := min(c.departures+stepTombstones, c.tombstones.records()); c.departures < end {
		for c.departures < end {
			dst = c.appendTombstones(dst)
		}
		return dst, true
	}
	leaves := 0
	for c.group = c.group[:0]; leaves < stepLeaves && c.walk.Next(&c.leaves[leaves]); leaves++ {
		c.group = c.leaves[leaves].AppendRest(c.group)
	}
	c.aside.Warm(c.group)
	unchanged, changed := c.group[:0], c.blocks[:0]
	for _, slot := range c.group {
		if block := *c.aside.At(slot); block.Len() > 0 {
			changed = append(changed, block)
		} else {
			unchanged = append(unchanged, slot)
		}
	}
	c.arena.Warm(changed)
	c.state.Warm(unchanged)
	for i := range leaves {
		leaf := &c.leaves[i]
		dst = c.appendSpan(dst, leaf.Key, keytree.SharedPrefix(c.last, leaf.Key), leaf.Slot)
		for leaf.NextInLeaf() {
			dst = c.appendSpan(dst, leaf.Key, leaf.Shared(), leaf.Slot)
		}
		c.last = append(c.last[:0], leaf.Key...)
	}
	// A damaged tree may run out of spans early.
	return dst, leaves > 0 && c.written < c.spans
}

func (c *Snapshotter) appendSpan(dst, key []byte, shared int, slot uint32) []byte {
	c.written++
	// The length is filled in last, and nearly always takes one byte.
	start := len(dst)
	dst = append(appendNumbers(append(dst, 0), uint64(shared), uint64(len(key)-shared)), key[shared:]...)
	// Blocks are not released, since using one again would cost a cache miss that nothing can overlap.
	if block := *c.aside.At(slot); block.Len() > 0 {
		dst = append(dst, c.arena.Bytes(block)...)
	} else {
		var r record
		c.state.records.Get(slot, &r)
		dst = c.appendState(dst, &r)
	}
	length := len(dst) - start - 1
	if length >= 0x80 {
		return slices.Replace(dst, start, start+1, binary.AppendUvarint(make([]byte, 0, binary.MaxVarintLen64), uint64(length))...)
	}
	dst[start] = byte(length)
	return dst
}
