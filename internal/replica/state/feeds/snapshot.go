package feeds

import (
	"maps"
	"slices"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

// Sections are the table's part of a snapshot, beside its lists.
func (t *Table) Sections() []rules.Section {
	return []rules.Section{
		{Number: 30, Save: t.saveFeeds, Load: t.loadFeeds},
		{Number: 32, Save: t.shards.saveShards, Load: t.shards.loadShards},
		{Number: 50, Save: t.saveMissingServers, Load: t.loadMissingServers},
		{Number: 231, Since: rules.Version8, Save: t.holds.save, Load: t.holds.load},
		{Number: 232, Since: rules.Version9, Save: t.saveDoubts, Load: t.loadDoubts},
	}
}

// saveDoubts writes when timestamps may have been behind, and then a 1 and repeatsAfter if they may repeat.
func (t *Table) saveDoubts() []byte {
	buf := wire.AppendUints(nil, uint64(t.behind.from), uint64(t.behind.until))
	if t.mayRepeat {
		buf = wire.AppendUints(buf, 1, uint64(t.repeatsAfter))
	}
	return buf
}

func (t *Table) loadDoubts(d *wire.Decoder) {
	t.behind = behind{region.Timestamp(d.Uint()), region.Timestamp(d.Uint())}
	t.mayRepeat = d.More() && d.Uint() != 0
	if d.More() {
		t.repeatsAfter = region.Timestamp(d.Uint())
	}
}

// CaptureLists returns a function that appends the feed servers and the subscriptions, as they are now.
func (t *Table) CaptureLists() func(buf []byte) ([]byte, error) {
	servers, subscriptions := t.Servers(), t.subscriptions.Values()
	return func(buf []byte) ([]byte, error) {
		buf, err := rules.AppendRecords(buf, servers)
		if err != nil {
			return nil, err
		}
		return rules.AppendRecords(buf, subscriptions)
	}
}

// LoadLists reads what CaptureLists wrote.
func (t *Table) LoadLists(d *wire.Decoder) {
	rules.ReadRecords(d, func(s *quarryv1.FeedServer) { t.servers[s.GetAddress()] = s })
	rules.ReadRecords(d, func(s *quarryv1.Subscription) { t.subscriptions.Set(s.GetName(), s) })
}

// AppendRanks appends the rank of each subscription.
func (t *Table) AppendRanks(buf []byte) []byte {
	for _, name := range t.subscriptions.Keys() {
		buf = wire.AppendUints(buf, t.leases[name].rank)
	}
	return buf
}

// LoadRanks reads what AppendRanks wrote.
func (t *Table) LoadRanks(d *wire.Decoder) {
	for _, name := range t.subscriptions.Keys() {
		lease := t.leases[name]
		lease.rank = d.Uint()
		t.leases[name] = lease
	}
}

// saveFeeds writes uptime, the timeline and the tombstones, and then one item for each feed server
// and subscription, in their lists' order. RestoredAt and lostPoint end it, from formats 3 and 4 on.
func (t *Table) saveFeeds() []byte {
	buf := t.timeline.appendTo(wire.AppendUints(nil, uint64(t.Uptime)))
	buf = wire.AppendUints(buf, uint64(len(t.tombstones)))
	for _, name := range t.tombstones {
		buf = wire.AppendBytes(buf, []byte(name))
	}
	for _, address := range slices.Sorted(maps.Keys(t.servers)) {
		buf = wire.AppendUints(buf, uint64(t.serversRenewed[address]))
	}
	for _, name := range t.subscriptions.Keys() {
		buf = wire.AppendUints(buf, uint64(t.leases[name].renewed), uint64(t.leases[name].flags))
	}
	return wire.AppendUints(buf, uint64(t.RestoredAt), uint64(t.lostPoint))
}

func (t *Table) loadFeeds(d *wire.Decoder) {
	t.Uptime = int64(d.Uint())
	t.timeline = readTimeline(d)
	rules.ReadEach(d, func() { t.tombstones = append(t.tombstones, string(d.Bytes())) })
	for _, address := range slices.Sorted(maps.Keys(t.servers)) {
		t.serversRenewed[address] = int64(d.Uint())
	}
	for _, name := range t.subscriptions.Keys() {
		t.leases[name] = subscriptionLease{renewed: int64(d.Uint()), flags: leaseFlags(d.Uint())}
	}
	if d.More() {
		t.RestoredAt = region.Timestamp(d.Uint())
	}
	if d.More() {
		t.lostPoint = region.Timestamp(d.Uint())
	}
}
