package keymap

import (
	"runtime"
	"slices"
)

// BatchKeys is about how many cache misses a core can have under way.
const BatchKeys = 16

// AtEach returns the values of up to BatchKeys keys, each in its own map, and leaves their pieces in the processor's cache.
//
// A search of a large map is a chain of about eight misses, and they are nearly all of its time. So this takes each step for
// all the keys before the next. A step's loads depend on nothing that is missing, so they overlap.
func AtEach[V comparable](maps []*Map[V], keys [][]byte) (values [BatchKeys]V) {
	var at [BatchKeys]cursor[V]
	read := 0
	for _, m := range maps {
		read += len(m.leaves)
	}
	for _, m := range maps {
		for i, n := 1, len(m.leaves); i < n; i += n/16 + 2 {
			read += int(m.leaves[i].prefix.high)
		}
	}
	for i, m := range maps {
		at[i].leaf = m.leafOf(keys[i])
	}
	found := at[:len(maps)]
	for _, c := range found {
		read += len(c.leaf.arena) + len(c.leaf.heads)
	}
	for _, c := range found {
		for i := len(c.leaf.heads) - 1; i >= 0; i -= headsInALine - 1 {
			read += int(c.leaf.heads[i])
		}
	}
	for i, c := range found {
		found[i].index = c.leaf.guess(keys[i])
	}
	for _, c := range found {
		read += int(c.leaf.entries[max(c.index-1, 0)].offset + c.leaf.entries[min(c.index+1, len(c.leaf.entries)-1)].offset)
	}
	for _, c := range found {
		for _, e := range c.leaf.entries[c.index:min(c.index+2, len(c.leaf.entries))] {
			if e.length > 0 {
				read += int(c.leaf.arena[e.offset] + c.leaf.arena[e.offset+e.length-1])
			}
		}
	}
	runtime.KeepAlive(read)
	for i, c := range found {
		values[i] = c.leaf.entries[c.leaf.search(keys[i])].value
	}
	return values
}

const headsInALine = 16

// guess is search by the heads alone.
func (l *leaf[V]) guess(key []byte) int {
	i, found := slices.BinarySearch(l.heads, headOf(key[min(l.shared, len(key)):]))
	if found {
		return i
	}
	return max(i-1, 0)
}
