package keytree

import (
	"encoding/binary"
	"iter"
	"math/bits"

	"quarry.example/quarry/internal/slab"
)

const (
	leafEntries = 32
	// leafBytes splits a leaf of very long keys early, since using a leaf costs its length.
	leafBytes   = 32 << 10
	headerBytes = 8
)

type leaf struct {
	link
	entries        slab.Block
	previous, next Leaf
	count          uint32
}

// full reports whether a leaf holds more than limit entries, or too many bytes.
func full(count, size, limit int) bool {
	return count > limit || count >= 4 && size > leafBytes
}

// entry is one key of a leaf: the length of the prefix it shares with the key before it, and the
// rest. Keys are under 64 KiB.
type entry struct {
	slot   uint32
	shared int
	suffix []byte
}

func (e entry) size() int { return headerBytes + len(e.suffix) }

func entryAt(data []byte, offset int) entry {
	header := binary.LittleEndian.Uint64(data[offset:])
	return entry{slot: uint32(header), shared: int(uint16(header >> 32)), suffix: data[offset+headerBytes:][:header>>48]}
}

func appendHeader(dst []byte, slot uint32, shared, suffixLength int) []byte {
	return binary.LittleEndian.AppendUint64(dst, uint64(slot)|uint64(shared)<<32|uint64(suffixLength)<<48)
}

func appendEntry(dst []byte, slot uint32, shared int, suffix []byte) []byte {
	return append(appendHeader(dst, slot, shared, len(suffix)), suffix...)
}

func slotsOf(data []byte) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for offset := 0; offset < len(data); {
			e := entryAt(data, offset)
			if !yield(e.slot) {
				return
			}
			offset += e.size()
		}
	}
}

// Slots yields a leaf's slots in key order.
func (t *Tree) Slots(id Leaf) iter.Seq[uint32] { return slotsOf(t.entries(id)) }

// find returns the offset of slot's entry and the slot before it. If slot is absent, those are
// the leaf's length and its last slot.
func find(data []byte, slot uint32) (before uint32, offset int) {
	for offset < len(data) {
		e := entryAt(data, offset)
		if e.slot == slot {
			break
		}
		before, offset = e.slot, offset+e.size()
	}
	return before, offset
}

// place is where a key falls in a leaf.
type place struct {
	// floor and next are the offsets of the last entry not above the key, and of the one after.
	// If every entry is above the key, next is 0.
	floor, next int
	// shared is the length of the prefix that the key shares with the floor.
	shared int
	exact  bool
}

// search places key without decoding the leaf: an entry that shares more with its predecessor
// than the key does is still below the key, and one that shares less is above it.
func search(data, key []byte) (p place) {
	for p.next < len(data) && !p.exact {
		e := entryAt(data, p.next)
		if e.shared < p.shared {
			break
		}
		if e.shared == p.shared {
			rest := key[p.shared:]
			n := SharedPrefix(e.suffix, rest)
			if n < len(e.suffix) && (n == len(rest) || e.suffix[n] > rest[n]) {
				break
			}
			p.shared += n
			p.exact = n == len(rest)
		}
		p.floor, p.next = p.next, p.next+e.size()
	}
	return p
}

// SharedPrefix returns the length of the longest prefix of both a and b.
func SharedPrefix(a, b []byte) int {
	n, limit := 0, min(len(a), len(b))
	for ; n+8 <= limit; n += 8 {
		if differs := binary.LittleEndian.Uint64(a[n:]) ^ binary.LittleEndian.Uint64(b[n:]); differs != 0 {
			return n + bits.TrailingZeros64(differs)/8
		}
	}
	for n < limit && a[n] == b[n] {
		n++
	}
	return n
}

// splitLeaf moves the upper half of a leaf into a new one.
func (t *Tree) splitLeaf(id Leaf) {
	l, c := t.leaf(id), &t.cursor
	kept := l.count / 2
	c.enter(t, id)
	for range kept {
		c.step()
	}
	cut := c.next
	shared := entryAt(c.data, cut).shared
	c.step()
	t.patch = append(appendEntry(t.patch[:0], c.Slot, 0, c.Key), c.data[c.next:]...)
	l.entries, l.count = t.arena.Splice(l.entries, cut, len(c.data), nil), kept

	right := t.addLeaf(id, c.Key[:shared+1])
	t.Reweigh(id, Weight{}.Minus(t.fill(right, t.patch)))
}

// addLeaf puts an empty leaf, for the keys from separator on, after the leaf left.
func (t *Tree) addLeaf(left Leaf, separator []byte) Leaf {
	number, added := t.leaves.Alloc()
	id, l := Leaf(number), t.leaf(left)
	*added = leaf{previous: left, next: l.next}
	if l.next != 0 {
		t.leaf(l.next).previous = id
	}
	l.next = id
	t.addChild(&l.link, number, separator, Weight{})
	return id
}

// fill gives an empty leaf its entries, and returns their weight.
func (t *Tree) fill(id Leaf, entries []byte) (sum Weight) {
	l := t.leaf(id)
	l.entries = t.arena.Put(entries)
	for slot := range slotsOf(entries) {
		t.owner.Place(slot, id)
		sum = sum.Plus(t.owner.Weigh(slot))
		l.count++
	}
	t.Reweigh(id, sum)
	return sum
}

func (t *Tree) dropLeaf(id Leaf) {
	l := t.leaf(id)
	if l.previous != 0 {
		t.leaf(l.previous).next = l.next
	}
	if l.next != 0 {
		t.leaf(l.next).previous = l.previous
	}
	t.dropChild(l.link)
	t.leaves.Release(uint32(id))
}
