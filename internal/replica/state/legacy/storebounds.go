package legacy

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

func (old *Table) checkBelowNextFloor(bound region.Timestamp, now int64) error {
	wait, must := old.counters.WaitForFloor(bound, old.feeds.RestoredAt, old.feeds.Uptime, now)
	if old.version < rules.Version5 || !must {
		return nil
	}
	return refusal.Unavailable.Because("the store's highest timestamp is further ahead than a restore allows for: it can register in %v, or at once after a restore with --time-floor %s",
		wait, bound.Time().Add(time.Second).UTC().Format(time.RFC3339))
}
