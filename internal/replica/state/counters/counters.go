// Package counters hands out region IDs and timestamps, and knows how far they can have risen unseen.
//
// Both counters only rise, and no number is handed out twice. An ID that a store has reported is skipped. Apart from floors
// that are raised, neither counter outruns a fixed rate, which is what lets a restore start above all that a lost cluster used.
package counters

import (
	"math"
	"time"

	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

// maxLeadMillis is how far ahead of the clock timestamps may be taken without drawing on their bucket.
const maxLeadMillis = 1000

// The counters rise no faster than these rates. That is what lets a cluster that
// has lost its latest state start above all that it can have handed out: see floors.go.
var (
	// A billion IDs a second last 500 years.
	idRate = rate{what: "region IDs", perMilli: 1 << 20, burst: 512 * region.MaxIDs}
	// This is a 64th of the speed at which the clock advances timestamps, so a lead soon shrinks.
	timestampRate = rate{what: "timestamps ahead of the clock", perMilli: 1 << 12, burst: 64 * region.MaxTimestamps}
)

// Table hands out region IDs and timestamps.
type Table struct {
	// LastID and LastTimestamp are the highest that may have been handed out.
	LastID        uint64
	LastTimestamp region.Timestamp

	idBucket, timestampBucket bucket
	reported                  reportedIDs
	// unshared is what reported was under version 5, until AdoptIDs. passedID is the highest ID given to Pass meanwhile.
	unshared *reportedIDs
	passedID uint64
	Ahead    Ahead
	// Recovery names the last forced recovery, or is 0: by its lineage, or before version 5 by its Raft term.
	Recovery uint64
}

// Sections are the counters' part of a snapshot.
func (t *Table) Sections() []rules.Section {
	return []rules.Section{
		{Number: 1, Save: t.saveCounters, Load: t.loadCounters},
		{Number: 61, Save: t.saveAhead, Load: t.loadAhead},
		{Number: 80, Capture: t.captureReportedIDs, Load: t.loadReportedIDs},
		{Number: 300, Save: t.saveUnshared, Load: t.loadUnshared},
	}
}

// AllocateIDs hands out as many IDs as the payload's varint says.
func (t *Table) AllocateIDs(s rules.Step, payload []byte) (first uint64, err error) {
	count, err := DecodeCount(payload, region.MaxIDs)
	if err != nil {
		return 0, err
	}
	return t.TakeIDs(s, count)
}

// AllocateTimestamps hands out as many timestamps as the payload's first varint says. Call CatchUp first.
func (t *Table) AllocateTimestamps(s rules.Step, payload []byte) (first uint64, err error) {
	count, err := DecodeCount(payload, region.MaxTimestamps)
	if err != nil {
		return 0, err
	}
	last := uint64(t.LastTimestamp)
	if err := checkRoom(last, count); err != nil {
		return 0, err
	}
	t.timestampBucket.refill(timestampRate, s.Now)
	if last+count > uint64(TimestampAt(s.Now+maxLeadMillis)) {
		if err := t.timestampBucket.take(timestampRate, count); err != nil {
			return 0, err
		}
	}
	t.LastTimestamp = region.Timestamp(last + count)
	return last + 1, nil
}

// TakeIDs hands out count IDs in a row.
func (t *Table) TakeIDs(s rules.Step, count uint64) (first uint64, err error) {
	if t.unshared != nil {
		return 0, errUnshared
	}
	last := t.reported.skip(t.LastID, count)
	if err := checkRoom(last, count); err != nil {
		return 0, err
	}
	t.idBucket.refill(idRate, s.Now)
	if err := t.idBucket.take(idRate, count); err != nil {
		return 0, err
	}
	t.LastID = last + count
	t.reported.forgetUpTo(t.LastID)
	return last + 1, nil
}

// CatchUp keeps timestamps near the clock. They follow it forwards only.
func (t *Table) CatchUp(s rules.Step, retention region.Timestamp) {
	t.LastTimestamp = max(t.LastTimestamp, retention, TimestampAt(s.Now))
	// A restore counts from the bucket's clock.
	t.timestampBucket.refill(timestampRate, s.Now)
	if t.LastTimestamp > TimestampAt(s.Now+maxLeadMillis) {
		t.Ahead.Until = t.LastTimestamp
	}
}

// TimestampAt returns the first timestamp of a Unix millisecond.
func TimestampAt(millis int64) region.Timestamp { return region.TimestampAt(time.UnixMilli(millis)) }

// DecodeCount returns how many numbers an allocation asks for.
func DecodeCount(payload []byte, most uint64) (uint64, error) {
	d := wire.Decode(payload)
	count := d.Uint()
	if count == 0 || count > most {
		return 0, refusal.Invalid.Because("the count must be from 1 to %d, not %d", most, count)
	}
	return count, nil
}

func checkRoom(last, count uint64) error {
	if count > math.MaxUint64-last {
		return refusal.Invalid.Because("fewer than %d numbers are left", count)
	}
	return nil
}

func (t *Table) saveCounters() []byte {
	ids, timestamps := t.idBucket, t.timestampBucket
	return wire.AppendUints(nil, ids.used, uint64(ids.clock), timestamps.used, uint64(timestamps.clock), t.Recovery)
}

func (t *Table) loadCounters(d *wire.Decoder) {
	t.idBucket = bucket{used: d.Uint(), clock: int64(d.Uint())}
	t.timestampBucket = bucket{used: d.Uint(), clock: int64(d.Uint())}
	t.Recovery = d.Uint()
	t.loadReportedIDs(d) // Before format 5 they had no section of their own.
}
