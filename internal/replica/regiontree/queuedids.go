package regiontree

import (
	"slices"

	"quarry.example/quarry/server/internal/replica/slab"
)

// queuedIDs is a map from IDs. Unlike Go's own, it gives its memory back as it empties, and can be fetched ahead, without which
// it takes half of an eviction's time. It has parts, so that resizing one is quick. The nil value is empty, and can only be read.
type queuedIDs struct {
	hasher
	parts [1 << partBits]idPart
}

// A hash's first partBits choose the part, and the rest the cell. No part is resized to fewer than leastCells.
const partBits, leastCells = 10, 8

// idPart is between an eighth and three quarters full. An ID lies in its home cell, or after full ones that follow that.
type idPart struct {
	cells []queuedCell
	count int
}

// queuedCell is empty while its count is 0, so that is one too high.
type queuedCell struct {
	id uint64
	queued
}

func newQueuedIDs() *queuedIDs { return &queuedIDs{hasher: newHasher()} }

func (p *idPart) home(hash uint32) int {
	return int(uint64(hash<<partBits) * uint64(len(p.cells)) >> 32)
}

func (p *idPart) isFilled(at int) bool { return p.count > 0 && p.cells[at].count != 0 }

func (p *idPart) following(at int) int {
	if at++; at == len(p.cells) {
		return 0
	}
	return at
}

// locate returns an ID's part, and there its cell or else an empty one, unless the part has no cells.
func (q *queuedIDs) locate(id uint64) (p *idPart, at int) {
	hash := q.hash(id)
	p = &q.parts[hash>>(32-partBits)]
	for at = p.home(hash); p.isFilled(at) && p.cells[at].id != id; {
		at = p.following(at)
	}
	return p, at
}

func (q *queuedIDs) find(id uint64) (known queued, found bool) {
	if q == nil {
		return known, false
	}
	if p, at := q.locate(id); p.isFilled(at) {
		known, found = p.cells[at].queued, true
		known.count--
	}
	return known, found
}

// get returns zero for an ID that it lacks.
func (q *queuedIDs) get(id uint64) queued {
	known, _ := q.find(id)
	return known
}

// warm fetches the cells of a few IDs together.
func (q *queuedIDs) warm(ids []uint64) {
	if q == nil {
		return
	}
	for group := range slices.Chunk(ids, idGroup) {
		homes := make([]*[2]queuedCell, 0, idGroup)
		for _, id := range group {
			hash := q.hash(id)
			if p := &q.parts[hash>>(32-partBits)]; p.count > 0 {
				homes = append(homes, (*[2]queuedCell)(p.cells[min(p.home(hash), len(p.cells)-2):]))
			}
		}
		slab.PrefetchAll(homes)
	}
}

func (q *queuedIDs) set(id uint64, known queued) {
	p, at := q.locate(id)
	if p.count >= len(p.cells)/4*3 {
		q.resize(p)
		p, at = q.locate(id)
	}
	p.count += int(bit(p.cells[at].count == 0))
	known.count++
	p.cells[at] = queuedCell{id, known}
}

// remove closes the hole that it leaves.
func (q *queuedIDs) remove(id uint64) {
	p, hole := q.locate(id)
	if !p.isFilled(hole) {
		return
	}
	size := len(p.cells)
	for at := p.following(hole); p.cells[at].count != 0; at = p.following(at) {
		if home := p.home(q.hash(p.cells[at].id)); (at-home+size)%size >= (at-hole+size)%size {
			p.cells[hole], hole = p.cells[at], at
		}
	}
	p.cells[hole] = queuedCell{}
	if p.count--; p.count < size/8 && size > leastCells {
		q.resize(p)
	}
}

// resize leaves a part three eighths full.
func (q *queuedIDs) resize(p *idPart) {
	old := p.cells
	p.cells = make([]queuedCell, max(p.count*8/3, leastCells))
	for _, c := range old {
		if c.count == 0 {
			continue
		}
		at := p.home(q.hash(c.id))
		for p.cells[at].count != 0 {
			at = p.following(at)
		}
		p.cells[at] = c
	}
}

func (q *queuedIDs) ids(yield func(uint64) bool) {
	for i := 0; q != nil && i < len(q.parts); i++ {
		for _, c := range q.parts[i].cells {
			if c.count != 0 && !yield(c.id) {
				return
			}
		}
	}
}
