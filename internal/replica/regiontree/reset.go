package regiontree

import (
	"bytes"

	"quarry.example/quarry/region"
)

// resetSpans is the most spans that one Reset takes on either side of its range's start.
const resetSpans = 1024

// Reset is what one call of Tree.Reset did.
type Reset struct {
	// Range is the keys that became a gap, and Regions how many regions were there.
	Range   region.Range
	Regions uint64
	// More says that the keys from Range.End on have yet to be reset.
	More bool
}

// Reset makes the map forget what it knew of some keys, so that any report of them is saved. The
// spans that touch keys become one gap with floor 0, and so do the gaps beside them, which may be
// what is left of regions that a wrong report cut through.
//
// Tombstones do not say which keys they had. So the gap is marked, and no tombstone stands against
// a report of marked keys. The first to fill them may be a late one, so they keep the mark until a
// region is reported there a second time. After that, the reset's amnesty and revocations decide.
//
// From Rules7 on, a report that shows that it may have been sent before a reset of its keys is not judged, but asked for again.
// An owner sends it again, and a store that has been stopped cannot.
//
// A reset of every key drops the earlier tombstones, as any does under
// Rules2. Any reset empties the stores' accounts, since the owners must report their regions anew.
func (t *Tree) Reset(keys region.Range) (done Reset) {
	c := &t.cursor
	c.SeekLE(&t.order.View, keys.Start)
	start := bytes.Clone(c.Key)
	for n := 0; n < resetSpans && c.Below(&t.order.View, start) && t.records.At(c.Slot).kind() == Gap; n++ {
		start = append(start[:0], c.Key...)
	}
	done.Range.Start = start

	c.SeekLE(&t.order.View, start)
	slots := []uint32{c.Slot}
	for taken := 0; c.Next(); slots = append(slots, c.Slot) {
		if bytes.Compare(c.Key, keys.Start) > 0 {
			taken++
		}
		inside := keys.EndsAfter(c.Key)
		if taken == resetSpans || !inside && t.records.At(c.Slot).kind() != Gap {
			done.Range.End, done.More = bytes.Clone(c.Key), inside
			break
		}
	}

	changed := done.Range
	if first := t.records.At(slots[0]); first.version == 0 && first.heard.wasReset() {
		// The steps before this one have left that gap, and its owners need not wait for the rest.
		if c.SeekLE(&t.order.View, start); c.Next() && bytes.Compare(c.Key, keys.Start) <= 0 {
			changed.Start = bytes.Clone(c.Key)
		}
	}

	if t.rules < Rules3 || len(keys.Start)+len(keys.End) == 0 {
		t.tombstones.forget()
	}
	for _, slot := range slots {
		// A gap with a floor is what is left of some store's region.
		if span := t.records.At(slot); t.rules == Rules5 && (span.kind() == Region || span.version > 0) {
			t.displace(slot)
		}
	}
	for i, slot := range slots {
		span := t.records.At(slot)
		if span.version >= t.trusted {
			// The trust may have come from a wrong report. Those that fill the gap set it again.
			t.trusted = 0
		}
		if span.kind() == Region {
			t.takeOut(slot)
			done.Regions++
		}
		if i > 0 {
			t.dropGaps(slot)
		}
	}
	gap := t.records.Edit(slots[0])
	floor := gap.version
	gap.version = 0
	gap.heard.markReset(t.rules >= Rules3)
	t.floors.add(floor, -1)
	t.floors.add(0, +1)
	t.order.Lower(gap.leaf, floor)
	t.joinGaps(slots[0])
	if t.rules >= Rules7 {
		t.refused = nil
		t.resets.add(changed, t.position)
		t.tombstones.grantAmnesty(done.Range)
	}
	for i := range t.stores.books {
		t.stores.books[i].account = account{}
	}
	return done
}

// takeOut vacates a region for a Reset.
func (t *Tree) takeOut(slot uint32) {
	span := t.records.At(slot)
	if t.rules >= Rules4 {
		t.tombstones.recent.push(t.tombstoneOfReset(span))
	}
	if t.rules >= Rules7 {
		taken := t.spanAt(slot)
		t.revoked.add(revocation{span.id, fingerprint(&taken.Region), span.counter})
	}
	t.vacate(slot)
}

// tombstoneOfReset is for a region that a Reset takes. Rules6 have no amnesty, and keep out only its earlier versions instead.
func (t *Tree) tombstoneOfReset(span *record) tombstone {
	if t.rules != Rules6 || span.version == 1 {
		return tombstone{id: span.id, version: span.version}
	}
	if t.tombstones.recent.byID.get(span.id).version >= span.version {
		// Sweeping an earlier tombstone later would raise the version again.
		t.sweepDownTo(0)
	}
	return tombstone{id: span.id, version: span.version - 1}
}

// overlapWasReset reports whether t.overlap starts and ends in keys that a Reset has marked.
func (t *Tree) overlapWasReset() bool {
	slots := t.overlap.slots
	return t.records.At(slots[0]).heard.wasReset() && t.records.At(slots[len(slots)-1]).heard.wasReset()
}
