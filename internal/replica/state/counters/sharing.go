package counters

import (
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/replica/regionmap"
)

// Under version 5, replicas could come to differ in their reported IDs, and so in their counters. A cluster that leaves
// that version hands out no ID until all have adopted the leader's.

// MaxSharedRanges is how many ranges fit in one command.
const MaxSharedRanges = 1 << 19

var errUnshared = refusal.Unavailable.Because("the cluster is finishing its upgrade: try again")

// SetIDsAside is called on leaving version 5.
func (t *Table) SetIDsAside() {
	if t.LastID > 0 || t.reported.firsts.Len() > 0 {
		t.unshared, t.reported = &reportedIDs{*t.reported.firsts.Copy()}, reportedIDs{}
	}
}

// UnsharedIDs returns the payload for AdoptIDs, or nil if none is awaited.
func (t *Table) UnsharedIDs() []byte {
	if t.unshared == nil {
		return nil
	}
	payload, room := wire.AppendUints(nil, t.LastID, uint64(t.unshared.firsts.Len())), MaxSharedRanges
	t.unshared.from(0, func(first, last uint64) bool {
		payload, room = wire.AppendUints(payload, first, last), room-1
		return room > 0
	})
	return payload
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
