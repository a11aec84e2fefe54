package regionmap

import (
	"bytes"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/regiontree"
)

// Reader reads the map in one state: at Position, perhaps with the next entry's first reports. The slices in its spans are only lent: they are valid until
// it reads another span, or the hold ends.
type Reader struct {
	m    *Map
	view regiontree.View
	span region.Span
}

// Read calls read during one hold of the tree's read lock. Reports wait meanwhile, so a long job
// must be divided into holds of a few hundred spans. A reader that waits keeps its core busy, so only a
// few goroutines may call it at once.
func (m *Map) Read(read func(*Reader)) {
	r := m.readers.Get().(*Reader)
	defer m.readers.Put(r)
	m.reads.RLock()
	defer m.reads.RUnlock()
	r.view.Of(m.tree)
	read(r)
	r.view.Release()
}

// spansPerHold is how many spans Walk visits before it lets reports in.
const spansPerHold = 1024

// Walk is Scan over any number of spans, in short holds. The map can change between those.
func (m *Map) Walk(keys region.Range, visit func(*region.Span) bool) {
	for more := true; more; {
		m.Read(func(r *Reader) {
			seen := 0
			more = false
			r.Scan(keys, func(span *region.Span) bool {
				if !visit(span) {
					return false
				}
				if seen++; seen == spansPerHold && len(span.Range.End) > 0 && keys.EndsAfter(span.Range.End) {
					keys.Start, more = bytes.Clone(span.Range.End), true
				}
				return !more
			})
		})
	}
}

// Position returns the last position applied. It can rise during a hold, by entries that change nothing.
func (r *Reader) Position() uint64 { return r.m.position.Load() }

// Lookup calls visit with the answer to each query in order, or with nil where there is none. It
// is faster than asking one by one. visit must not look up other spans.
func (r *Reader) Lookup(queries []region.Query, visit func(*region.Span)) {
	r.view.Lookup(queries, &r.span, visit)
}

// ByID finds a region by its ID, if the map holds it.
func (r *Reader) ByID(id uint64, span *region.Span) bool { return r.view.ByID(id, span) }

// Scan calls visit with each region and gap that touches keys, whole and in key order, until it
// returns false. visit must not look up other spans, and keys must not be borrowed from the Reader.
func (r *Reader) Scan(keys region.Range, visit func(*region.Span) bool) {
	r.view.Scan(keys, &r.span, visit)
}

// HighestID returns at least every ID that is in the map or has left it.
func (r *Reader) HighestID() uint64 { return r.m.tree.HighestID() }

// DepartedAbove returns, in order, the IDs above floor that have left the map and are remembered
// one by one. It takes long, and is meant for an upgrade.
func (r *Reader) DepartedAbove(floor uint64) []uint64 { return r.m.tree.DepartedAbove(floor) }
