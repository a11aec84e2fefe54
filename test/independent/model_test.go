package independent

import (
	"cmp"
	"maps"
	"slices"
)

// laneMap is the map of one lane, written from "Reporting regions" in docs/store-rules.md.
type laneMap struct {
	cells [cells]piece
	// departed is the version at which each ID left. It is never changed in place.
	departed map[uint64]uint64
}

func (m laneMap) equal(other laneMap) bool {
	return m.cells == other.cells && maps.Equal(m.departed, other.departed)
}

// byID returns the zero piece for an ID that is not in the map.
func (m laneMap) byID(id uint64) piece {
	for _, p := range m.cells {
		if p.id == id {
			return p
		}
	}
	return piece{}
}

// apply returns the map after a report, and which pieces are saved.
func (m laneMap) apply(report []piece) (laneMap, []bool) {
	before, saved := m, make([]bool, len(report))
	for i, p := range report {
		if p.unmeasured {
			held := before.byID(p.id)
			p.bytes, p.keys, p.unmeasured = held.bytes, held.keys, false
		}
		saved[i] = m.take(p)
	}
	return m, saved
}

func (m *laneMap) take(p piece) (saved bool) {
	if held := m.byID(p.id); held.id != 0 {
		order := cmp.Or(cmp.Compare(p.version, held.version), cmp.Compare(p.confVer, held.confVer),
			cmp.Compare(p.term, held.term), cmp.Compare(p.counter, held.counter))
		if order <= 0 {
			return order == 0
		}
		if p.version == held.version {
			m.fill(p, p)
			return true
		}
	}
	if p.version <= m.departed[p.id] || slices.ContainsFunc(m.cells[p.from:p.to], func(c piece) bool { return c.version >= p.version }) {
		return false
	}
	departed := map[uint64]uint64{}
	maps.Copy(departed, m.departed)
	for _, c := range m.cells {
		if c.id == p.id || c.id != 0 && c.from < p.to && p.from < c.to {
			m.fill(c, piece{version: c.version})
			departed[c.id] = c.version
		}
	}
	m.fill(p, p)
	// A version that every cell has reached is refused anyway.
	lowest := slices.MinFunc(m.cells[:], func(a, b piece) int { return cmp.Compare(a.version, b.version) }).version
	maps.DeleteFunc(departed, func(_, version uint64) bool { return version <= lowest })
	m.departed = departed
	return true
}

func (m *laneMap) fill(where, with piece) {
	for cell := where.from; cell < where.to; cell++ {
		m.cells[cell] = with
	}
}

// total is the answer to a size query.
type total struct {
	bytes, keys, regions, inside uint64
	gaps                         bool
}

func (m laneMap) size(from, to int) (t total) {
	for cell := from; cell < to; cell++ {
		switch p := m.cells[cell]; {
		case p.id == 0:
			t.gaps = true
		case cell == from || cell == p.from:
			t.bytes, t.keys, t.regions = t.bytes+p.bytes, t.keys+p.keys, t.regions+1
			if from <= p.from && p.to <= to {
				t.inside += p.bytes
			}
		}
	}
	return t
}

// shown is what a lookup can see of a piece.
func (p piece) shown() piece {
	p.counter = 0
	return p
}
