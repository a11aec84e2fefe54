package legacy

import (
	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/state/counters"
	"quarry.example/quarry/server/internal/replica/state/orders"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

// What the map lacks says nothing of what stores hold: a reset, a restore or a forced recovery makes it forget, and a
// report can be late. So from version 5 on the stores are asked. A store answers a roll call once the map has all that
// it leads, and names its other copies. Roll calls take their numbers from the orders' IDs, and an answer
// to one also answers those before it.

const maxKept, maxKeptBytes = 1024, 256 << 10

// rollTable has the numbers of the last roll calls.
type rollTable struct {
	// general is the last that was for every store, and forgot the last that followed a reset, restore or forced recovery.
	general, forgot uint64
	// missingFrom is the uptime from which a store that the table has lost counts as down, or 0 if it has lost none.
	missingFrom int64
}

// attendance is one store's part in roll calls.
type attendance struct {
	// called is the last that was for this store and not for all. answered is the last that it answered, and accounted
	// the last to which it named no other copy.
	called, answered, accounted uint64
	// kept is the copies that it last named. It is replaced, and never changed.
	kept []*quarryv1.Region
	// answers says that it does so itself. Otherwise it will have answered attending once it has been heard from for
	// downAfter since the uptime heardFrom, which is 0 until it is first heard from after the uptime calledAt.
	answers             bool
	attending           uint64
	calledAt, heardFrom int64
	// givenUp says that it was removed with its keys, and doubted that the map has forgotten something since.
	givenUp, doubted bool
}

// doubt is for a state that may be older than what the stores have seen. The caller has raised the floors.
func (old *Table) doubt() {
	unused := unusedAfter(old.counters.LastTimestamp)
	old.orders.LastID, old.orders.EndCount = max(old.orders.LastID, unused), max(old.orders.EndCount, unused)
	for _, o := range old.orders.Pending() {
		old.orders.End(o, quarryv1.Order_OUTCOME_OUTDATED, "the cluster was restored or recovered: the step may have happened")
	}
	old.regions.Unconfirm()
	old.roll.missingFrom = old.stores.uptime + downAfter
	old.Forget()
}

// unusedAfter is above the numbers that a lost life gave out: that was not one for each microsecond up to the floor of the timestamps.
func unusedAfter(floor region.Timestamp) uint64 {
	return uint64(max(floor.Time().UnixMilli()-counters.EpochMillis, 0)) * 1000
}

// Forget notes that the map has lost what it knew of some keys.
func (old *Table) Forget() {
	for _, o := range old.orders.Pending() {
		// One that may have happened is all that keeps its keys from being made anew twice. A reset of those ends it in its turn.
		if orders.IsRecreation(o) && !o.GetDelivered() {
			old.orders.End(o, quarryv1.Order_OUTCOME_OUTDATED, "the stores must say what they hold, after a reset or an upgrade")
		}
	}
	old.orders.LastID++
	old.roll.general, old.roll.forgot = old.orders.LastID, old.orders.LastID
	for _, s := range old.stores.sorted {
		s.roll.doubted = s.roll.givenUp
	}
}

// due returns the roll call that a store has yet to answer, or 0.
func (t *rollTable) due(s *store) uint64 {
	if last := max(t.general, s.roll.called); last > s.roll.answered && !s.record.GetRemoved() {
		return last
	}
	return 0
}

func (t *rollTable) unaccounted(s *store) bool { return s.roll.accounted < t.forgot }

func (t *rollTable) describe(s *store, record *quarryv1.Store) {
	record.GivenUp, record.GiveUpUnconfirmed, record.AnswersRollCalls = s.roll.givenUp, s.roll.doubted, s.roll.answers
	record.Awaited, record.Unaccounted = s.roll.answered < t.forgot && !s.record.GetRemoved(), t.unaccounted(s)
}

// takeAnswer ignores an answer, which may be nil, that is not new or that is to a roll call which a recovery has lost.
func (old *Table) takeAnswer(s *store, answer *quarryv1.RollCallAnswer) {
	number := answer.GetRollCall()
	if number <= s.roll.answered || number > old.roll.due(s) {
		return
	}
	s.roll.answered, s.roll.kept = number, nil
	if number > s.displaced.after {
		s.displaced = displacement{}
	}
	for _, kept := range answer.GetKept() {
		s.roll.kept = append(s.roll.kept, wire.CopyToProto(new(wire.RegionFromProto(kept))))
	}
	if len(s.roll.kept) == 0 {
		s.roll.accounted = number
	} else {
		old.spareKept(s, answer)
	}
}

// tickRoll asks again, now and then, the stores that had other copies, since those go away, and those with displaced regions.
// It also answers for the stores that give no answers: whatever reports for so long has reported each of its regions.
func (old *Table) tickRoll() {
	for _, s := range old.stores.sorted {
		a, due := &s.roll, old.roll.due(s)
		if due == 0 && (old.roll.unaccounted(s) || len(s.displaced.regions) > 0) && !s.record.GetRemoved() && old.stores.uptime%downAfter == 0 {
			old.orders.LastID++
			a.called = old.orders.LastID
		}
		if a.answers || due == 0 {
			continue
		}
		switch heard := s.leasedUntil.Load() - storeLease; {
		case a.attending <= a.answered || old.stores.isDown(s):
			a.attending, a.calledAt, a.heardFrom = due, old.stores.uptime, 0
		case a.heardFrom == 0 && heard >= a.calledAt:
			a.heardFrom = heard
		case a.heardFrom != 0 && heard-a.heardFrom >= downAfter:
			old.takeAnswer(s, &quarryv1.RollCallAnswer{RollCall: a.attending})
		}
	}
}

func (old *Table) saveRoll() []byte {
	buf := wire.AppendUints(nil, old.roll.general, old.roll.forgot, uint64(old.roll.missingFrom))
	for _, s := range old.stores.sorted {
		a := &s.roll
		buf = wire.AppendUints(buf, a.called, a.answered, a.accounted, rules.Bit(a.answers), a.attending, uint64(a.calledAt), uint64(a.heardFrom), rules.Bit(a.givenUp), rules.Bit(a.doubted))
		buf = wire.AppendUints(buf, uint64(len(a.kept)))
		for _, kept := range a.kept {
			buf = appendCopy(buf, new(wire.RegionFromProto(kept)))
		}
	}
	return buf
}

func (old *Table) loadRoll(d *wire.Decoder) {
	old.roll = rollTable{d.Uint(), d.Uint(), int64(d.Uint())}
	for _, s := range old.stores.sorted {
		s.roll = attendance{d.Uint(), d.Uint(), d.Uint(), nil, d.Uint() != 0, d.Uint(), int64(d.Uint()), int64(d.Uint()), d.Uint() != 0, d.Uint() != 0}
		rules.ReadEach(d, func() { s.roll.kept = append(s.roll.kept, wire.CopyToProto(new(readCopy(d)))) })
	}
}
