package regiontree

import (
	"quarry.example/quarry/internal/spoil"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/keytree"
	"quarry.example/quarry/server/internal/replica/slab"
)

// View reads spans out of a tree. It serves one goroutine, and allocates nothing once it is warm.
// A span's slices belong to the View, and are valid until its next call.
type View struct {
	tree    *Tree
	cursor  keytree.Cursor
	start   []byte
	members members
}

// Of points the view at t.
func (v *View) Of(t *Tree) { v.tree = t }

// Release takes back the slices that the view has lent in spans.
func (v *View) Release() {
	v.start, v.cursor.Key = spoil.Slice(v.start), spoil.Slice(v.cursor.Key)
	spoil.Slice(v.members.list[:])
}

// Lookup calls visit with the answer to each query in order, or with nil where there is none.
// visit must not use the View.
func (v *View) Lookup(queries []region.Query, span *region.Span, visit func(*region.Span)) {
	for len(queries) > 0 {
		var found bool
		switch q := queries[0]; q.By {
		case region.ByID:
			found = v.ByID(q.ID, span)
		case region.BeforeKey:
			found = v.previous(q.Key, span)
		default:
			queries = queries[v.locateRun(queries, span, visit):]
			continue
		}
		queries = queries[1:]
		if found {
			visit(span)
		} else {
			visit(nil)
		}
	}
}

// locateRun answers the leading queries by key together, and returns how many those were.
func (v *View) locateRun(queries []region.Query, span *region.Span, visit func(*region.Span)) (count int) {
	var keys [keytree.MaxSeeks][]byte
	var spots [keytree.MaxSeeks]keytree.Spot
	for ; count < min(len(queries), len(keys)) && queries[count].By == region.ByKey; count++ {
		keys[count] = queries[count].Key
	}
	v.tree.order.SeekMany(keys[:count], spots[:count])
	for _, spot := range spots[:count] {
		slab.Prefetch(v.tree.records.At(spot.Slot))
	}
	for _, spot := range spots[:count] {
		v.cursor.Go(v.tree.order, spot)
		v.read(span)
		visit(span)
	}
	return count
}

// previous finds the span before the one that holds key, if there is one.
func (v *View) previous(key []byte, span *region.Span) bool {
	v.cursor.SeekLE(v.tree.order, key)
	v.start = append(v.start[:0], v.cursor.Key...)
	if !v.cursor.Below(v.tree.order, v.start) {
		return false
	}
	v.read(span)
	return true
}

// ByID finds a region by its ID, if the map holds it.
func (v *View) ByID(id uint64, span *region.Span) bool {
	slot := v.tree.ids.find(id)
	if slot == 0 || v.tree.listOf(slot) != nil {
		return false
	}
	v.bySlot(slot, span)
	return true
}

// Scan calls visit with each region and gap that touches r, whole and in key order, until it
// returns false. visit must not use the View.
func (v *View) Scan(r region.Range, span *region.Span, visit func(*region.Span) bool) {
	c := &v.cursor
	c.SeekLE(v.tree.order, r.Start)
	for warmed := keytree.Leaf(0); ; {
		v.tree.warm(&warmed, c.Leaf)
		if more := v.read(span); !visit(span) || !more || !r.EndsAfter(c.Key) {
			return
		}
	}
}

func (v *View) bySlot(slot uint32, span *region.Span) {
	v.cursor.Find(v.tree.order, v.tree.records.At(slot).leaf, slot)
	v.read(span)
}

// read describes the span at the cursor, and moves to the next one if there is one.
func (v *View) read(span *region.Span) (more bool) {
	c := &v.cursor
	r := v.tree.records.At(c.Slot)
	span.ID, span.Epoch, span.Term = r.id, region.Epoch{Version: r.version, ConfVer: r.confVer}, r.term
	span.Bytes, span.Keys, span.HeardMillis, span.Unmeasured = r.bytes, r.keys, r.heard.millis(), r.heard.unmeasured()
	span.Range, span.Peers, span.Roles, span.Leader = region.Range{}, nil, nil, 0
	if r.kind() == Region {
		span.Peers, span.Roles = v.members.of(r, v.tree.peers)
		span.Leader = span.Peers[r.leaderPlace()]
	}
	if len(c.Key) > 0 {
		v.start = append(v.start[:0], c.Key...)
		span.Range.Start = v.start
	}
	more = c.Next()
	if more {
		span.Range.End = c.Key
	}
	return more
}
