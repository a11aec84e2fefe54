package regiontree

import (
	"quarry.example/quarry/internal/spoil"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/keytree"
)

// View reads spans out of a State. It serves one goroutine, and allocates nothing once it is warm.
// A span's slices belong to the View, and are valid until its next call.
type View struct {
	state   *State
	cursor  keytree.Cursor
	record  record
	start   []byte
	slots   []uint32
	members members
}

// Of points the view at s.
func (v *View) Of(s *State) { v.state = s }

// Release takes back the slices that the view has lent in spans.
func (v *View) Release() {
	v.start, v.cursor.Key = spoil.Slice(v.start), spoil.Slice(v.cursor.Key)
	spoil.Slice(v.members.list[:])
}

// Lookup calls visit with the answer to each query in order, or with nil where there is none.
// visit must not use the View.
func (v *View) Lookup(queries []region.Query, span *region.Span, visit func(*region.Span)) {
	for len(queries) > 0 {
		count := 1
		for count < min(len(queries), keytree.MaxSeeks) && queries[count].By == queries[0].By {
			count++
		}
		switch run := queries[:count]; run[0].By {
		case region.ByID:
			v.warmIDs(run)
			for i := range run {
				visit(found(v.ByID(run[i].ID, span), span))
			}
		case region.BeforeKey:
			for i := range run {
				visit(found(v.previous(run[i].Key, span), span))
			}
		default:
			v.locate(run, span, visit)
		}
		queries = queries[count:]
	}
}

func found(ok bool, span *region.Span) *region.Span {
	if ok {
		return span
	}
	return nil
}

// locate answers queries by key together.
func (v *View) locate(queries []region.Query, span *region.Span, visit func(*region.Span)) {
	var keys [keytree.MaxSeeks][]byte
	var spots [keytree.MaxSeeks]keytree.Spot
	for i := range queries {
		keys[i] = queries[i].Key
	}
	v.state.Keys.SeekMany(keys[:len(queries)], spots[:])
	v.slots = v.slots[:0]
	for i := range queries {
		v.slots = append(v.slots, spots[i].Slot)
	}
	v.state.Warm(v.slots)
	for i := range queries {
		v.cursor.Go(&v.state.Keys, spots[i])
		v.read(span)
		visit(span)
	}
}

// warmIDs fetches what queries by ID need, a step at a time for them all.
func (v *View) warmIDs(queries []region.Query) {
	var all [keytree.MaxSeeks]uint32
	var b bucket
	s, numbers := v.state, all[:len(queries)]
	for i := range numbers {
		numbers[i] = s.layout.homeOf(queries[i].ID)
	}
	s.buckets.Warm(numbers)
	for i, home := range numbers {
		s.buckets.Get(home, &b)
		numbers[i] = b.guess(s.layout.hash(queries[i].ID))
	}
	s.Warm(numbers)
	for i, slot := range numbers {
		s.records.Get(slot, &v.record)
		numbers[i] = v.record.leaf
	}
	s.Keys.Warm(numbers)
}

// previous finds the span before the one that holds key, if there is one.
func (v *View) previous(key []byte, span *region.Span) bool {
	v.cursor.SeekLE(&v.state.Keys, key)
	v.start = append(v.start[:0], v.cursor.Key...)
	if !v.cursor.Below(&v.state.Keys, v.start) {
		return false
	}
	v.read(span)
	return true
}

// ByID finds a region by its ID, if the map holds it.
func (v *View) ByID(id uint64, span *region.Span) bool {
	slot := v.find(id)
	if slot != 0 {
		v.bySlot(slot, span)
	}
	return slot != 0
}

// KeylessByID is ByID without the range, and so takes no longer for long keys.
func (v *View) KeylessByID(id uint64, span *region.Span) bool {
	slot := v.find(id)
	if slot != 0 {
		v.describe(span)
	}
	return slot != 0
}

// find returns a region's slot, and leaves its record in v.record, or returns 0.
func (v *View) find(id uint64) uint32 {
	slot := v.state.find(id, &v.record)
	if slot == 0 || v.state.Sweeping && v.state.Keys.Tag(v.record.leaf) != 0 {
		return 0
	}
	return slot
}

// Scan calls visit with each region and gap that touches r, whole and in key order, until it
// returns false. visit must not use the View.
func (v *View) Scan(r region.Range, span *region.Span, visit func(*region.Span) bool) {
	c := &v.cursor
	c.SeekLE(&v.state.Keys, r.Start)
	for warmed := keytree.Leaf(0); ; {
		if c.Leaf != warmed {
			v.slots, warmed = c.AppendRest(v.slots[:0]), c.Leaf
			v.state.Warm(v.slots)
			c.WarmNext()
		}
		if more := v.read(span); !visit(span) || !more || !r.EndsAfter(c.Key) {
			return
		}
	}
}

// bySlot describes the span whose record is in v.record.
func (v *View) bySlot(slot uint32, span *region.Span) {
	v.cursor.Find(&v.state.Keys, v.record.leaf, slot)
	v.read(span)
}

// describe gives all of the span in v.record but its range.
func (v *View) describe(span *region.Span) {
	r := &v.record
	span.ID, span.Epoch, span.Term = r.id, region.Epoch{Version: r.version, ConfVer: r.confVer}, r.term
	span.Bytes, span.Keys, span.HeardMillis, span.Unmeasured = r.bytes, r.keys, r.heard.millis(), r.heard.unmeasured()
	span.Range, span.Peers, span.Roles, span.Leader = region.Range{}, nil, nil, 0
	if r.kind() == Region {
		span.Peers, span.Roles = v.members.of(r, &v.state.peers, v.state.stores)
		span.Leader = span.Peers[r.leaderPlace()]
	}
}

// read describes the span at the cursor, and moves to the next one if there is one.
func (v *View) read(span *region.Span) (more bool) {
	c := &v.cursor
	v.state.records.Get(c.Slot, &v.record)
	if v.describe(span); len(c.Key) > 0 {
		v.start = append(v.start[:0], c.Key...)
		span.Range.Start = v.start
	}
	more = c.Next()
	if more {
		span.Range.End = c.Key
	}
	return more
}
