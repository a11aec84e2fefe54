package keymap

// Refill replaces all of a map's pieces, at a tenth of the cost of setting them. The first must start where the map does, and
// neighbours must differ. The observer hears nothing: it returns about how many bytes the map grows by.
func (m *Map[V]) Refill(starts [][]byte, values []V) (bytes int) {
	for _, old := range m.leaves {
		for i := range old.leaf.entries {
			bytes -= old.leaf.cost(i)
		}
	}
	m.leaves = make([]filed[V], 0, len(starts)/leafEntries+1)
	var last *leaf[V]
	for from := 0; from < len(starts); from += leafEntries {
		keys, length := starts[from:min(from+leafEntries, len(starts))], 0
		for _, key := range keys {
			length += len(key)
		}
		l := &leaf[V]{arena: make([]byte, 0, length), entries: make([]entry[V], len(keys)), previous: last}
		for i, key := range keys {
			l.entries[i] = entry[V]{uint32(len(l.arena)), uint32(len(key)), values[from+i]}
			l.arena = append(l.arena, key...)
			bytes += l.cost(i)
		}
		if l.abbreviate(); last != nil {
			last.next = l
		}
		m.leaves, last = append(m.leaves, filed[V]{prefixOf(l.key(0)), l}), l
	}
	m.first = m.leaves[0].leaf
	return bytes
}
