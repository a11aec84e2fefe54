package counters

import (
	"encoding/binary"
	"math"

	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/replica/regionmap"
)

// Under version 5, replicas could come to differ in their reported IDs, and so in their counters. A cluster that leaves
// that version hands out no ID until all have adopted the leader's reported IDs, and a counter that is above any of theirs.

// MaxSharedRanges is the highest count of ranges with which a payload says that it holds them all.
const MaxSharedRanges = 1 << 19

var errUnshared = refusal.Unavailable.Because("the cluster is finishing its upgrade: try again")

// SetIDsAside is called on leaving version 5.
func (t *Table) SetIDsAside() {
	if t.LastID > 0 || t.reported.firsts.Len() > 0 {
		t.unshared, t.reported = &reportedIDs{*t.reported.firsts.Copy()}, reportedIDs{}
	}
}

// IDsToShare returns a payload of at most room bytes for AdoptIDs, or nil if none is awaited. Members that have gone
// cannot be asked for their counters, so the new one is the floor that a restore would take.
func (t *Table) IDsToShare(room int, now int64) []byte {
	if t.unshared == nil {
		return nil
	}
	return t.unshared.payload(t.unshared.leave(t.idFloor(0, max(now, t.idBucket.clock))), room)
}

// UnsharedIDs is IDsToShare for a state that no other replica has, which keeps its own counter.
func (t *Table) UnsharedIDs() []byte {
	if t.unshared == nil {
		return nil
	}
	return t.unshared.payload(t.LastID, math.MaxInt)
}

// payload has the counter, a count of ranges, and the lowest of those above the counter.
func (s *reportedIDs) payload(counter uint64, room int) []byte {
	const pairBytes = 2 * binary.MaxVarintLen64
	var ranges []byte
	var count uint64
	s.from(counter, func(first, last uint64) bool {
		if len(ranges)+2*pairBytes > room {
			count = MaxSharedRanges + 1
			return false
		}
		ranges, count = wire.AppendUints(ranges, first, last), count+1
		return true
	})
	return append(wire.AppendUints(nil, counter, count), ranges...)
}

// DateAdoption comes before AdoptIDs. A restore adds to the counter what its floor has risen since the bucket's clock,
// and would add again what the adopted counter has in it.
func (t *Table) DateAdoption(now int64) {
	if t.unshared != nil {
		t.idBucket = drainedBucket(idRate, now)
	}
}

// AdoptIDs replaces what was set aside. The ranges for which the payload had no room are taken from the map.
func (t *Table) AdoptIDs(payload []byte, regions *regionmap.Map) {
	if t.unshared == nil {
		return
	}
	d, since := wire.Decode(payload), t.reported.firsts.Copy()
	t.LastID, t.unshared, t.reported = max(d.Uint(), t.passedID), nil, reportedIDs{}
	t.passedID = 0
	ranges := d.Uint()
	if t.loadReportedIDs(&d); ranges > MaxSharedRanges {
		t.visitIDsInMap(regions, t.reported.add)
	}
	since.Scan(func(last, first uint64) bool {
		for id := last; id >= first && id > t.LastID; id-- {
			t.reported.add(id)
		}
		return true
	})
}

// notedAbove is the highest ID that a report need not leave behind.
func (t *Table) notedAbove() uint64 {
	if t.unshared != nil {
		return 0
	}
	return t.LastID
}

func (t *Table) saveUnshared() []byte {
	if t.unshared == nil {
		return nil
	}
	return t.unshared.appendTo(wire.AppendUints(nil, t.passedID))
}

func (t *Table) loadUnshared(d *wire.Decoder) {
	if d.More() {
		t.passedID, t.unshared = d.Uint(), new(reportedIDs)
		t.unshared.load(d)
	}
}
