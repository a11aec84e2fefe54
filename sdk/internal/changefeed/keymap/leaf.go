package keymap

import (
	"bytes"
	"encoding/binary"
	"slices"
	"unsafe"

	"quarry.example/quarry/region"
)

// leafEntries is the size past which a leaf is split. An insertion moves half of it.
const leafEntries = 64

// spareEntries is how many more entries a full leaf is given room for, with their keys.
const spareEntries = 8

// leaf is a run of consecutive pieces.
type leaf[V comparable] struct {
	// arena holds the keys. Its bytes are never overwritten, so keys can be handed out uncopied.
	arena          []byte
	entries        []entry[V]
	previous, next *leaf[V]
	// All the keys share their first shared bytes, and heads has the four that follow in each. A search
	// of a leaf that is not in the processor's cache then reads few keys.
	shared int
	heads  []uint32
}

// entry is a piece: where its first key lies in the arena, and its value.
type entry[V comparable] struct {
	offset, length uint32
	value          V
}

func (l *leaf[V]) key(i int) []byte {
	e := &l.entries[i]
	return l.arena[e.offset : e.offset+e.length : e.offset+e.length]
}

// search returns the last entry that starts at or before key. The first one does.
func (l *leaf[V]) search(key []byte) int {
	if len(l.entries) == 1 {
		return 0
	}
	low, high, head := 0, len(l.entries), headOf(key[min(l.shared, len(key)):])
	for high-low > 1 {
		if middle := (low + high) / 2; l.heads[middle] < head || l.heads[middle] == head && bytes.Compare(l.key(middle), key) <= 0 {
			low = middle
		} else {
			high = middle
		}
	}
	// Checked last, against the key that the caller reads anyway.
	if !bytes.HasPrefix(key, l.key(low)[:l.shared]) {
		return len(l.entries) - 1
	}
	return low
}

func (l *leaf[V]) insert(i int, key []byte, value V) {
	if len(key) > cap(l.arena)-len(l.arena) {
		live := l.keyBytes() + len(key)
		l.repack(live + live*spareEntries/max(len(l.entries), 2*spareEntries))
	}
	if n := len(l.entries); n == cap(l.entries) {
		l.entries = append(slices.Grow([]entry[V](nil), n+spareEntries), l.entries...)
		l.heads = append(make([]uint32, 0, cap(l.entries)), l.heads...)
	}
	l.entries = slices.Insert(l.entries, i, entry[V]{uint32(len(l.arena)), uint32(len(key)), value})
	l.arena = append(l.arena, key...)
	if i > 0 && (i < len(l.heads) || bytes.HasPrefix(key, l.key(0)[:l.shared])) {
		l.heads = slices.Insert(l.heads, i, headOf(key[l.shared:]))
	} else {
		l.abbreviate()
	}
}

// headOf returns the first four bytes of a key, padded with zeros, as a number that sorts as they do.
func headOf(key []byte) uint32 {
	if len(key) >= 4 {
		return binary.BigEndian.Uint32(key)
	}
	var head [4]byte
	copy(head[:], key)
	return binary.BigEndian.Uint32(head[:])
}

// abbreviate works out shared and heads afresh.
func (l *leaf[V]) abbreviate() {
	first, last := l.key(0), l.key(len(l.entries)-1)
	for l.shared = 0; l.shared < min(len(first), len(last)) && first[l.shared] == last[l.shared]; {
		l.shared++
	}
	l.heads = slices.Grow(l.heads[:0], cap(l.entries))
	for i := range l.entries {
		l.heads = append(l.heads, headOf(l.key(i)[l.shared:]))
	}
}

// remove deletes an entry, and unlinks the leaf with its last one. The keyspace's first entry is
// never removed.
func (l *leaf[V]) remove(i int) {
	l.heads = slices.Delete(l.heads, i, i+1)
	if l.entries = slices.Delete(l.entries, i, i+1); len(l.entries) > 0 {
		return
	}
	l.previous.next = l.next
	if l.next != nil {
		l.next.previous = l.previous
	}
}

// cost returns about how much memory an entry takes, with its share of the leaf and of the room to spare.
func (l *leaf[V]) cost(i int) int {
	return (int(unsafe.Sizeof(l.entries[i])+unsafe.Sizeof(l.heads[i])) + len(l.key(i))) * 6 / 5
}

// split moves the entries from one on to a new leaf, and returns it.
func (l *leaf[V]) split(from int) *leaf[V] {
	right := &leaf[V]{arena: l.arena, entries: slices.Clone(l.entries[from:]), previous: l, next: l.next}
	right.repack(right.keyBytes())
	l.entries, l.heads = slices.Clone(l.entries[:from]), nil
	l.repack(l.keyBytes())
	l.abbreviate()
	right.abbreviate()
	if l.next != nil {
		l.next.previous = right
	}
	l.next = right
	return right
}

func (l *leaf[V]) keyBytes() (total int) {
	for i := range l.entries {
		total += int(l.entries[i].length)
	}
	return total
}

// repack copies the keys in use to a new arena.
func (l *leaf[V]) repack(capacity int) {
	arena := slices.Grow([]byte(nil), capacity)
	for i := range l.entries {
		key := l.key(i)
		l.entries[i].offset = uint32(len(arena))
		arena = append(arena, key...)
	}
	l.arena = arena
}

// cursor names a piece. With a nil leaf it is off either end of the keyspace.
type cursor[V comparable] struct {
	leaf  *leaf[V]
	index int
}

func (c cursor[V]) key() []byte { return c.leaf.key(c.index) }
func (c cursor[V]) value() *V   { return &c.leaf.entries[c.index].value }

// startsIn reports whether the piece starts before the end of keys.
func (c cursor[V]) startsIn(keys region.Range) bool {
	return c.leaf != nil && keys.EndsAfter(c.key())
}

func (c cursor[V]) next() cursor[V] {
	if c.index+1 < len(c.leaf.entries) {
		return cursor[V]{c.leaf, c.index + 1}
	}
	return cursor[V]{leaf: c.leaf.next}
}

func (c cursor[V]) previous() cursor[V] {
	switch before := c.leaf.previous; {
	case c.index > 0:
		return cursor[V]{c.leaf, c.index - 1}
	case before == nil:
		return cursor[V]{}
	default:
		return cursor[V]{before, len(before.entries) - 1}
	}
}
