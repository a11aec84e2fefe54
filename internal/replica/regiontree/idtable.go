package regiontree

import (
	"hash/maphash"
	"math/bits"
	"slices"

	"quarry.example/quarry/server/internal/replica/slab"
)

const (
	// bucketCells fill a cache line, with their stamp.
	bucketCells, segmentBuckets = 7, 128
	// The segments start to split when they have usualFill IDs each, and have all split by lastFill.
	usualFill, lastFill = 640, 704
)

// idTable finds a region's slot by its ID. An ID lies in its home bucket, or after full ones that follow that in its segment. The table grows
// by linear hashing: segments split one at a time, in order. Its layout differs between replicas, and nothing may depend on it.
type idTable struct {
	idLayout
	records *records
	buckets slab.Versioned[bucket]
	// sum adds up the IDs, for the Checker.
	count, sum uint64
}

// idLayout says where an ID belongs.
type idLayout struct {
	hasher
	// mask covers the numbers of the buckets, of which there are length.
	mask, length uint32
}

// bucket has its cells in use first.
type bucket [bucketCells]cell

// cell holds an ID's hash and its slot, or slot 0 if it is empty. The ID itself is in the record.
type cell struct {
	hash, slot uint32
}

//go:norace
func (b *bucket) isFull() bool { return b[bucketCells-1].slot != 0 }

// guess returns a slot filed under hash, or 0. It has no branch to mispredict.
//
//go:norace
func (b *bucket) guess(hash uint32) (slot uint32) {
	for _, c := range b {
		if c.hash == hash {
			slot = c.slot
		}
	}
	return slot
}

func newIDTable(pool *slab.Pool, records *records) idTable {
	layout := idLayout{hasher: newHasher(), mask: segmentBuckets - 1, length: segmentBuckets}
	t := idTable{idLayout: layout, records: records, buckets: slab.NewVersioned[bucket](pool)}
	t.buckets.Grow(t.length)
	return t
}

// hasher has random seeds, so that no choice of IDs can crowd one part of a table.
type hasher struct{ seeds [2]uint64 }

func newHasher() hasher {
	seed := maphash.MakeSeed()
	return hasher{[2]uint64{maphash.Comparable(seed, 0), maphash.Comparable(seed, 1)}}
}

// hash is wyhash's two folded multiplications. Unlike maphash's chain of calls, it is inlined.
func (h *hasher) hash(id uint64) uint32 {
	high, low := bits.Mul64(id^h.seeds[0], id^h.seeds[1])
	high, low = bits.Mul64(high^low, 0x9e3779b97f4a7c15)
	return uint32(high ^ low)
}

func (l *idLayout) home(hash uint32) uint32 {
	at := hash & l.mask
	if at >= l.length {
		at &= l.mask >> 1
	}
	return at
}

func (l *idLayout) homeOf(id uint64) uint32 { return l.home(l.hash(id)) }

// following returns the next bucket, around its segment.
func following(at uint32) uint32 { return at - at%segmentBuckets + (at+1)%segmentBuckets }

// find returns the slot of the region with this ID, or 0.
func (t *idTable) find(id uint64) uint32 {
	hash := t.hash(id)
	for at := t.home(hash); ; at = following(at) {
		b := t.buckets.At(at)
		for _, c := range b {
			if c.hash == hash && t.records.At(c.slot).id == id {
				return c.slot
			}
		}
		if !b.isFull() {
			return 0
		}
	}
}

// mayHave reports whether an ID with the same hash is filed.
func (t *idTable) mayHave(id uint64) bool {
	hash := t.hash(id)
	for at := t.home(hash); ; at = following(at) {
		b := t.buckets.At(at)
		if found := slices.ContainsFunc(b[:], func(c cell) bool { return c.hash == hash }); found || !b.isFull() {
			return found
		}
	}
}

// find is the table's, and copies the record that it finds.
func (s *State) find(id uint64, into *record) uint32 {
	var b bucket
	hash := s.layout.hash(id)
	for at := s.layout.home(hash); ; at = following(at) {
		s.buckets.Get(at, &b)
		for _, c := range &b {
			if c.hash != hash {
				continue
			}
			if s.records.Get(c.slot, into); into.id == id {
				return c.slot
			}
		}
		if !b.isFull() {
			return 0
		}
	}
}

// add files an ID that is not in the table.
func (t *idTable) add(id uint64, slot uint32) {
	t.count, t.sum = t.count+1, t.sum+id
	for t.reserve(t.count); !t.put(cell{t.hash(id), slot}); {
		t.split()
	}
}

// reserve makes room for so many IDs in all.
func (t *idTable) reserve(count uint64) {
	for {
		segments := uint64(t.length / segmentBuckets)
		before := uint64(1) << (bits.Len64(segments) - 1)
		if count <= before*usualFill+(segments-before)*(lastFill-usualFill) {
			return
		}
		t.split()
	}
}

// put fails if it would leave its segment without a bucket that ends a search, which is all but impossible.
func (t *idTable) put(c cell) bool {
	at := t.roomFrom(t.home(c.hash))
	free := slices.Index(t.buckets.At(at)[:], cell{})
	if free == bucketCells-1 && t.roomFrom(following(at)) == at {
		return false
	}
	t.buckets.Edit(at)[free] = c
	return true
}

func (t *idTable) roomFrom(at uint32) uint32 {
	for t.buckets.At(at).isFull() {
		at = following(at)
	}
	return at
}

// remove takes back an add.
func (t *idTable) remove(id uint64, slot uint32) {
	t.unfile(id, slot)
	t.count, t.sum = t.count-1, t.sum-id
}

// unfile deletes an ID's cell, if it still has it, and closes the hole so that searches need no tombstones.
func (t *idTable) unfile(id uint64, slot uint32) {
	const none = 1<<32 - 1
	for at, hole, more := t.home(t.hash(id)), uint32(none), true; more; at = following(at) {
		b := t.buckets.At(at)
		more = b.isFull()
		i := slices.IndexFunc(b[:], func(c cell) bool {
			return c.slot == slot || hole != none && c.slot != 0 && (at-c.hash)%segmentBuckets >= (at-hole)%segmentBuckets
		})
		if i < 0 {
			continue
		}
		if hole != none {
			t.buckets.Edit(hole)[bucketCells-1] = b[i]
		}
		_, hole = slices.Delete(t.buckets.Edit(at)[:], i, i+1), at
	}
}

// split shares the next segment with a new one.
func (t *idTable) split() {
	t.mask |= t.length
	first := t.length & (t.mask >> 1)
	t.length += segmentBuckets
	t.buckets.Grow(t.length)
	var old [segmentBuckets]bucket
	for i := range old {
		b := t.buckets.Edit(first + uint32(i))
		old[i], *b = *b, bucket{}
	}
	for i := range old {
		for _, c := range &old[i] {
			if c.slot != 0 {
				t.put(c)
			}
		}
	}
}
