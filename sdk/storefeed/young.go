package storefeed

import (
	"bytes"
	"hash/maphash"

	"quarry.example/quarry/region"
)

var youngSeed = maphash.MakeSeed()

// youngWrites is at most maxYoung open writes, in no order. Going through one byte of each one's
// hash reads less memory than a map would, and a write with a short key allocates nothing.
type youngWrites struct {
	hashes []byte
	writes []youngWrite
}

type youngWrite struct {
	txn   uint64
	after region.Timestamp
	// The key is long, unless it fits in short.
	long   *[]byte
	length uint8
	// stamped says that it commits right after after.
	stamped bool
	short   [70]byte
}

func (w *youngWrite) key() []byte {
	if w.long != nil {
		return *w.long
	}
	return w.short[:w.length]
}

func hashOf(txn uint64, key []byte) byte {
	return byte(maphash.Bytes(youngSeed, key) + txn*0x9e3779b97f4a7c15>>56)
}

func (y *youngWrites) add(txn uint64, key []byte, after region.Timestamp) {
	y.hashes, y.writes = append(y.hashes, hashOf(txn, key)), append(y.writes, youngWrite{txn: txn, after: after})
	w := &y.writes[len(y.writes)-1]
	if w.length = uint8(copy(w.short[:], key)); int(w.length) < len(key) {
		w.long = new(bytes.Clone(key))
	}
}

// index returns a write's place, or -1.
func (y *youngWrites) index(txn uint64, key []byte) int {
	hash := hashOf(txn, key)
	for i := 0; ; i++ {
		passed := bytes.IndexByte(y.hashes[i:], hash)
		if passed < 0 {
			return -1
		}
		if i += passed; y.writes[i].txn == txn && bytes.Equal(y.writes[i].key(), key) {
			return i
		}
	}
}

// anyBefore reports whether any may commit at or before a timestamp.
func (y *youngWrites) anyBefore(ts region.Timestamp) bool {
	for i := range y.writes {
		if y.writes[i].after < ts {
			return true
		}
	}
	return false
}

// remove moves the last write to the place of another.
func (y *youngWrites) remove(i int) {
	last := len(y.writes) - 1
	y.hashes[i], y.writes[i] = y.hashes[last], y.writes[last]
	y.hashes, y.writes[last].long, y.writes = y.hashes[:last], nil, y.writes[:last]
}
