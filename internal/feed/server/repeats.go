package server

import (
	"hash/maphash"
	"slices"
	"sync"

	"quarry.example/quarry/internal/feed/feedwire"
	"quarry.example/quarry/region"
)

// repeatFilter drops most of the changes that have come lately. Subscribed ranges may overlap, and each
// importer of a key would otherwise add a repeat for every subscriber to it.
type repeatFilter struct {
	seed maphash.Seed

	mu sync.Mutex
	// seen has the latest changes of each set, newest first. With one place each, two that collide would
	// drive each other out, and pass once for every import.
	seen [1 << 13][8]seenChange
}

type seenChange struct {
	key             uint64
	timestamp, gate region.Timestamp
}

// pass gives the new changes to take, which has returned before any other call finds them to be repeats.
func (f *repeatFilter) pass(changes []byte, gate region.Timestamp, take func(run []byte)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	var c region.Change
	start, end := 0, 0
	for size := feedwire.ReadChange(changes, &c); size > 0; size = feedwire.ReadChange(changes[end:], &c) {
		key := maphash.Bytes(f.seed, c.Key)
		set := f.seen[(key+uint64(c.Timestamp)*0x9e3779b97f4a7c15)>>51][:]
		if slices.ContainsFunc(set, func(s seenChange) bool { return s.key == key && s.timestamp == c.Timestamp && s.gate <= gate }) {
			take(changes[start:end])
			start = end + size
		} else {
			copy(set[1:], set)
			set[0] = seenChange{key, c.Timestamp, gate}
		}
		end += size
	}
	take(changes[start:end])
}
