// Package keymap gives every key a value, and stores one boundary wherever the value changes.
// Millions of boundaries cost the garbage collector little: they lie in flat leaves, and only the
// leaves are in a tree.
//
// A Map is not safe for concurrent use. It copies the keys it is given. The keys it returns stay
// valid for ever and must not be changed. Values should hold no pointers.
package keymap

import (
	"bytes"
	"encoding/binary"
	"iter"

	"github.com/tidwall/btree"

	"quarry.example/quarry/region"
)

// Map cuts the keyspace into pieces, each with one value. Neighbours never have equal values.
type Map[V comparable] struct {
	leaves  *btree.BTreeG[filed[V]]
	observe func(value V, delta int)
	// updated is the path of the last update, which the next is often near.
	updated btree.PathHint
}

// filed is a leaf under its first key. prefix is the start of that key, as numbers that sort as it
// does, which settles most comparisons without a cache miss.
type filed[V comparable] struct {
	prefix [3]uint64
	first  []byte
	leaf   *leaf[V]
}

func fileUnder[V comparable](first []byte, l *leaf[V]) filed[V] {
	var padded [24]byte
	copy(padded[:], first)
	order := binary.BigEndian
	return filed[V]{[3]uint64{order.Uint64(padded[:]), order.Uint64(padded[8:]), order.Uint64(padded[16:])}, first, l}
}

func (a filed[V]) less(b filed[V]) bool {
	for i := range a.prefix {
		if a.prefix[i] != b.prefix[i] {
			return a.prefix[i] < b.prefix[i]
		}
	}
	return bytes.Compare(a.first, b.first) < 0
}

// New returns a map in which every key has the value initial. If observe is not nil, it is called
// with 1 for each piece that appears and with -1 for each that goes, and must not use the map.
func New[V comparable](initial V, observe func(value V, delta int)) *Map[V] {
	if observe == nil {
		observe = func(V, int) {}
	}
	m := &Map[V]{leaves: btree.NewBTreeGOptions(filed[V].less, btree.Options{NoLocks: true}), observe: observe}
	first := new(leaf[V])
	m.insert(first, 0, nil, initial)
	m.file(first)
	return m
}

// Point returns the range that holds key alone. It shares no memory with key.
func Point(key []byte) region.Range {
	next := make([]byte, len(key)+1)
	copy(next, key)
	return region.Range{Start: next[:len(key):len(key)], End: next}
}

// Clip returns the keys that a and b share. They must overlap.
func Clip(a, b region.Range) region.Range {
	if bytes.Compare(b.Start, a.Start) > 0 {
		a.Start = b.Start
	}
	if len(b.End) > 0 && a.EndsAfter(b.End) {
		a.End = b.End
	}
	return a
}

// At returns key's value.
func (m *Map[V]) At(key []byte) V { return *m.seek(key).value() }

// Pieces yields the pieces that overlap keys, in order and clipped to keys. The map must not
// change meanwhile.
func (m *Map[V]) Pieces(keys region.Range) iter.Seq2[region.Range, V] {
	return func(yield func(region.Range, V) bool) {
		for at, start := m.seek(keys.Start), keys.Start; ; {
			next := at.next()
			if !next.startsIn(keys) {
				yield(region.Range{Start: start, End: keys.End}, *at.value())
				return
			}
			if !yield(region.Range{Start: start, End: next.key()}, *at.value()) {
				return
			}
			at, start = next, next.key()
		}
	}
}

// Count returns how many pieces overlap keys. It visits leaves, not pieces.
func (m *Map[V]) Count(keys region.Range) int {
	at := m.seek(keys.Start)
	count, last := -at.index, at.leaf
	for (cursor[V]{leaf: last.next}).startsIn(keys) {
		count, last = count+len(last.entries), last.next
	}
	for i := 0; i < len(last.entries) && keys.EndsAfter(last.key(i)); i++ {
		count++
	}
	return count
}

// Set gives every key of keys, which must not be empty, one value.
func (m *Map[V]) Set(keys region.Range, value V) {
	m.Update(keys, func(V) V { return value })
}

// Update replaces the value of every piece of keys, which must not be empty, with what change
// returns for it. change must not use the map.
func (m *Map[V]) Update(keys region.Range, change func(V) V) {
	at := m.seekNear(keys.Start, &m.updated)
	first := at.leaf
	if !bytes.Equal(at.key(), keys.Start) {
		at = m.cut(at, keys.Start)
	}
	for last := false; !last; {
		next := at.next()
		last = !next.startsIn(keys)
		if last && len(keys.End) > 0 && (next.leaf == nil || !bytes.Equal(next.key(), keys.End)) {
			m.cut(at, keys.End)
		}
		if before, after := *at.value(), change(*at.value()); after != before {
			m.observe(after, 1)
			m.observe(before, -1)
			*at.value() = after
		}
		at = m.join(at).next()
	}
	if at.leaf != nil {
		m.splitIfFull(m.join(at).leaf)
	}
	m.splitIfFull(first)
}

// seek finds the piece that holds key.
func (m *Map[V]) seek(key []byte) cursor[V] { return m.seekNear(key, nil) }

func (m *Map[V]) seekNear(key []byte, hint *btree.PathHint) cursor[V] {
	var found *leaf[V]
	m.leaves.DescendHint(fileUnder[V](key, nil), func(f filed[V]) bool {
		found = f.leaf
		return false
	}, hint)
	return cursor[V]{found, found.search(key)}
}

// cut splits the piece at key, and returns the right-hand part.
func (m *Map[V]) cut(at cursor[V], key []byte) cursor[V] {
	m.insert(at.leaf, at.index+1, key, *at.value())
	return cursor[V]{at.leaf, at.index + 1}
}

func (m *Map[V]) insert(l *leaf[V], index int, key []byte, value V) {
	l.insert(index, key, value)
	m.observe(value, 1)
}

// join makes the piece part of the one before it if their values are equal, and returns the piece
// that then holds its keys.
func (m *Map[V]) join(at cursor[V]) cursor[V] {
	before := at.previous()
	if before.leaf == nil || *before.value() != *at.value() {
		return at
	}
	m.observe(*at.value(), -1)
	if at.index == 0 {
		m.leaves.Delete(fileUnder[V](at.key(), nil))
	}
	at.leaf.remove(at.index)
	if at.index == 0 && len(at.leaf.entries) > 0 {
		m.file(at.leaf)
	}
	return before
}

func (m *Map[V]) splitIfFull(l *leaf[V]) {
	if len(l.entries) > leafEntries {
		m.file(l.split())
	}
}

func (m *Map[V]) file(l *leaf[V]) {
	m.leaves.Set(fileUnder(bytes.Clone(l.key(0)), l))
}
