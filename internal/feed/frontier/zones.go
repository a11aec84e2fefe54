package frontier

import (
	"bytes"
	"slices"
	"sort"

	"quarry.example/quarry/region"
)

// zoning cuts the keyspace at both ends of every watch, and counts each source's pieces between
// two cuts. A watch's timestamp then follows from the sources' ticks without a look at any piece.
type zoning struct {
	zones slots[zone]
	// cuts are in key order. The first is at the start of the keyspace.
	cuts    []*cut
	watches []*Watch
	whole   *Watch

	// Working space for Advance.
	byTick []sourceTick
	minima []region.Timestamp
}

// zone is the census of the pieces between one cut and the next.
type zone struct {
	slot     uint32
	pieces   int
	bySource []int32
}

type cut struct {
	key     []byte
	zone    *zone
	watches int
	// index is the cut's place in zoning.cuts.
	index int
}

func (z *zone) has(source uint32) bool {
	return int(source) < len(z.bySource) && z.bySource[source] > 0
}

func (z *zoning) newZone() *zone {
	made := new(zone)
	made.slot = z.zones.add(made)
	return made
}

func (z *zoning) firstZone() uint32 {
	z.cuts = []*cut{{zone: z.newZone()}}
	return z.cuts[0].zone.slot
}

// count keeps the censuses current as pieces come and go.
func (f *Frontier) count(p piece, delta int) {
	z := f.zones.at(p.zone)
	if int(p.source) >= len(z.bySource) {
		z.bySource = append(z.bySource, make([]int32, len(f.sources.all)-len(z.bySource))...)
	}
	z.bySource[p.source] += int32(delta)
	z.pieces += delta
	f.sources.at(p.source).pieces += delta
}

// cutBefore returns the index of the last cut at or before key.
func (z *zoning) cutBefore(key []byte) int {
	return sort.Search(len(z.cuts), func(i int) bool { return bytes.Compare(z.cuts[i].key, key) > 0 }) - 1
}

// addCut returns the cut at key, which it makes if there is none.
func (f *Frontier) addCut(key []byte) *cut {
	left := f.cutBefore(key)
	if bytes.Equal(f.cuts[left].key, key) {
		f.cuts[left].watches++
		return f.cuts[left]
	}
	made := &cut{key: bytes.Clone(key), zone: f.cuts[left].zone, watches: 1}
	f.cuts = slices.Insert(f.cuts, left+1, made)
	f.renumber(left + 1)
	smaller := left
	if 2*f.pieces.Count(f.between(left)) > made.zone.pieces {
		smaller++
	}
	f.rezone(smaller, f.newZone())
	return made
}

// dropCut removes a cut once no watch ends at it. The whole-keyspace watch keeps the first.
func (f *Frontier) dropCut(c *cut) {
	if c.watches--; c.watches > 0 {
		return
	}
	smaller, larger := f.cuts[c.index-1], c
	if smaller.zone.pieces > larger.zone.pieces {
		smaller, larger = larger, smaller
	}
	emptied := smaller.zone
	f.rezone(smaller.index, larger.zone)
	f.zones.remove(emptied.slot)
	f.cuts = slices.Delete(f.cuts, c.index, c.index+1)
	f.renumber(c.index)
}

func (z *zoning) renumber(from int) {
	for i := from; i < len(z.cuts); i++ {
		z.cuts[i].index = i
	}
}

// between returns the keys from cut i to the next.
func (z *zoning) between(i int) region.Range {
	if i+1 == len(z.cuts) {
		return region.Range{Start: z.cuts[i].key}
	}
	return region.Range{Start: z.cuts[i].key, End: z.cuts[i+1].key}
}

// rezone moves the pieces from cut i to the next into a zone.
func (f *Frontier) rezone(i int, into *zone) {
	f.cuts[i].zone = into
	f.pieces.Update(f.between(i), func(p piece) piece {
		p.zone = into.slot
		return p
	})
}
