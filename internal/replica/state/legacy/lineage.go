package legacy

import (
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/replica/state/counters"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

// OpenLineage allows for whatever the forced recovery has lost. Unlike after a restore, clients go on running.
func (old *Table) OpenLineage(s rules.Step, payload []byte) error {
	d := wire.Decode(payload)
	old.counters.Recovery = d.Uint()
	// Feed servers and stores may know later layouts, orders and roll calls by the next numbers. None rises as fast as the clock.
	millis := uint64(max(s.Now-counters.EpochMillis, 0))
	old.feeds.SkipGenerations(millis)
	old.orders.LastID = max(old.orders.LastID, 1000*millis)
	lead := int64(d.Uint())
	old.counters.Refound(old.counters.SafeFloors(counters.Floors{}, counters.FloorLead, s.Now+lead), s.Now, old.feeds.Uptime)
	old.feeds.NoteLoss(old.counters.LastTimestamp)
	old.Refound()
	// Ranks count positions from here. No log grows as fast as this clock, so they are above all that were lost.
	old.opened = max(s.Rank, uint64(counters.TimestampAt(s.Now+lead)))
	return nil
}

// SkipAhead is what stood for OpenLineage before version 5.
func (old *Table) SkipAhead(s rules.Step, payload []byte) error {
	d := wire.Decode(payload)
	if term := d.Uint(); term > old.counters.Recovery {
		old.counters.Raise(old.counters.SafeFloors(counters.Floors{}, counters.ClockMargin, s.Now), s.Now)
		old.counters.Recovery = term
		if s.Version >= rules.Version3 {
			old.feeds.NoteLoss(old.counters.LastTimestamp)
		}
	}
	return nil
}
