// Package keymap gives every key a value, and stores one boundary wherever the value changes.
// Millions of boundaries cost the garbage collector little: they lie in flat leaves, which
// one sorted slice lists. Adding a leaf moves half of that, so a map of millions is best Split.
//
// A Map is not safe for concurrent use. It copies the keys it is given. The keys it returns stay
// valid for ever and must not be changed. Values should hold no pointers.
package keymap

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"

	"quarry.example/quarry/region"
)

// Map cuts the keyspace into pieces, each with one value. Neighbours never have equal values.
type Map[V comparable] struct {
	leaves []filed[V]
	// first is the first of those, which spares a small map a cache miss.
	first   *leaf[V]
	observe Observer[V]
	// end is where the keys end that Split has left it, or empty.
	end []byte
}

// filed is a leaf under the start of its first key, which settles most comparisons without a cache miss.
type filed[V comparable] struct {
	prefix prefix
	leaf   *leaf[V]
}

// prefix is the start of a key, padded with zeros, as numbers that sort as it does.
type prefix struct{ high, middle, low uint64 }

func prefixOf(key []byte) prefix {
	var padded [24]byte
	if len(key) < len(padded) {
		copy(padded[:], key)
		key = padded[:]
	}
	order := binary.BigEndian
	return prefix{order.Uint64(key), order.Uint64(key[8:]), order.Uint64(key[16:])}
}

// startsAfter reports whether the leaf's first key is past key, whose prefix is p.
func (f *filed[V]) startsAfter(p prefix, key []byte) bool {
	switch {
	case f.prefix.high != p.high:
		return f.prefix.high > p.high
	case f.prefix.middle != p.middle:
		return f.prefix.middle > p.middle
	case f.prefix.low != p.low:
		return f.prefix.low > p.low
	default:
		return bytes.Compare(f.leaf.key(0), key) > 0
	}
}

// Observer is called with 1 for each piece that appears and with -1 for each that goes, and with about how many
// bytes the map grows by. ends is by how much the first keys and the ends of the value's pieces have grown in length,
// apart from pieces that pass between maps. It must not use the map.
type Observer[V comparable] func(value V, delta, bytes, ends int)

// New returns a map in which every key has the value initial. observe may be nil.
func New[V comparable](initial V, observe Observer[V]) *Map[V] {
	if observe == nil {
		observe = func(V, int, int, int) {}
	}
	m := &Map[V]{first: new(leaf[V]), observe: observe}
	m.leaves = []filed[V]{{leaf: m.first}}
	m.insert(m.first, 0, nil, initial)
	return m
}

// Point returns the range that holds key alone. It shares no memory with key.
func Point(key []byte) region.Range {
	next := make([]byte, len(key)+1)
	copy(next, key)
	return region.Range{Start: next[:len(key):len(key)], End: next}
}

// SharedBytes returns the length of the prefix that two keys have in common.
func SharedBytes(a, b []byte) (n int) {
	if bytes.HasPrefix(b, a) {
		return len(a)
	}
	for n < len(b) && a[n] == b[n] {
		n++
	}
	return n
}

