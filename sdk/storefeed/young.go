package storefeed

import (
	"bytes"
	"hash/maphash"
	"slices"

	"quarry.example/quarry/region"
)

// keptKeyBytes is the most memory of a key that is kept for the next write.
const keptKeyBytes = 256

var youngSeed = maphash.MakeSeed()

// youngWrites is at most maxYoung open writes, in no order. A store has a few dozen, so going through their
// hashes reads less memory than a map would, and a write allocates nothing.
type youngWrites struct {
	hashes []uint32
	writes []youngWrite
}

type youngWrite struct {
	txn   uint64
	key   []byte
	after region.Timestamp
	// stamped says that it commits right after that.
	stamped bool
}

func hashOf(txn uint64, key []byte) uint32 { return uint32(maphash.Bytes(youngSeed, key) + txn) }

func (y *youngWrites) add(txn uint64, key []byte, after region.Timestamp) {
	y.hashes = append(y.hashes, hashOf(txn, key))
	y.writes = slices.Grow(y.writes, 1)[:len(y.hashes)]
	w := &y.writes[len(y.writes)-1]
	*w = youngWrite{txn: txn, key: append(w.key[:0], key...), after: after}
}

// index returns a write's place, or -1.
func (y *youngWrites) index(txn uint64, key []byte) int {
	hash := hashOf(txn, key)
	for i, other := range y.hashes {
		if other == hash && y.writes[i].txn == txn && bytes.Equal(y.writes[i].key, key) {
			return i
		}
	}
	return -1
}

// remove moves the last write to the place of another.
func (y *youngWrites) remove(i int) {
	if cap(y.writes[i].key) > keptKeyBytes {
		y.writes[i].key = nil
	}
	last := len(y.writes) - 1
	y.hashes[i], y.writes[i], y.writes[last] = y.hashes[last], y.writes[last], y.writes[i]
	y.hashes, y.writes = y.hashes[:last], y.writes[:last]
}
