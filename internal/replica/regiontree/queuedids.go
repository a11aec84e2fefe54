package regiontree

import (
	"hash/maphash"
	"maps"
)

// queuedIDs is a map from IDs that gives its memory back as it empties, which Go's own never does. It has
// parts, so that copying one into a smaller map is quick. The nil value is empty, and can only be read.
type queuedIDs struct {
	// scatter is random, so that no choice of IDs can crowd one part.
	scatter uint64
	parts   [1 << partBits]idPart
}

// A part is copied once it is down to a quarter of its peak, unless that was under leastPeak.
const partBits, leastPeak = 8, 1024

type idPart struct {
	byID map[uint64]queued
	peak int
}

func newQueuedIDs() *queuedIDs {
	return &queuedIDs{scatter: maphash.Comparable(maphash.MakeSeed(), 0) | 1}
}

func (q *queuedIDs) partOf(id uint64) *idPart { return &q.parts[id*q.scatter>>(64-partBits)] }

func (q *queuedIDs) find(id uint64) (known queued, found bool) {
	if q != nil {
		known, found = q.partOf(id).byID[id]
	}
	return known, found
}

// get returns zero for an ID that it lacks.
func (q *queuedIDs) get(id uint64) queued {
	known, _ := q.find(id)
	return known
}

func (q *queuedIDs) set(id uint64, known queued) {
	p := q.partOf(id)
	if p.byID == nil {
		p.byID = map[uint64]queued{}
	}
	p.byID[id] = known
	p.peak = max(p.peak, len(p.byID))
}

func (q *queuedIDs) remove(id uint64) {
	p := q.partOf(id)
	if delete(p.byID, id); p.peak >= leastPeak && len(p.byID) < p.peak/4 {
		smaller := make(map[uint64]queued, len(p.byID))
		maps.Copy(smaller, p.byID)
		*p = idPart{smaller, len(smaller)}
	}
}

func (q *queuedIDs) ids(yield func(uint64) bool) {
	for i := 0; q != nil && i < len(q.parts); i++ {
		for id := range q.parts[i].byID {
			if !yield(id) {
				return
			}
		}
	}
}
