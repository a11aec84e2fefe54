package regiontree

import (
	"hash/maphash"
	"math/bits"

	"quarry.example/quarry/server/internal/replica/slab"
)

const (
	segmentCells = 1024
	segmentLimit = segmentCells * 13 / 16
	usualProbe   = 6
)

// idTable finds a region's slot by its ID. It is an extendible hash table: a hash's top bits choose
// a segment and its low bits a cell, so growing splits one segment, never the whole table. Its
// layout differs between replicas, and nothing may depend on it.
type idTable struct {
	// seeds are random, so that no choice of IDs can crowd one segment.
	seeds   [2]uint64
	records *records
	// directory has 1<<depth entries, each the number of a segment.
	directory []uint32
	depth     uint8
	segments  slab.Array[[segmentCells]cell]
	fills     []fill
	// sum adds up the IDs, for the Checker.
	sum uint64
}

// cell holds an ID's hash and its slot, or slot 0 if it is empty. The ID itself is in the record.
type cell struct {
	hash, slot uint32
}

// fill is a segment's number of cells in use, and of top bits that all its hashes share.
type fill struct {
	count uint16
	depth uint8
}

func newIDTable(pool *slab.Pool, records *records) idTable {
	seed := maphash.MakeSeed()
	t := idTable{
		seeds: [2]uint64{maphash.Comparable(seed, 0), maphash.Comparable(seed, 1)}, records: records,
		directory: []uint32{0}, segments: slab.NewArray[[segmentCells]cell](pool), fills: []fill{{}},
	}
	t.segments.Grow(1)
	return t
}

// hash is wyhash's two folded multiplications. Unlike maphash's chain of calls, it is inlined.
func (t *idTable) hash(id uint64) uint32 {
	high, low := bits.Mul64(id^t.seeds[0], id^t.seeds[1])
	high, low = bits.Mul64(high^low, 0x9e3779b97f4a7c15)
	return uint32(high ^ low)
}

func (t *idTable) segmentOf(hash uint32) uint32 { return t.directory[uint64(hash)<<t.depth>>32] }

func (t *idTable) cellsOf(hash uint32) *[segmentCells]cell { return t.segments.At(t.segmentOf(hash)) }

// probe returns the cells where a hash belongs, which often run on into the next cache line.
func (t *idTable) probe(hash uint32) *[usualProbe]cell {
	return (*[usualProbe]cell)(t.cellsOf(hash)[min(hash%segmentCells, segmentCells-usualProbe):])
}

func (t *idTable) warm(hash uint32) { slab.Prefetch(t.probe(hash)) }

// guess returns the first slot filed under hash, or 0, without reading any record.
func (t *idTable) guess(hash uint32) uint32 {
	cells := t.cellsOf(hash)
	for at := hash; ; at++ {
		if c := cells[at%segmentCells]; c.hash == hash || c.slot == 0 {
			return c.slot
		}
	}
}

// find returns the slot of the region with this ID, or 0.
func (t *idTable) find(id uint64) uint32 {
	hash := t.hash(id)
	cells := t.cellsOf(hash)
	for at := hash; ; at++ {
		if c := cells[at%segmentCells]; c.slot == 0 || c.hash == hash && t.records.At(c.slot).id == id {
			return c.slot
		}
	}
}

// add files an ID that is not in the table.
func (t *idTable) add(id uint64, slot uint32) {
	hash := t.hash(id)
	for t.fills[t.segmentOf(hash)].count >= segmentLimit {
		t.split(hash)
	}
	t.put(cell{hash, slot})
	t.sum += id
}

func (t *idTable) put(c cell) {
	segment := t.segmentOf(c.hash)
	cells, at := t.segments.At(segment), c.hash
	for cells[at%segmentCells].slot != 0 {
		at++
	}
	cells[at%segmentCells] = c
	t.fills[segment].count++
}

// remove takes back an add.
func (t *idTable) remove(id uint64, slot uint32) {
	t.unfile(id, slot)
	t.sum -= id
}

// unfile deletes an ID's cell, if it still has it, and closes the hole so that probes need no tombstones.
func (t *idTable) unfile(id uint64, slot uint32) {
	hash := t.hash(id)
	cells, hole := t.cellsOf(hash), hash
	for ; cells[hole%segmentCells].slot != slot; hole++ {
		if cells[hole%segmentCells].slot == 0 {
			return
		}
	}
	for at := hole + 1; cells[at%segmentCells].slot != 0; at++ {
		if c := cells[at%segmentCells]; (at-c.hash)%segmentCells >= at-hole {
			cells[hole%segmentCells], hole = c, at
		}
	}
	cells[hole%segmentCells] = cell{}
	t.fills[t.segmentOf(hash)].count--
}

// split shares the segment that holds hash with a new one.
func (t *idTable) split(hash uint32) {
	segment := t.segmentOf(hash)
	depth := t.fills[segment].depth + 1
	if depth > t.depth {
		doubled := make([]uint32, 2*len(t.directory))
		for i := range doubled {
			doubled[i] = t.directory[i/2]
		}
		t.directory, t.depth = doubled, depth
	}
	added := t.segments.Len()
	t.segments.Grow(added + 1)
	t.fills[segment] = fill{depth: depth}
	t.fills = append(t.fills, fill{depth: depth})
	upperHalf := (hash>>(32-depth) | 1) << (t.depth - depth)
	for i := range uint32(1) << (t.depth - depth) {
		t.directory[upperHalf+i] = added
	}
	cells := *t.segments.At(segment)
	clear(t.segments.At(segment)[:])
	for _, c := range &cells {
		if c.slot != 0 {
			t.put(c)
		}
	}
}
