package state

import (
	"time"

	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
)

const (
	// maxStoreLead is how far ahead a store can move the counters, which never come back.
	maxStoreLead = time.Hour
	// maxSlack is how far a store may round up the highest timestamp that it has used.
	maxSlack = time.Minute
)

func later(ts region.Timestamp, by time.Duration) region.Timestamp {
	return region.Timestamp(add(uint64(ts), uint64(timestampAt(by.Milliseconds()))))
}

// forgotten returns the part of a store's bounds that may cover numbers unknown to this cluster. Passing
// any more would run the counters ahead by the slack of each store that starts. s is nil for a new store.
func (m *Machine) forgotten(s *store, used Floors, now int64) (Floors, error) {
	clock, restoredAt := timestampAt(now), m.feeds.restoredAt
	newest := max(m.lastTimestamp, clock)
	known := s != nil && s.boundsKnown
	justRestored := restoredAt != 0 && newest < later(restoredAt, maxStoreLead)
	if used.Timestamp <= later(newest, maxSlack) && (known || !justRestored) {
		used.Timestamp = 0
	}
	if err := m.checkUsed(used, later(max(clock, restoredAt), maxStoreLead), now); err != nil || known {
		return Floors{}, err
	}
	return used, m.checkBelowNextFloor(used.Timestamp, now)
}

// checkBelowNextFloor keeps a store's slack from taking timestamps past the floor of the next restore. That takes a bound
// from an earlier cluster that started at about the same floor as this one. One that is further ahead is not slack.
func (m *Machine) checkBelowNextFloor(bound region.Timestamp, now int64) error {
	served := m.feeds.uptime - m.ahead.uptime
	usual := later(timestampAt(max(now, m.ahead.clock+served)), floorLead)
	// A floor that is far ahead rises slowly. Callers may add a burst to the bound.
	risen := add(uint64(m.feeds.restoredAt), timestampRate.floorRise(served))
	raised := region.Timestamp(risen - min(risen, timestampRate.burst))
	if m.version < Version5 || bound <= max(usual, raised, m.lastTimestamp) || bound > later(max(usual, region.Timestamp(risen)), maxSlack) {
		return nil
	}
	millis := min(uint64(bound-usual)/uint64(timestampAt(1)), uint64(bound-raised)/timestampRate.floorRise(1))
	return refusal.Unavailable.Because("the store's highest timestamp is further ahead than a restore allows for: it can register in %v, or at once after a restore with --time-floor %s",
		(time.Duration(millis) * time.Millisecond).Round(time.Second), bound.Time().Add(time.Second).UTC().Format(time.RFC3339))
}

// checkUsed refuses what a store says that it has used, if only an operator should move the counters so far.
func (c *counters) checkUsed(used Floors, furthest region.Timestamp, now int64) error {
	const advice = "if the cluster was restored and the store is right, restore it again with a higher"
	switch {
	case used.Timestamp > max(c.lastTimestamp, furthest):
		return refusal.Invalid.Because("the store has used timestamp %d (%s), which was never handed out and is over an hour ahead of the leader's clock: %s --time-floor",
			used.Timestamp, used.Timestamp.Time().UTC().Format(time.RFC3339), advice)
	case used.ID > max(c.lastID, idRate.floorRise(now+maxStoreLead.Milliseconds()-EpochMillis)):
		return refusal.Invalid.Because("the store has used region ID %d, which is far above any that was handed out: %s --id-floor", used.ID, advice)
	default:
		return nil
	}
}
