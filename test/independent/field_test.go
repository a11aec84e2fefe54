package independent

import (
	"encoding/binary"
	"slices"
	"sort"
	"time"

	"quarry.example/quarry/region"
)

// The field is a range of many cells with one writer, whose steps split, evict and reset thousands
// of regions at once. That is too wide for Porcupine, but one writer's order is known.
const (
	fieldCells   = 4096
	firstFieldID = 1 << 48
)

func fieldKey(cell int) []byte { return binary.BigEndian.AppendUint16([]byte{'a'}, uint16(cell)) }

func fieldRange(from, to int) region.Range {
	return region.Range{Start: fieldKey(from), End: fieldKey(to)}
}

// tile is a region of the field or, with no ID, a gap's floor. Its size in bytes is its version.
type tile struct {
	id, version uint32
	from, to    uint16
}

func inField(r *region.Region) bool { return r.ID > firstFieldID }

// tileOf gives no cells to a region whose keys are not the field's.
func tileOf(r *region.Region) tile {
	t := tile{version: uint32(r.Epoch.Version)}
	if inField(r) {
		t.id = uint32(r.ID - firstFieldID)
	}
	if t.id != 0 && len(r.Range.Start) == 3 && len(r.Range.End) == 3 {
		t.from, t.to = binary.BigEndian.Uint16(r.Range.Start[1:]), binary.BigEndian.Uint16(r.Range.End[1:])
	}
	return t
}

// route is what a watch or a route cache knows of a tile: nothing, if it is a gap.
func (t tile) route() tile {
	if t.id == 0 {
		return tile{}
	}
	return t
}

// field is the model: each cell's tile, and the regions by ID.
type field struct {
	cells [fieldCells]tile
	byID  map[uint32]tile
}

func newField() *field { return &field{byID: map[uint32]tile{}} }

// put replaces the region with t's ID and those that it overlaps.
func (f *field) put(t tile) {
	f.remove(t.id)
	for cell := t.from; cell < t.to; cell++ {
		f.remove(f.cells[cell].id)
		f.cells[cell] = t
	}
	f.byID[t.id] = t
}

func (f *field) remove(id uint32) {
	t := f.byID[id]
	delete(f.byID, id)
	for cell := t.from; cell < t.to; cell++ {
		f.cells[cell] = tile{version: t.version}
	}
}

// idsUnder samples the regions that tiles cover.
func (f *field) idsUnder(tiles []tile) (ids []uint32) {
	const samples = 16
	from, to := int(tiles[0].from), int(tiles[len(tiles)-1].to)
	for i := range samples {
		if id := f.cells[from+(to-from)*i/samples].id; id != 0 {
			ids = append(ids, id)
		}
	}
	return ids
}

func (f *field) size() total {
	size := total{regions: uint64(len(f.byID)), gaps: slices.ContainsFunc(f.cells[:], func(t tile) bool { return t.id == 0 })}
	for _, t := range f.byID {
		size.bytes += uint64(t.version)
	}
	size.inside = size.bytes
	return size
}

// step is one write to the field, from its first try to its answer.
type step struct {
	sent, back time.Duration
	tiles      []tile
	saved      []bool
	// late repeats an earlier step. Any other has a higher version than all before it.
	late bool
	// separate sends the tiles as a long message of separate reports, which may be applied in slices.
	separate bool
	// reset is a reset of the whole field, which takes about a thousand regions at a time.
	reset bool
}

// apply returns which tiles must be saved.
func (f *field) apply(s step) (saved []bool) {
	if s.reset {
		*f = *newField()
	}
	for _, t := range s.tiles {
		if !s.late {
			f.put(t)
		}
		saved = append(saved, f.byID[t.id] == t)
	}
	return saved
}

// These are the kinds of sighting, and the names of their checks.
const (
	fieldByKey  = "field lookup"
	fieldByID   = "field ID"
	fieldSize   = "field size"
	fieldWatch  = "stale watch"
	fieldRoutes = "stale route"
)

// sighting is one read of the field. Each of its tiles must be as it was at some moment of the read.
type sighting struct {
	kind, who  string
	sent, back time.Duration
	// asked has the cell or the ID of each tile.
	asked []uint32
	tiles []tile
	size  total
}

// strike drops the tiles that f explains, and reports whether nothing is left to explain.
func (s *sighting) strike(f *field, size total, next step, slicing bool) bool {
	if s.kind == fieldSize {
		return s.size == size || slicing || next.reset && next.sent < s.back
	}
	var asked []uint32
	var tiles []tile
	for i, got := range s.tiles {
		var explained bool
		switch at := s.asked[i]; s.kind {
		case fieldByID:
			explained = got == f.byID[at]
		case fieldByKey:
			held := f.cells[at]
			// An earlier slice may have evicted a region whose other cells a later one fills.
			evicted := slicing && held.from < next.tiles[len(next.tiles)-1].to && next.tiles[0].from < held.to
			explained = got == held || evicted && got == tile{version: held.version}
		default:
			explained = got == f.cells[at].route()
		}
		if !explained {
			asked, tiles = append(asked, s.asked[i]), append(tiles, got)
		}
	}
	s.asked, s.tiles = asked, tiles
	return len(tiles) == 0
}

// fieldRecord is all that the field's writer and readers saw.
type fieldRecord struct {
	steps     []step
	sightings []sighting
}

func (r fieldRecord) check() findings {
	found, f, open := findings{}, newField(), slices.Clone(r.sightings)
	// The state before a step can be seen from when the last was sent until this one is answered.
	var since time.Duration
	for i, next := range append(slices.Clone(r.steps), step{back: 1<<63 - 1}) {
		size, left := f.size(), open[:0]
		for _, s := range open {
			slicing := next.separate && !next.late && next.sent < s.back
			if s.back < since || s.sent > next.back || !s.strike(f, size, next, slicing) {
				left = append(left, s)
			}
		}
		open, since = left, next.sent
		if !slices.Equal(f.apply(next), next.saved) {
			found.add("field verdict", "step %d, of %d tiles from %+v, late: %v", i, len(next.tiles), next.tiles[0], next.late)
		}
	}
	for _, s := range open {
		n := min(len(s.tiles), 3)
		answered := sort.Search(len(r.steps), func(i int) bool { return r.steps[i].back > s.sent })
		found.add(s.kind, "%s, at %v, after step %d of %d: size %+v; %d wrong tiles, among them %+v for %v",
			s.who, s.sent, answered, len(r.steps), s.size, len(s.tiles), s.tiles[:n], s.asked[:n])
	}
	return found
}
