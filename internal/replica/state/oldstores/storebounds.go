package oldstores

import (
	"time"

	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/state/counters"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

// forgotten returns the part of a store's bounds that may cover numbers unknown to this cluster. Passing
// any more would run the counters ahead by the slack of each store that starts. s is nil for a new store.
func (old *Table) forgotten(s *store, used counters.Floors, now int64) (counters.Floors, error) {
	clock, restoredAt := counters.TimestampAt(now), old.feeds.RestoredAt
	newest := max(old.counters.LastTimestamp, clock)
	known := s != nil && s.boundsKnown
	justRestored := restoredAt != 0 && newest < counters.Later(restoredAt, counters.MaxStoreLead)
	if used.Timestamp <= counters.Later(newest, counters.MaxSlack) && (known || !justRestored) {
		used.Timestamp = 0
	}
	if err := old.counters.CheckUsed(used, counters.Later(max(clock, restoredAt), counters.MaxStoreLead), now); err != nil || known {
		return counters.Floors{}, err
	}
	return used, old.checkBelowNextFloor(used.Timestamp, now)
}

// checkBelowNextFloor keeps a store's slack from taking timestamps past the floor of the next restore. That takes a bound
// from an earlier cluster that started at about the same floor as this one. One that is further ahead is not slack.
func (old *Table) checkBelowNextFloor(bound region.Timestamp, now int64) error {
	served := old.feeds.Uptime - old.counters.Ahead.Uptime
	usual := counters.Later(counters.TimestampAt(max(now, old.counters.Ahead.Clock+served)), counters.FloorLead)
	// A floor that is far ahead rises slowly. Callers may add a burst to the bound.
	risen := rules.Add(uint64(old.feeds.RestoredAt), counters.TimestampFloorRise(served))
	raised := region.Timestamp(risen - min(risen, counters.TimestampBurst()))
	if old.version < rules.Version5 || bound <= max(usual, raised, old.counters.LastTimestamp) || bound > counters.Later(max(usual, region.Timestamp(risen)), counters.MaxSlack) {
		return nil
	}
	millis := min(uint64(bound-usual)/uint64(counters.TimestampAt(1)), uint64(bound-raised)/counters.TimestampFloorRise(1))
	return refusal.Unavailable.Because("the store's highest timestamp is further ahead than a restore allows for: it can register in %v, or at once after a restore with --time-floor %s",
		(time.Duration(millis) * time.Millisecond).Round(time.Second), bound.Time().Add(time.Second).UTC().Format(time.RFC3339))
}
