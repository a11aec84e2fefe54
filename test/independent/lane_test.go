package independent

import (
	"math/rand/v2"
	"slices"
	"sync"
)

// The keyspace is cut into lanes that no region crosses, so that each has a history of its own.
// Regions start and end at the cells of their lane.
const (
	lanes = 12
	cells = 8
	// Lanes from firstSolo on have one writer, so the order of their reports is known.
	firstSolo = 6
	stores    = 5
)

func cellKey(lane, cell int) []byte { return []byte{'m', byte(lane*cells + cell)} }

// piece is a region's report. As part of a map it is a region or, with no ID, a gap and its floor.
type piece struct {
	id                              uint64
	from, to                        int
	version, confVer, term, counter uint64
	leader, bytes, keys             uint64
	unmeasured                      bool
}

// peers follow from conf_ver, and always include the two stores that lead.
func (p piece) peers() []uint64 { return []uint64{1, 2, 3 + p.confVer%(stores-2)} }

// lane plays the stores of one lane. They are honest, but their reports get lost, late and repeated.
type lane struct {
	mu      sync.Mutex
	rng     *rand.Rand
	regions []piece
	lastID  uint64
	recent  [][]piece
}

func newLane(index int) *lane {
	id := uint64(index+1) << 32
	return &lane{rng: random(100 + index), lastID: id, regions: []piece{{id: id, to: cells, version: 1, term: 1, leader: 1}}}
}

// next returns the next report to reach the service.
func (l *lane) next() []piece {
	const remembered = 16
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.recent) > 0 && l.rng.IntN(4) == 0 {
		return oneOf(l.rng, l.recent)
	}
	for {
		report := l.change()
		l.recent = append(l.recent[max(0, len(l.recent)-remembered):], report)
		if l.rng.IntN(4) != 0 {
			return report
		}
	}
}

func (l *lane) change() []piece {
	i, count := l.rng.IntN(len(l.regions)), 1
	r := &l.regions[i]
	switch choice := l.rng.IntN(8); {
	case choice < 2 && r.to-r.from > 1:
		r.version++
		left, right := *r, *r
		left.to = r.from + 1 + l.rng.IntN(r.to-r.from-1)
		right.from = left.to
		l.lastID++
		oneOf(l.rng, []*piece{&left, &right}).id = l.lastID
		l.regions, count = slices.Replace(l.regions, i, i+1, left, right), 2
	case choice < 4 && i+1 < len(l.regions):
		next := l.regions[i+1]
		r.id, r.to, r.version = oneOf(l.rng, []uint64{r.id, next.id}), next.to, max(r.version, next.version)+1
		l.regions = slices.Delete(l.regions, i+1, i+2)
	case choice == 4:
		r.confVer++
	case choice == 5:
		r.term, r.leader, r.counter = r.term+1, 3-r.leader, 0
	}
	for j := i; j < i+count; j++ {
		r := &l.regions[j]
		r.counter, r.bytes, r.keys, r.unmeasured = r.counter+1, l.rng.Uint64N(1<<40), l.rng.Uint64N(1<<20), l.rng.IntN(10) == 0
	}
	return slices.Clone(l.regions[i : i+count])
}
