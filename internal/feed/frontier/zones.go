package frontier

import (
	"bytes"
	"slices"

	"quarry.example/quarry/internal/feed/keymap"
	"quarry.example/quarry/region"
)

// zonePieces is the size past which a zone is split, which bounds the cost of a new watch.
const zonePieces = 4096

// zoning cuts the keyspace at both ends of every watch, and counts each source's pieces between
// two cuts. A watch's timestamp then follows from the sources' ticks without a look at any piece.
type zoning struct {
	zones     slots[zone]
	firstZone *zone
	// zoneSlots says what the pieces do, in a map small enough to stay in the processor's cache.
	zoneSlots *keymap.Map[uint32]
	// touched are the zones whose view is out of date, or that are too large.
	touched []*zone
	// changed says that there has been a tick or a new view since the last Advance.
	changed bool
	watches []*Watch
	snapshot
}

// zone is the keys from one cut to the next.
type zone struct {
	slot           uint32
	key            []byte
	previous, next *zone
	// watches is how many begin or end at key.
	watches int
	// sources lists in order those that have pieces here, and counts says how many each has.
	sources []uint32
	counts  []int32
	pieces  int
	touched bool
	// index is the zone's place in key order.
	index int
}

// view is what a zone's timestamp follows from. Most zones of narrow watches have few sources, which
// then lie in the view itself.
type view struct {
	held  region.Timestamp
	count uint32
	few   [7]uint32
	many  []uint32
}

func (v *view) set(sources []uint32, held region.Timestamp) {
	if v.held, v.count = held, uint32(len(sources)); copy(v.few[:], sources) < len(sources) {
		v.many = append(v.many[:0], sources...)
	}
}

func (v *view) sources() []uint32 {
	if int(v.count) > len(v.few) {
		return v.many
	}
	return v.few[:v.count]
}

func (z *zone) keys() region.Range {
	if z.next == nil {
		return region.Range{Start: z.key}
	}
	return region.Range{Start: z.key, End: z.next.key}
}

func (z *zoning) newZone(key []byte) *zone {
	made := &zone{key: bytes.Clone(key)}
	made.slot, z.reordered = z.zones.add(made), true
	if int(made.slot) == len(z.views) {
		z.views = append(z.views, view{})
	}
	return made
}

func (z *zoning) touch(changed *zone) {
	if !changed.touched {
		changed.touched, z.touched = true, append(z.touched, changed)
	}
}

func (f *Frontier) zoneAt(key []byte) *zone { return f.zones.at(f.zoneSlots.At(key)) }

// count keeps the zones' counts current as pieces come and go.
func (f *Frontier) count(p piece, delta int) {
	z := f.zones.at(p.zone)
	f.sources.at(p.source).pieces += delta
	if z.pieces += delta; z.pieces > zonePieces {
		f.touch(z)
	}
	// Most counting is of the unclaimed source, which sorts first.
	i, found := 0, len(z.sources) > 0 && z.sources[0] == p.source
	if !found {
		i, found = slices.BinarySearch(z.sources, p.source)
	}
	if !found {
		z.sources, z.counts = slices.Insert(z.sources, i, p.source), slices.Insert(z.counts, i, 0)
		f.touch(z)
	}
	if z.counts[i] += int32(delta); z.counts[i] == 0 {
		z.sources, z.counts = slices.Delete(z.sources, i, i+1), slices.Delete(z.counts, i, i+1)
		f.touch(z)
	}
}

// cut returns the zone that begins at key, which it makes if there is none.
func (f *Frontier) cut(key []byte) *zone {
	left := f.zoneAt(key)
	if bytes.Equal(left.key, key) {
		return left
	}
	right := f.newZone(key)
	if right.previous, right.next, left.next = left, left.next, right; right.next != nil {
		right.next.previous = right
	}
	f.rezone(right.keys(), right)
	f.touch(left)
	return right
}

// mergeIfSmall makes a zone part of the one before it, unless a watch ends between them or they
// have more than limit pieces.
func (f *Frontier) mergeIfSmall(right *zone, limit int) {
	left := right.previous
	if left == nil || right.watches > 0 || left.pieces+right.pieces > limit {
		return
	}
	f.rezone(right.keys(), left)
	if left.next = right.next; left.next != nil {
		left.next.previous = left
	}
	f.touch(left)
	f.zones.remove(right.slot)
	f.reordered = true
}

func (f *Frontier) rezone(keys region.Range, into *zone) {
	f.zoneSlots.Set(keys, into.slot)
	f.pieces.Update(keys, func(p piece) piece {
		p.zone = into.slot
		return p
	})
}

// refreshZones splits the zones that have grown too large, and brings every view up to date.
func (f *Frontier) refreshZones() {
	for len(f.touched) > 0 {
		z := f.touched[len(f.touched)-1]
		f.touched = slices.Delete(f.touched, len(f.touched)-1, len(f.touched))
		switch z.touched = false; {
		case f.zones.at(z.slot) != z:
		case z.pieces > zonePieces:
			f.cut(f.window(z.keys(), z.pieces/2).End)
		default:
			f.views[z.slot].set(z.sources, f.holds.Lowest(z.keys()))
			f.changed = true
		}
	}
}
