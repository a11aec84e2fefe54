package state

import (
	"math"
	"time"

	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// maxLeadMillis is how far ahead of the clock timestamps may be taken without drawing on their bucket.
const maxLeadMillis = 1000

// From version 2 on the counters rise no faster than these rates. That is what lets a cluster that
// has lost its latest state start above all that it can have handed out: see floors.go.
var (
	// A billion IDs a second last 500 years.
	idRate = rate{what: "region IDs", perMilli: 1 << 20, burst: 512 * region.MaxIDs}
	// This is a 64th of the speed at which the clock advances timestamps, so a lead soon shrinks.
	timestampRate = rate{what: "timestamps ahead of the clock", perMilli: 1 << 12, burst: 64 * region.MaxTimestamps}
)

// counters hand out region IDs and timestamps.
type counters struct {
	// lastID and lastTimestamp are the highest that may have been handed out.
	lastID        uint64
	lastTimestamp region.Timestamp

	idBucket, timestampBucket bucket
	reported                  reportedIDs
	ahead                     ahead
	// recovery names the last forced recovery, or is 0: by its lineage, or before version 5 by its Raft term.
	recovery uint64
}

func (m *Machine) allocateIDs(s step, payload []byte) error {
	count, err := decodeCount(payload, region.MaxIDs)
	if err != nil {
		return err
	}
	first, err := m.takeIDs(s, count)
	if err == nil {
		m.replies = wire.AppendUints(m.replies, first)
	}
	return err
}

func (m *Machine) takeIDs(s step, count uint64) (first uint64, err error) {
	last := m.reported.skip(m.lastID, count)
	if err := checkRoom(last, count); err != nil {
		return 0, err
	}
	if s.version >= Version2 {
		m.idBucket.refill(idRate, s.now)
		if err := m.idBucket.take(idRate, count); err != nil {
			return 0, err
		}
	}
	m.lastID = last + count
	m.reported.forgetUpTo(m.lastID)
	return last + 1, nil
}

func (m *Machine) allocateTimestamps(s step, payload []byte) error {
	if err := m.checkKnown(s, payload); err != nil {
		return err
	}
	answerEnd, err := m.stores.renewSession(s, payload)
	if err != nil {
		return err
	}
	if s.version >= Version5 && len(answerEnd) > 0 && m.recovery != 0 {
		answerEnd = append(answerEnd, m.recovery)
	}
	m.catchUpTimestamps(s)
	count, err := decodeCount(payload, region.MaxTimestamps)
	if err != nil {
		return err
	}
	last := uint64(m.lastTimestamp)
	if err := checkRoom(last, count); err != nil {
		return err
	}
	if s.version >= Version2 {
		m.timestampBucket.refill(timestampRate, s.now)
		if last+count > uint64(timestampAt(s.now+maxLeadMillis)) {
			if err := m.timestampBucket.take(timestampRate, count); err != nil {
				return err
			}
		}
	}
	m.replies, m.lastTimestamp = wire.AppendUints(wire.AppendUints(m.replies, last+1), answerEnd...), region.Timestamp(last+count)
	return nil
}

// catchUpTimestamps keeps timestamps near the clock. They follow it forwards only.
func (m *Machine) catchUpTimestamps(s step) {
	m.lastTimestamp = max(m.lastTimestamp, m.feeds.retention, timestampAt(s.now))
	if s.version >= Version5 {
		// A restore counts from the bucket's clock.
		m.timestampBucket.refill(timestampRate, s.now)
		if m.lastTimestamp > timestampAt(s.now+maxLeadMillis) {
			m.ahead.until = m.lastTimestamp
		}
	}
}

func timestampAt(millis int64) region.Timestamp { return region.TimestampAt(time.UnixMilli(millis)) }

func decodeCount(payload []byte, most uint64) (uint64, error) {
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

// saveCounters encodes what version 2 added to the counters.
func saveCounters(t *tables) []byte {
	ids, timestamps := t.idBucket, t.timestampBucket
	buf := wire.AppendUints(nil, ids.used, uint64(ids.clock), timestamps.used, uint64(timestamps.clock), t.recovery)
	if t.version < Version5 {
		buf = t.reported.appendTo(buf)
	}
	return buf
}

func loadCounters(t *tables, d *wire.Decoder) {
	t.idBucket = bucket{used: d.Uint(), clock: int64(d.Uint())}
	t.timestampBucket = bucket{used: d.Uint(), clock: int64(d.Uint())}
	t.recovery = d.Uint()
	loadReportedIDs(t, d)
}
