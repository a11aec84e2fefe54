package stores

import (
	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/state/counters"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

// CaptureRecords returns a function that returns the stores' records as they are now.
func (t *Table) CaptureRecords() func() []*quarryv1.Store {
	records, heard := make([]record, len(t.sorted)), make([]int64, len(t.sorted))
	for i, s := range t.sorted {
		records[i], heard[i] = s.record, s.heard.Load()
	}
	return func() []*quarryv1.Store {
		messages := make([]*quarryv1.Store, len(records))
		for i := range records {
			messages[i] = records[i].toProto(heard[i])
		}
		return messages
	}
}

// LoadRecord adds a record from a snapshot.
func (t *Table) LoadRecord(r *quarryv1.Store) {
	s := t.add(r.GetId())
	s.record = record{
		id: r.GetId(), address: r.GetAddress(), position: r.GetPosition(), registration: r.GetRegistration(), cordoned: r.GetCordoned(),
		inheritsExpiry: r.GetInheritsExpiry(), keepsClaims: r.GetKeepsClaims(), replicated: r.GetReplicatedFolder(), draining: r.GetDraining(), removed: r.GetRemoved(), givenUp: r.GetGivenUp(),
	}
	s.setLabels(r.GetLabels())
	s.heard.Store(r.GetHeardMillis())
	t.removed, t.changed = t.removed+int(rules.Bit(s.removed)), max(t.changed, s.position)
}

// Sections are the table's part of a snapshot, beside its records.
func (t *Table) Sections() []rules.Section {
	return []rules.Section{
		{Number: 130, Save: t.saveStores, Load: t.loadStores},
		{Number: 131, Save: t.saveGate, Load: t.loadGate},
		{Number: 132, Save: t.saveArrivals, Load: t.loadArrivals},
		{Number: 133, Save: t.kin.saveReplicas, Load: t.kin.loadReplicas},
		{Number: 137, Save: t.saveClaimed, Load: t.loadClaimed},
		{Number: 138, Save: t.saveHistories, Load: t.loadHistories},
		{Number: 139, Save: t.kin.saveClusters, Load: t.kin.loadClusters},
		{Number: 143, Save: t.saveBackupClock, Load: t.loadBackupClock},
		{Number: 146, Since: rules.Version8, Save: t.saveOperatorsWord, Load: t.loadOperatorsWord},
		{Number: 147, Since: rules.Version8, Save: t.saveSighting, Load: t.loadSighting},
		{Number: 151, Since: rules.Version8, Save: t.saveSearch, Load: t.loadSearch},
		{Number: 148, Since: rules.Version8, Save: t.saveChecks, Load: t.loadChecks},
		{Number: 149, Since: rules.Version8, Save: t.saveUntold, Load: t.loadUntold},
		{Number: 152, Since: rules.Version9, Save: t.saveReportsAfter, Load: t.loadReportsAfter},
		{Number: 158, Since: rules.Version9, Save: t.saveNotice, Load: t.loadNotice},
	}
}

// saveStores writes the fenced sessions, and then one item for each store, in order.
func (t *Table) saveStores() []byte {
	buf := wire.AppendUints(nil, rules.Bit(t.adopted), rules.Bit(t.mapForgot), rules.Bit(t.forgetful), uint64(len(t.fencedOrder)))
	for _, session := range t.fencedOrder {
		buf = wire.AppendUints(buf, session, t.fenced[session])
	}
	for _, s := range t.sorted {
		var liveUntil int64
		if own := t.running[s.session]; own != nil {
			liveUntil = own.liveUntil
		}
		buf = wire.AppendUints(buf, uint64(s.leasedUntil.Load()), uint64(s.registered), s.session, rules.Bit(s.proven), rules.Bit(s.awaited), rules.Bit(s.bounded),
			s.mark.Registration, s.mark.Saves, s.restoredMark.Registration, s.restoredMark.Saves, rules.Bit(s.vacant),
			s.capacity, s.available, s.taken, s.takenBefore, rules.Bit(s.takesOrders), rules.Bit(s.tookOrders), rules.Bit(s.swapsPeers),
			uint64(liveUntil))
	}
	return buf
}

func (t *Table) loadStores(d *wire.Decoder) {
	set := func() bool { return d.Uint() != 0 }
	mark := func() region.Mark { return region.Mark{Registration: d.Uint(), Saves: d.Uint()} }
	t.adopted, t.mapForgot, t.forgetful = set(), set(), set()
	rules.ReadEach(d, func() { t.fence(d.Uint(), d.Uint()) })
	for _, s := range t.sorted {
		s.leasedUntil.Store(int64(d.Uint()))
		s.registered, s.session, s.proven, s.awaited, s.bounded = int64(d.Uint()), d.Uint(), set(), set(), set()
		s.mark, s.restoredMark, s.vacant = mark(), mark(), set()
		s.status = status{d.Uint(), d.Uint(), d.Uint(), d.Uint(), set(), set(), set(), false}
		t.resume(s, int64(d.Uint()))
	}
}

// resume binds a store that has been loaded.
func (t *Table) resume(s *store, liveUntil int64) {
	if t.bind(s); s.session != 0 {
		t.running[s.session].liveUntil = liveUntil
	}
}

func (t *Table) saveGate() []byte {
	g := &t.gate
	buf := wire.AppendUints(nil, rules.Bit(g.restored), rules.Bit(g.closed), rules.Bit(g.expiresFeeds), uint64(g.expiredUntil),
		uint64(g.accepted), g.aheadStore, g.ahead.ID, uint64(g.ahead.Timestamp), uint64(len(g.named)))
	return wire.AppendUints(buf, g.named...)
}

func (t *Table) loadGate(d *wire.Decoder) {
	t.gate = gate{restored: d.Uint() != 0, closed: d.Uint() != 0, expiresFeeds: d.Uint() != 0, expiredUntil: region.Timestamp(d.Uint())}
	t.gate.bounds = bounds{region.Timestamp(d.Uint()), d.Uint(), counters.Floors{ID: d.Uint(), Timestamp: region.Timestamp(d.Uint())}}
	rules.ReadEach(d, func() { t.gate.named = append(t.gate.named, d.Uint()) })
}

func (t *Table) saveBackupClock() []byte         { return wire.AppendUints(nil, uint64(t.gate.backedUp)) }
func (t *Table) loadBackupClock(d *wire.Decoder) { t.gate.backedUp = int64(d.Uint()) }

// saveSighting adds a 1 for bridged, which only version 9 sets.
func (t *Table) saveSighting() []byte {
	return wire.AppendUints(nil, []uint64{rules.Bit(t.gate.sighted), 1}[:1+rules.Bit(t.gate.bridged)]...)
}

func (t *Table) loadSighting(d *wire.Decoder) {
	t.gate.sighted = d.Uint() != 0
	t.gate.bridged = d.More() && d.Uint() != 0
}

func (t *Table) saveSearch() []byte         { return wire.AppendUints(nil, t.gate.search) }
func (t *Table) loadSearch(d *wire.Decoder) { t.gate.search = d.Uint() }

// saveArrivals writes the rest of the gate, and of each store in order.
func (t *Table) saveArrivals() []byte {
	buf := wire.AppendUints(nil, rules.Bit(t.gate.whole), rules.Bit(t.gate.acceptsOld), rules.Bit(t.gate.granted), rules.Bit(t.gate.abandoned))
	for _, s := range t.sorted {
		buf = wire.AppendUints(buf, rules.Bit(s.keepsRoll), rules.Bit(s.witnessed), rules.Bit(s.returned))
		buf = wire.AppendUints(buf, rules.Bit(s.spares), s.brought.mark.Registration, s.brought.mark.Saves, s.exposed, uint64(len(s.disowns)))
		buf = wire.AppendUints(buf, s.disowns...)
	}
	return buf
}

func (t *Table) loadArrivals(d *wire.Decoder) {
	t.gate.whole, t.gate.acceptsOld, t.gate.granted, t.gate.abandoned = d.Uint() != 0, d.Uint() != 0, d.Uint() != 0, d.Uint() != 0
	for _, s := range t.sorted {
		s.keepsRoll, s.witnessed, s.returned = d.Uint() != 0, d.Uint() != 0, d.Uint() != 0
		s.spares, s.brought.mark, s.exposed = d.Uint() != 0, region.Mark{Registration: d.Uint(), Saves: d.Uint()}, d.Uint()
		rules.ReadEach(d, func() { s.disowns = append(s.disowns, d.Uint()) })
	}
}

func (t *Table) saveChecks() (buf []byte) {
	for _, s := range t.sorted {
		buf = wire.AppendUints(buf, s.mapCheck.GetAfter()+rules.Bit(s.mapCheck != nil), s.mapCheck.GetDiffering(), rules.Bit(s.findsTenants))
	}
	return buf
}

func (t *Table) loadChecks(d *wire.Decoder) {
	for _, s := range t.sorted {
		if given, differing := d.Uint(), d.Uint(); given > 0 {
			s.mapCheck = &quarryv1.MapCheck{After: given - 1, Differing: differing}
		}
		s.findsTenants = d.Uint() != 0
	}
}

func (t *Table) saveReportsAfter() (buf []byte) {
	for _, s := range t.sorted {
		buf = wire.AppendUints(buf, s.reportsAfter)
	}
	return buf
}

func (t *Table) loadReportsAfter(d *wire.Decoder) {
	for _, s := range t.sorted {
		s.reportsAfter = d.Uint()
	}
}
