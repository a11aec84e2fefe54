package state

import (
	"math"
	"math/bits"
	"time"

	"quarry.example/quarry/region"
)

const (
	// ClockMargin is how far a lost leader's clock is assumed to have been ahead of the one given.
	ClockMargin = 10 * time.Second
	// floorLead is how far ahead of the clock the usual time floor is. A store's bound can have moved the lost
	// cluster's timestamps ahead by its slack.
	floorLead = ClockMargin + maxSlack
	// EpochMillis is the start of 2020. A clock before it is wrong.
	EpochMillis = 1_577_836_800_000
	// Floors rise this many times as fast as the counters may, so that each cluster founded on them
	// stays below the floors of the next, with room for clocks that differ.
	floorSpeed = 2
)

// Floors are a region ID and a timestamp above which a cluster hands out new ones.
type Floors struct {
	ID        uint64
	Timestamp region.Timestamp
}

// Issued returns the highest region ID and timestamp that this state knows to have been handed out.
func (m *Machine) Issued() Floors {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return Floors{m.lastID, m.lastTimestamp}
}

// LastClock returns the latest reading of a leader's clock that the state has seen.
func (m *Machine) LastClock() time.Time {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return time.UnixMilli(max(m.feeds.swept, m.idBucket.clock, m.timestampBucket.clock))
}

// SafeFloors returns floors of at least least, and above all that can have been handed out until now
// by any cluster that went on from this state. That includes one founded on an earlier result.
func (m *Machine) SafeFloors(least Floors, now time.Time) Floors {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.safeFloors(least, floorLead, now.UnixMilli())
}

func (c *counters) safeFloors(least Floors, lead time.Duration, now int64) Floors {
	return Floors{c.reported.leave(c.idFloor(least.ID, now)), c.timestampFloor(least.Timestamp, lead, now)}
}

func (c *counters) idFloor(least uint64, now int64) uint64 {
	// A counter that started at 0 stays below this, unless it was given a higher floor.
	usual := idRate.floorRise(now + ClockMargin.Milliseconds() - EpochMillis)
	reach := add(c.lastID, idRate.burst-c.idBucket.used)
	if least > usual {
		reach = max(reach, least)
	}
	if reach < usual/floorSpeed {
		return usual
	}
	return max(usual, add(reach, idRate.floorRise(now-c.idBucket.clockOr(EpochMillis, now))))
}

func (c *counters) timestampFloor(least region.Timestamp, lead time.Duration, now int64) region.Timestamp {
	usual := timestampAt(now + lead.Milliseconds())
	reach := add(uint64(c.lastTimestamp), timestampRate.burst-c.timestampBucket.used)
	since := c.timestampBucket.clockOr(anchorFor(c.lastTimestamp, now), now)
	// A counter that is further ahead than usual can be moved on by a store's slack too.
	slack := lead - ClockMargin
	if c.lastTimestamp > timestampAt(since+lead.Milliseconds()+maxLeadMillis) {
		reach = uint64(later(region.Timestamp(reach), slack))
	}
	floor := add(reach, timestampRate.floorRise(now-since))
	if least > usual {
		floor = max(floor, add(uint64(later(least, slack)), timestampRate.floorRise(now-max(since, anchorFor(least, now)))))
	}
	return max(usual, region.Timestamp(floor))
}

// clockOr returns the time of the last refill, or fallback if there was none or its clock was wrong.
func (b bucket) clockOr(fallback, now int64) int64 {
	if b.clock < EpochMillis || b.clock > now {
		return fallback
	}
	return b.clock
}

// anchorFor returns a past moment from which to count the rise of a floor that starts at ts. It
// stays the same as now advances, but for rare steps, so that a later floor is a higher one.
func anchorFor(ts region.Timestamp, now int64) int64 {
	at, back := ts.Time().UnixMilli(), time.Hour.Milliseconds()
	for at-back > now {
		back *= 32
	}
	return at - back
}

func (r rate) floorRise(millis int64) uint64 { return scale(millis, floorSpeed*r.perMilli) }

// Refound readies the state to found a new cluster, which hands out only IDs and timestamps above
// floors. It is not replicated, and the cluster will need the newest version, which keeps the rates.
func (m *Machine) Refound(floors Floors, now time.Time) {
	m.enterVersion(Newest)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.allowForLoss(floors, now.UnixMilli())
	m.recovery = 0
}

// allowForLoss is what a restore and a forced recovery both do, since the state may lack what clients were told.
func (m *Machine) allowForLoss(floors Floors, now int64) {
	m.raise(floors, now)
	m.ahead = ahead{until: m.lastTimestamp, uptime: m.feeds.uptime, clock: now}
	m.feeds.restoredAt, m.feeds.lostPoint = m.lastTimestamp, 0
	for _, s := range m.stores.sorted {
		s.boundsKnown = false
	}
	m.doubt()
}

func (c *counters) raise(floors Floors, now int64) {
	c.pass(floors)
	c.idBucket, c.timestampBucket = drainedBucket(idRate, now), drainedBucket(timestampRate, now)
}

func (c *counters) pass(used Floors) {
	c.lastID, c.lastTimestamp = max(c.lastID, used.ID), max(c.lastTimestamp, used.Timestamp)
}

// add and scale saturate, since clocks and operators can give any number.
func add(a, b uint64) uint64 { return a + min(b, math.MaxUint64-a) }

func scale(millis int64, perMilli uint64) uint64 {
	high, low := bits.Mul64(uint64(max(millis, 0)), perMilli)
	if high != 0 {
		return math.MaxUint64
	}
	return low
}
