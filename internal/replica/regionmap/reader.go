package regionmap

import (
	"bytes"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/regiontree"
	"quarry.example/quarry/server/internal/replica/slab"
)

// Reader reads the map as it was at Position. The slices in its spans are only lent: they are valid until
// it reads another span, or Read returns.
type Reader struct {
	state *state
	view  regiontree.View
	span  region.Span
}

// Read calls read with the map at the last position applied. It neither waits for applying nor delays it, but
// whatever changes meanwhile is kept twice, so a long job must be divided.
func (m *Map) Read(read func(*Reader)) { m.Hold().Read(read) }

// Held is the map at one position.
type Held struct {
	m     *Map
	epoch *slab.Epoch[state]
}

// Hold begins a Read that another goroutine may finish. That must be done soon, and once.
func (m *Map) Hold() Held { return Held{m, m.published.Pin()} }

// Read finishes it.
func (h Held) Read(read func(*Reader)) {
	r := h.m.readers.Get().(*Reader)
	defer h.m.readers.Put(r)
	defer h.epoch.Unpin()
	r.state = &h.epoch.State
	r.view.Of(&r.state.State)
	read(r)
	r.view.Release()
}

// spansPerRead is how many spans Walk visits at one position.
const spansPerRead = 1024

// Walk is Scan over any number of spans, in short Reads. The map can change between those.
func (m *Map) Walk(keys region.Range, visit func(*region.Span) bool) {
	for more := true; more; {
		m.Read(func(r *Reader) {
			seen := 0
			more = false
			r.Scan(keys, func(span *region.Span) bool {
				if !visit(span) {
					return false
				}
				if seen++; seen == spansPerRead && len(span.Range.End) > 0 && keys.EndsAfter(span.Range.End) {
					keys.Start, more = bytes.Clone(span.Range.End), true
				}
				return !more
			})
		})
	}
}

// Position returns the last position that had been applied when the Read began.
func (r *Reader) Position() uint64 { return r.state.position }

// Lookup calls visit with the answer to each query in order, or with nil where there is none. It
// is faster than asking one by one. visit must not look up other spans.
func (r *Reader) Lookup(queries []region.Query, visit func(*region.Span)) {
	r.view.Lookup(queries, &r.span, visit)
}

// ByID finds a region by its ID, if the map holds it.
func (r *Reader) ByID(id uint64, span *region.Span) bool { return r.view.ByID(id, span) }

// KeylessByID is ByID without the range.
func (r *Reader) KeylessByID(id uint64, span *region.Span) bool { return r.view.KeylessByID(id, span) }

// Scan calls visit with each region and gap that touches keys, whole and in key order, until it
// returns false. visit must not look up other spans, and keys must not be borrowed from the Reader.
func (r *Reader) Scan(keys region.Range, visit func(*region.Span) bool) {
	r.view.Scan(keys, &r.span, visit)
}

// HighestID returns at least every ID that is in the map or has left it.
func (r *Reader) HighestID() uint64 { return r.state.HighestID }

// TrustedVersion returns the highest version that the map's history accounts for.
func (r *Reader) TrustedVersion() uint64 { return r.state.TrustedVersion }
