package regiontree

import (
	"quarry.example/quarry/internal/keytree"
	"quarry.example/quarry/internal/slab"
)

const (
	// dirtListed says that the slot is in the dirty set.
	dirtListed = 1 << iota
	// dirtMoved says that the slot has been given or relieved of a start key.
	dirtMoved
)

// keyBytesPerSlot makes long keys count against a batch's limit, since copying them takes time.
const keyBytesPerSlot = 512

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
	Extents []Extent

	cursor keytree.Cursor
	keys   []byte
	peers  []uint64
}

func (b *Batch) reset() { b.Extents, b.keys, b.peers = b.Extents[:0], b.keys[:0], b.peers[:0] }

func (b *Batch) hasRoom(limit int) bool { return len(b.Extents)+len(b.keys)/keyBytesPerSlot < limit }

// add copies a slot. If keyed, the cursor must be on it.
func (b *Batch) add(t *Tree, slot uint32, keyed bool) {
	r, keys, peers := t.records.At(slot), len(b.keys), len(b.peers)
	if keyed {
		b.keys = append(b.keys, b.cursor.Key...)
	}
	b.peers = t.peers.AppendList(b.peers, r.peers)
	b.Extents = append(b.Extents, Extent{
		Slot: slot, Kind: r.kind(), Keyed: keyed, Leader: r.leader, Bytes: r.bytes, Keys: r.keys,
		Start: b.keys[keys:], Peers: b.peers[peers:],
	})
}

func (b *Batch) addWithKey(t *Tree, slot uint32) {
	r := t.records.At(slot)
	b.add(t, slot, r.kind() != Unused && b.cursor.Find(t.order, r.leaf, slot))
}

// markDirty puts a slot into the dirty set. The set holds a slot once, however often it changes,
// so it is never larger than the tree.
func (t *Tree) markDirty(slot uint32, r *record, dirt uint8) {
	if r.dirt == 0 {
		t.dirty.Push(slot)
	}
	r.dirt |= dirt
}

// Backlog returns the size of the dirty set. It counts as the follower's call.
func (t *Tree) Backlog() int { return int(t.dirty.Len()) }

// TakeDirty moves up to limit slots from the dirty set into b. If none are left, a follower that
// has applied every batch in order matches the tree at its current position.
func (t *Tree) TakeDirty(b *Batch, limit int) {
	b.reset()
	for t.dirty.Len() > 0 && b.hasRoom(limit) {
		if len(b.Extents)%warmGroup == 0 {
			t.warmDirty()
		}
		slot := t.dirty.Pop()
		r := t.records.At(slot)
		if r.dirt&dirtMoved != 0 {
			b.addWithKey(t, slot)
		} else {
			b.add(t, slot, false)
		}
		r.dirt = 0
	}
}

func (t *Tree) warmDirty() {
	var loaded uint64
	end := t.dirty.Len()
	for i := end - min(end, warmGroup); i < end; i++ {
		loaded += t.records.At(*t.dirty.At(i)).touch()
	}
	slab.Keep(loaded)
}

// LoadInOrder copies into b up to limit spans that start at from or after, in key order. If more
// follow, it returns where the next one starts, which is valid until b is filled again.
func (t *Tree) LoadInOrder(b *Batch, from []byte, limit int) (next []byte, more bool) {
	b.reset()
	b.cursor.Below(t.order, from)
	for more = b.cursor.Next(); more && b.hasRoom(limit); more = t.next(&b.cursor) {
		b.add(t, b.cursor.Slot, true)
	}
	return b.cursor.Key, more
}

// LoadSlots copies into b up to limit slots, used or not, from the given one on, and reports
// whether more follow.
func (t *Tree) LoadSlots(b *Batch, from uint32, limit int) (more bool) {
	b.reset()
	for ; from < t.records.Len() && b.hasRoom(limit); from++ {
		b.addWithKey(t, from)
	}
	return from < t.records.Len()
}