// Prefix returns the keys that begin with prefix.
func Prefix(prefix []byte) region.Range {
	for i, b := range slices.Backward(prefix) {
		if b != 0xff {
			return region.Range{Start: prefix, End: append(prefix[:i:i], b+1)}
		}
	}
	return region.Range{Start: prefix}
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

// Around returns all the keys of the pieces that overlap keys.
func (m *Map[V]) Around(keys region.Range) region.Range {
	first := m.seek(keys.Start)
	next := first.next()
	for next.startsIn(keys) {
		next = next.next()
	}
	return region.Range{Start: first.key(), End: m.startOf(next)}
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
	at := m.seek(keys.Start)
	first := at.leaf
	if !bytes.Equal(at.key(), keys.Start) {
		at = m.cut(at, keys.Start)
	}
	for last := false; !last; {
		next := at.next()
		last = !next.startsIn(keys)
		if last && len(keys.End) > 0 && !bytes.Equal(m.startOf(next), keys.End) {
			m.cut(at, keys.End)
		}
		if before, after := *at.value(), change(*at.value()); after != before {
			ends := len(at.key()) + len(m.startOf(at.next()))
			m.observe(after, 1, 0, ends)
			m.observe(before, -1, 0, -ends)
			*at.value() = after
		}
		at = m.join(at).next()
	}
	if at.leaf != nil {
		m.splitIfFull(m.join(at).leaf)
	}
	m.splitIfFull(first)
}

// Split moves the keys from key on, which must not be the first, to a new map. From then on each map
// must be given only its own keys. The pieces that move go from one observer to the other.
func (m *Map[V]) Split(key []byte, observe Observer[V]) *Map[V] {
	at := m.seek(key)
	if !bytes.Equal(at.key(), key) {
		at = m.cut(at, key)
	}
	if at.index > 0 {
		m.file(at.leaf.split(at.index))
	}
	i := m.find(key)
	right := &Map[V]{leaves: slices.Clone(m.leaves[i:]), first: m.leaves[i].leaf, observe: observe, end: m.end}
	m.leaves, m.end, right.first.previous.next, right.first.previous = slices.Clone(m.leaves[:i]), bytes.Clone(key), nil, nil
	right.handOver(m.observe, observe)
	return right
}

// Join undoes Split. right must not be used again.
func (m *Map[V]) Join(right *Map[V]) {
	last, first := m.leaves[len(m.leaves)-1].leaf, right.first
	m.leaves, m.end, last.next, first.previous = append(m.leaves, right.leaves...), right.end, first, last
	right.handOver(right.observe, m.observe)
	m.join(cursor[V]{leaf: first})
}

func (m *Map[V]) handOver(from, to Observer[V]) {
	for _, f := range m.leaves {
		for i := range f.leaf.entries {
			to(f.leaf.entries[i].value, 1, f.leaf.cost(i), 0)
			from(f.leaf.entries[i].value, -1, -f.leaf.cost(i), 0)
		}
	}
}

// startOf returns a piece's first key, or the map's end if it is past the last.
func (m *Map[V]) startOf(at cursor[V]) []byte {
	if at.leaf == nil {
		return m.end
	}
	return at.key()
}

// seek finds the piece that holds key.
func (m *Map[V]) seek(key []byte) cursor[V] {
	found := m.leafOf(key)
	return cursor[V]{found, found.search(key)}
}

func (m *Map[V]) leafOf(key []byte) *leaf[V] {
	if len(m.leaves) == 1 {
		return m.first
	}
	return m.leaves[m.find(key)].leaf
}

// find returns the index of the leaf that holds key.
func (m *Map[V]) find(key []byte) int {
	low, high, p := 0, len(m.leaves), prefixOf(key)
	for high-low > 1 {
		if middle := (low + high) / 2; m.leaves[middle].startsAfter(p, key) {
			high = middle
		} else {
			low = middle
		}
	}
	return low
}

// cut splits the piece at key, and returns the right-hand part.
func (m *Map[V]) cut(at cursor[V], key []byte) cursor[V] {
	m.insert(at.leaf, at.index+1, key, *at.value())
	return cursor[V]{at.leaf, at.index + 1}
}

func (m *Map[V]) insert(l *leaf[V], index int, key []byte, value V) {
	l.insert(index, key, value)
	m.observe(value, 1, l.cost(index), 2*len(key))
}

// join makes the piece part of the one before it if their values are equal, and returns the piece
// that then holds its keys.
func (m *Map[V]) join(at cursor[V]) cursor[V] {
	before := at.previous()
	if before.leaf == nil || *before.value() != *at.value() {
		return at
	}
	m.observe(*at.value(), -1, -at.leaf.cost(at.index), -2*len(at.key()))
	if at.index > 0 {
		at.leaf.remove(at.index)
		return before
	}
	i := m.find(at.key())
	if at.leaf.remove(0); len(at.leaf.entries) > 0 {
		m.leaves[i].prefix = prefixOf(at.key())
	} else {
		m.leaves = slices.Delete(m.leaves, i, i+1)
	}
	return before
}

func (m *Map[V]) splitIfFull(l *leaf[V]) {
	if len(l.entries) > leafEntries {
		m.file(l.split(len(l.entries) / 2))
	}
}

func (m *Map[V]) file(l *leaf[V]) {
	m.leaves = slices.Insert(m.leaves, m.find(l.key(0))+1, filed[V]{prefixOf(l.key(0)), l})
}
