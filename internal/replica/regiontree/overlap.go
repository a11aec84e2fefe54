package regiontree

import (
	"bytes"
	"cmp"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/keytree"
)

// overlap is the spans that a report's range touches, in key order.
type overlap struct {
	slots []uint32
	// wide says that slots has only the first and the last.
	wide bool
	// sameStart and sameEnd say that the range starts and ends where a span does.
	sameStart, sameEnd bool
	// end is where the last of them ends.
	end []byte
	// highest is the highest of their versions and floors.
	highest uint64
	// innerKeyBytes is the price of the start keys after the first, that are not left to the sweep.
	innerKeyBytes uint64
	// narrowPrice is that of the spans after the first, as far as a narrow report can reach.
	narrowPrice uint64
}

// survey returns the first span in a report's range that has its version or a higher one. If there is
// none it returns 0, and leaves the spans in t.overlap. It visits a few leaves, however wide the range.
func (t *Tree) survey(r *region.Report, own uint32) (obstacle uint32) {
	c, o := &t.cursor, &t.overlap
	if b := &t.barrier; b.writes == t.order.Writes() && b.keys.Contains(r.Range.Start) && t.records.At(b.slot).version >= r.Epoch.Version {
		t.visits++
		return b.slot
	}
	if t.listOf(t.near) != nil {
		t.near = 0
	}
	c.SeekLENear(&t.order.View, r.Range.Start, t.records.At(cmp.Or(own, t.near)).leaf)
	*o = overlap{slots: o.slots[:0], end: o.end[:0], sameStart: bytes.Equal(c.Key, r.Range.Start)}
	for {
		t.visits++
		version, leaf := t.records.At(c.Slot).version, c.Leaf
		if version >= r.Epoch.Version {
			return t.noteBarrier()
		}
		o.slots, o.highest = append(o.slots, c.Slot), max(o.highest, version)
		if more := c.Next(); !more || !r.Range.EndsAfter(c.Key) {
			if more {
				o.end = append(o.end, c.Key...)
			}
			o.sameEnd = bytes.Equal(o.end, r.Range.End)
			break
		}
		if len(o.slots) == broadSpans-1 || len(o.slots) >= broadSpans && c.Leaf != leaf {
			rest := c.AppendRest(make([]uint32, 0, keytree.Fanout))
			t.records.Warm(rest[:min(len(rest), t.limits.narrow)])
		}
		if len(o.slots) < t.limits.narrow {
			o.innerKeyBytes += t.keyPrice(c.Key)
			o.narrowPrice += priceOfSpan(len(c.Key))
		} else if c.Leaf != leaf {
			t.skip(r, leaf)
		}
	}
	o.wide = len(o.slots) > t.limits.narrow
	if o.wide {
		o.slots = append(o.slots[:1], o.slots[len(o.slots)-1])
	}
	if o.wide && t.rules >= Rules5 {
		t.last.Find(&t.order.View, t.records.At(o.slots[1]).leaf, o.slots[1])
		o.innerKeyBytes = t.keyPrice(t.last.Key)
	}
	return 0
}

// barrier is the span that last outdated a piece of a long split. It most likely outdates the next thousands too, each of
// which is judged three times. It holds until the order is next written.
type barrier struct {
	slot   uint32
	keys   region.Range
	writes uint64
}

// noteBarrier returns the slot at the cursor, which it may move.
func (t *Tree) noteBarrier() uint32 {
	c, b := &t.cursor, &t.barrier
	if !t.prepaid {
		return c.Slot
	}
	*b = barrier{c.Slot, region.Range{Start: append(b.keys.Start[:0], c.Key...), End: b.keys.End[:0]}, t.order.Writes()}
	if c.Next() {
		b.keys.End = append(b.keys.End, c.Key...)
	}
	return b.slot
}

// surveyInside stands in for survey, if it succeeds. It is for a report that starts in slot, whose span reaches as far as
// the last survey did. It takes only a new region that is newer than that span and ends inside it.
func (t *Tree) surveyInside(r *region.Report, slot uint32, sameStart bool) bool {
	o, version := &t.overlap, t.records.At(slot).version
	if r.Short || t.predatesReset(r, 0) || len(r.Range.End) == 0 || !(region.Range{End: o.end}).EndsAfter(r.Range.End) ||
		version >= r.Epoch.Version || t.slotOf(r.ID) != 0 || t.overflows(r, new(record), t.total.Bytes, t.total.Keys) {
		return false
	}
	*o = overlap{slots: append(o.slots[:0], slot), end: o.end, sameStart: sameStart, highest: version}
	return true
}

// skip moves a survey that has finished a leaf to the next one that holds an obstacle or the range's end.
func (t *Tree) skip(r *region.Report, finished keytree.Leaf) {
	if len(r.Range.End) == 0 {
		t.last.Last(&t.order.View)
	} else {
		t.last.Below(&t.order.View, r.Range.End)
	}
	stop, highest := t.order.Skip(finished, t.last.Leaf, r.Epoch.Version)
	t.overlap.highest = max(t.overlap.highest, highest)
	t.cursor.First(&t.order.View, stop)
	t.records.Warm(t.cursor.AppendRest(make([]uint32, 0, keytree.Fanout)))
}
