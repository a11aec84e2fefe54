package regiontree

import (
	"quarry.example/quarry/server/internal/replica/keytree"
	"quarry.example/quarry/server/internal/replica/slab"
)

// Kind says what a slot holds. A slot is the tree's dense number for a span, which keeps its
// start key for as long as it keeps its slot.
type Kind uint8

// The kinds of slot.
const (
	Unused Kind = iota
	Gap
	Region
	// UnmeasuredRegion is a Region whose size is from before its last split or merge. Only a Place tells the two apart.
	UnmeasuredRegion
	// UnconfirmedRegion is a Region that only a backup tells of. Its keys count as a gap, and its size as unmeasured.
	UnconfirmedRegion
)

// Weight returns what a span of this kind and size adds to the map's sums.
func (k Kind) Weight(bytes, keys uint64) keytree.Weight {
	switch k {
	case Region:
		return keytree.Weight{Bytes: bytes, Keys: keys, Regions: 1}
	case UnmeasuredRegion:
		return keytree.Weight{Bytes: bytes, Keys: keys, Regions: 1, Gaps: keytree.OneUnmeasured}
	case UnconfirmedRegion:
		return keytree.Weight{Bytes: bytes, Keys: keys, Regions: 1, Gaps: keytree.OneUnmeasured + 1}
	case Gap:
		return keytree.Weight{Gaps: 1}
	default:
		return keytree.Weight{}
	}
}

// record is one span, in 80 bytes. Its start key is in the order, and it ends where the next one
// starts. A gap has only a version, its floor; a cycle; and in place of a counter, the number of the store that holds it.
type record struct {
	id, version, confVer, term, counter uint64
	load
	// peers has the stores' numbers.
	peers slab.List
	leaf  keytree.Leaf
	// keyBytes is the length of the start key.
	keyBytes uint16
	heard    heard
	// leader is the leader's place among the peers, and the bit withRoles.
	leader uint8
}

func (r *record) kind() Kind {
	switch {
	case r.id != 0:
		return Region
	case r.leaf != 0:
		return Gap
	default:
		return Unused
	}
}

func (r *record) weight() keytree.Weight { return r.kind().Weight(r.bytes, r.keys) }

// addTo adds a span that is in use to a sum.
func (r *record) addTo(sum *keytree.Weight) {
	sum.Bytes += r.bytes
	sum.Keys += r.keys
	sum.Regions += bit(r.id != 0)
	sum.Gaps += bit(r.id == 0)
}

// heard is when a span's keys were last reported: the Unix milliseconds, in 45 bits, and the
// parity of the cycle (see tombstones). Its top bit marks keys that were reset lately (see Reset), and
// the next a region whose size has not been measured at its version.
type heard [3]uint16

const (
	resetBit, unmeasuredBit = 1 << 15, 1 << 14
	markBits                = resetBit | unmeasuredBit
)

func heardAt(millis int64, cycle bool) heard {
	packed := uint64(millis)<<1 | bit(cycle)
	return heard{uint16(packed), uint16(packed >> 16), uint16(packed>>32) &^ markBits}
}

func (h *heard) millis() int64 {
	return (int64(h[0]) | int64(h[1])<<16 | int64(h[2]&^markBits)<<32) >> 1
}

func (h *heard) cycle() bool { return h[0]&1 != 0 }

func (h *heard) wasReset() bool { return h[2]&resetBit != 0 }

func (h *heard) markReset(reset bool) { h[2] |= uint16(bit(reset)) * resetBit }

func (h *heard) unmeasured() bool { return h[2]&unmeasuredBit != 0 }

func (h *heard) markUnmeasured(unmeasured bool) { h[2] |= uint16(bit(unmeasured)) * unmeasuredBit }

// forGap returns h without its time.
func (h *heard) forGap() heard { return heard{h[0] & 1, 0, h[2] & resetBit} }

func bit(b bool) uint64 {
	if b {
		return 1
	}
	return 0
}

// records tells the order about the spans. They are only counted there: sums of sizes would cost every
// heartbeat a climb to the root, and are the size index's job.
type records struct {
	slab.Versioned[record]
}

func (r *records) Place(slot uint32, leaf keytree.Leaf) { r.Edit(slot).leaf = leaf }

func (r *records) Summary(slot uint32) keytree.Summary { return r.At(slot).summary() }

func (r *record) summary() keytree.Summary {
	regions := uint32(bit(r.id != 0))
	return keytree.Summary{Count: keytree.Count{Regions: regions, Gaps: 1 - regions}, Highest: r.version}
}

// How the order's count changes when a span changes its kind.
var (
	gapToRegion = keytree.Count{Regions: 1}.Minus(keytree.Count{Gaps: 1})
	regionToGap = keytree.Count{}.Minus(gapToRegion)
)
