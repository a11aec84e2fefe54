package regiontree

import (
	"quarry.example/quarry/internal/spoil"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/keytree"
	"quarry.example/quarry/server/internal/replica/slab"
)

// A slot that has changed in more than size is in the dirty set while it has any of these marks.
const (
	// dirtRouted says that its kind, peers or leader may have changed.
	dirtRouted = 1 << iota
	// dirtMoved says that it has been given or relieved of a start key.
	dirtMoved
)

// A batch's limit counts slots. Whatever takes longer to copy counts as several.
const (
	// findCost is for finding the key of a slot.
	findCost        = 8
	keyBytesPerSlot = 512
)

// Extent is the current state of one slot, as far as sizes go.
type Extent struct {
	Slot uint32
	Kind Kind
	// Keyed says that Start is given. If not, the slot is Unused or has not moved since it was
	// last taken.
	Keyed bool
	// Leader is the leader's place among Peers.
	Leader      uint8
	Bytes, Keys uint64
	Start       []byte
	Peers       []uint64
}

// Batch carries copies of slots to the tree's follower, the one derived structure that keeps up
// with it through the dirty set. Each call that fills a Batch replaces its contents.
type Batch struct {
	// Emptied is filled only by TakeDirty, and comes first: the follower must take out every span that
	// starts within one of these ranges, but not at its start. Each of those slots is or will be dirty.
	Emptied []region.Range
	Extents []Extent
	// Slots is above every slot in the batch.
	Slots uint32

	cut     *cut
	cursor  keytree.Cursor
	members members
	keys    []byte
	peers   []uint64
}

func (b *Batch) reset(t *Tree) {
	clear(b.Emptied)
	b.Slots, b.Emptied = t.records.Len(), b.Emptied[:0]
	b.Extents, b.keys, b.peers = spoil.Slice(b.Extents), spoil.Slice(b.keys), spoil.Slice(b.peers)
}

func (b *Batch) hasRoom(limit int) bool { return len(b.Extents)+len(b.keys)/keyBytesPerSlot < limit }

// add copies a slot. If keyed, the cursor must be on it.
func (b *Batch) add(t *Tree, slot uint32, keyed bool) {
	r, keys, peers := t.records.At(slot), len(b.keys), len(b.peers)
	if keyed {
		b.keys = append(b.keys, b.cursor.Key...)
	}
	voters, _ := b.members.of(r, t.peers)
	b.peers = append(b.peers, voters...)
	b.Extents = append(b.Extents, Extent{
		Slot: slot, Kind: r.kind(), Keyed: keyed, Leader: r.leaderPlace(), Bytes: r.bytes, Keys: r.keys,
		Start: b.keys[keys:], Peers: b.peers[peers:],
	})
}

func (b *Batch) addWithKey(t *Tree, slot uint32) {
	r := t.records.At(slot)
	b.add(t, slot, r.kind() != Unused && b.cursor.Find(t.order, r.leaf, slot))
}

// markDirty puts a slot into the dirty set. Each part of the set holds a slot once, however often it changes,
// so neither is ever larger than the tree.
func (t *Tree) markDirty(slot uint32, r *record, dirt uint8) {
	if r.dirt == 0 {
		t.dirty.Push(slot)
	}
	r.dirt |= dirt
}

// Backlog returns how many slots and ranges TakeDirty has yet to give. It counts as the follower's call.
func (t *Tree) Backlog() int {
	return int(t.dirty.Len()) + int(t.resized.slots.Len()) + len(t.sweeper.lists) - t.sweeper.told
}

// TakeDirty moves up to limit slots from each part of the dirty set into b. If none are left, a follower that
// has applied every batch in order matches the tree at its current position. It must be done with b's Sizes before it calls again.
// Until then Sizes, and changes to the slots that it has yet to read, take mu for a moment.
func (t *Tree) TakeDirty(b *Batch, limit int, mu Mutex) {
	b.reset(t)
	b.cut = t.takeResized(limit, mu)
	for s := &t.sweeper; s.told < len(s.lists) && limit > 0; s.told++ {
		b.Emptied = append(b.Emptied, s.lists[s.told].keys)
		limit--
	}
	for t.dirty.Len() > 0 && limit > 0 {
		var all [warmGroup]uint32
		slots := all[:min(warmGroup, int(t.dirty.Len()), limit)]
		for i := range slots {
			slots[i] = t.dirty.Pop()
			slab.Prefetch(t.records.At(slots[i]))
		}
		leaves := make([]keytree.Leaf, 0, warmGroup)
		for _, slot := range slots {
			if r := t.records.At(slot); r.dirt&dirtMoved != 0 {
				leaves = append(leaves, r.leaf)
			}
		}
		t.order.Warm(leaves, false)
		for _, slot := range slots {
			limit -= b.take(t, slot)
		}
	}
}

// take copies as much of a dirty slot as has changed, and returns the cost.
func (b *Batch) take(t *Tree, slot uint32) (cost int) {
	r, keys := t.records.At(slot), len(b.keys)
	dirt := r.dirt
	r.dirt = 0
	switch {
	case r.kind() == Unused || t.listOf(slot) != nil:
		b.Extents = append(b.Extents, Extent{Slot: slot})
	case dirt&dirtMoved == 0:
		b.add(t, slot, false)
	default:
		b.addWithKey(t, slot)
		return findCost + (len(b.keys)-keys)/keyBytesPerSlot
	}
	return 1
}

// LoadInOrder copies into b up to limit spans that start at from or after, in key order. If more
// follow, it returns where the next one starts, which is valid until b is filled again.
func (t *Tree) LoadInOrder(b *Batch, from []byte, limit int) (next []byte, more bool) {
	b.reset(t)
	b.cursor.Below(t.order, from)
	var warmed keytree.Leaf
	for more = b.cursor.Next(); more && b.hasRoom(limit); more = b.cursor.Next() {
		t.warm(&warmed, b.cursor.Leaf)
		b.add(t, b.cursor.Slot, true)
	}
	return b.cursor.Key, more
}

// LoadSlots copies into b up to limit slots, used or not, from the given one on, and reports
// whether more follow. The tree must not be Sweeping.
func (t *Tree) LoadSlots(b *Batch, from uint32, limit int) (more bool) {
	b.reset(t)
	for ; from < t.records.Len() && b.hasRoom(limit); from++ {
		b.addWithKey(t, from)
	}
	return from < t.records.Len()
}
