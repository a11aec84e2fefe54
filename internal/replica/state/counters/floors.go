package counters

import (
	"math"
	"math/bits"
	"time"

	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

const (
	// ClockMargin is how far a lost leader's clock is assumed to have been ahead of the one given.
	ClockMargin = 10 * time.Second
	// FloorLead is how far ahead of the clock the usual time floor is. A store's bound can have moved the lost
	// cluster's timestamps ahead by its slack.
	FloorLead = ClockMargin + MaxSlack
	// MaxStoreLead is how far ahead a store can move the counters, which never come back.
	MaxStoreLead = time.Hour
	// MaxSlack is how far a store may round up the highest timestamp that it has used.
	MaxSlack = time.Minute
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

// WaitForFloor says how long a store's bound must wait, so that its slack takes no timestamp past the floor of the next
// restore. One that is further ahead than that is not slack, and does not wait. last is the floor that this cluster was given.
func (t *Table) WaitForFloor(bound, last region.Timestamp, uptime, now int64) (wait time.Duration, must bool) {
	usual, risen := t.nextTimeFloors(last, uptime, now)
	// Callers may add a burst to the bound.
	raised := risen - min(risen, region.Timestamp(timestampRate.burst))
	if bound <= max(usual, raised, t.LastTimestamp) || bound > Later(max(usual, risen), MaxSlack) {
		return 0, false
	}
	millis := min(uint64(bound-usual)/uint64(TimestampAt(1)), uint64(bound-raised)/timestampRate.floorRise(1))
	return (time.Duration(millis) * time.Millisecond).Round(time.Second), true
}

// nextTimeFloors returns the two floors that the next restore passes: the clock's, and the one that this cluster was
// given, which rises slowly.
func (t *Table) nextTimeFloors(last region.Timestamp, uptime, now int64) (usual, risen region.Timestamp) {
	served := uptime - t.Ahead.Uptime
	return Later(TimestampAt(max(now, t.Ahead.Clock+served)), FloorLead), region.Timestamp(rules.Add(uint64(last), timestampRate.floorRise(served)))
}

// WaitForID is WaitForFloor for the highest ID that a store has used. It is 0 if that need not wait.
func (t *Table) WaitForID(id uint64, now int64) time.Duration {
	floor := UsualIDFloor(now)
	if id <= max(floor, t.LastID) {
		return 0
	}
	return time.Duration((id-floor)/idRate.floorRise(1000)+1) * time.Second
}

// OutOfReach returns those of a store's numbers for which it would have to wait for longer than its slack. Passing them
// would be a jump that a restore of an earlier backup cannot know of, so only the operator may make it.
func (t *Table) OutOfReach(used Floors, last region.Timestamp, uptime, now int64) (ahead Floors) {
	if usual, risen := t.nextTimeFloors(last, uptime, now); used.Timestamp > max(t.LastTimestamp, Later(max(usual, risen), MaxSlack)) {
		ahead.Timestamp = used.Timestamp
	}
	if used.ID > max(t.LastID, UsualIDFloor(now+MaxSlack.Milliseconds())) {
		ahead.ID = used.ID
	}
	return ahead
}

// PassLostIDs is called on leaving version 6 or 7. The upgrade from version 5 to 6 could lower the counter, and left no
// sign of that. The floor that a restore would take is above all that was handed out before.
func (t *Table) PassLostIDs(now int64) {
	if t.LastID > 0 && t.unshared == nil {
		now = max(now, t.idBucket.clock)
		t.LastID, t.idBucket = t.reported.leave(t.idFloor(0, now)), drainedBucket(idRate, now)
	}
}

// SafeFloors returns floors of at least least, and above all that can have been handed out until now.
func (t *Table) SafeFloors(least Floors, lead time.Duration, now int64) Floors {
	return Floors{t.reported.leave(t.idFloor(least.ID, now)), t.timestampFloor(least.Timestamp, lead, now)}
}

func (t *Table) idFloor(least uint64, now int64) uint64 {
	// A counter that started at 0 stays below this, unless it was given a higher floor.
	usual := UsualIDFloor(now + ClockMargin.Milliseconds())
	reach := rules.Add(t.LastID, idRate.burst-t.idBucket.used)
	if least > usual {
		reach = max(reach, least)
	}
	if reach < usual/floorSpeed {
		return usual
	}
	return max(usual, rules.Add(reach, idRate.floorRise(now-t.idBucket.clockOr(EpochMillis, now))))
}

func (t *Table) timestampFloor(least region.Timestamp, lead time.Duration, now int64) region.Timestamp {
	usual := TimestampAt(now + lead.Milliseconds())
	reach := rules.Add(uint64(t.LastTimestamp), timestampRate.burst-t.timestampBucket.used)
	since := t.timestampBucket.clockOr(anchorFor(t.LastTimestamp, now), now)
	// A counter that is further ahead than usual can be moved on by a store's slack too.
	slack := lead - ClockMargin
	if t.LastTimestamp > TimestampAt(since+lead.Milliseconds()+maxLeadMillis) {
		reach = uint64(Later(region.Timestamp(reach), slack))
	}
	floor := rules.Add(reach, timestampRate.floorRise(now-since))
	if least > usual {
		floor = max(floor, rules.Add(uint64(Later(least, slack)), timestampRate.floorRise(now-max(since, anchorFor(least, now)))))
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

// Raise is Pass, and leaves no burst to take.
func (t *Table) Raise(floors Floors, now int64) {
	t.Pass(floors)
	t.idBucket, t.timestampBucket = drainedBucket(idRate, now), drainedBucket(timestampRate, now)
}

// Pass moves the counters past numbers that may be in use.
func (t *Table) Pass(used Floors) {
	t.LastID, t.LastTimestamp = max(t.LastID, used.ID), max(t.LastTimestamp, used.Timestamp)
	if t.unshared != nil {
		t.passedID = max(t.passedID, used.ID)
	}
}

// scale saturates, since clocks can give any number.
func scale(millis int64, perMilli uint64) uint64 {
	high, low := bits.Mul64(uint64(max(millis, 0)), perMilli)
	if high != 0 {
		return math.MaxUint64
	}
	return low
}

// Later adds a time to a timestamp.
func Later(ts region.Timestamp, by time.Duration) region.Timestamp {
	return region.Timestamp(rules.Add(uint64(ts), uint64(TimestampAt(by.Milliseconds()))))
}

// UsualIDFloor is above every ID that a counter which started at 0 has reached by a time.
func UsualIDFloor(millis int64) uint64 { return idRate.floorRise(millis - EpochMillis) }

// IDFloorAbove is above every ID that a counter can have reached so many milliseconds after it was at id.
func IDFloorAbove(id uint64, millis int64) uint64 {
	return rules.Add(rules.Add(id, idRate.burst), idRate.floorRise(millis))
}

// CheckUsed refuses what a store says that it has used, if only an operator should move the counters so far.
func (t *Table) CheckUsed(used Floors, furthest region.Timestamp, now int64) error {
	const advice = "if the cluster was restored and the store is right, restore it again with a higher"
	switch {
	case used.Timestamp > max(t.LastTimestamp, furthest):
		return refusal.Invalid.Because("the store has used timestamp %d (%s), which was never handed out and is over an hour ahead of the leader's clock: %s --time-floor",
			used.Timestamp, used.Timestamp.Time().UTC().Format(time.RFC3339), advice)
	case used.ID > max(t.LastID, UsualIDFloor(now+MaxStoreLead.Milliseconds())):
		return refusal.Invalid.Because("the store has used region ID %d, which is far above any that was handed out: %s --id-floor", used.ID, advice)
	default:
		return nil
	}
}

// Refound is Raise for a state that may lack what clients were told.
func (t *Table) Refound(floors Floors, now, uptime int64) {
	t.Raise(floors, now)
	t.Ahead = Ahead{Until: t.LastTimestamp, Uptime: uptime, Clock: now}
}
