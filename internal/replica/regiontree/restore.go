package regiontree

import (
	"errors"
	"fmt"
	"io"

	"quarry.example/quarry/server/internal/replica/keytree"
	"quarry.example/quarry/server/internal/replica/slab"
)

// Restore builds the tree that a Snapshotter encoded at position. It reads nothing past the
// snapshot's end.
func Restore(position uint64, source Source) (*Tree, error) {
	t := newEmpty()
	t.position = position
	if err := t.restore(newDecoder(source)); err != nil {
		t.Free()
		if errors.Is(err, io.EOF) {
			err = io.ErrUnexpectedEOF
		}
		return nil, fmt.Errorf("reading the region map's snapshot: %w", err)
	}
	return t, nil
}

func (t *Tree) restore(d *decoder) error {
	if err := d.header(); err != nil {
		return err
	}
	t.rules, t.trusted = d.rules, d.trusted
	t.sweeper.debt, t.sweeper.lingering, t.sweeper.refunds = d.debt, d.lingering, d.refunds
	for store, account := range d.accounts {
		t.stores.book(store).account = account
	}
	for store, claim := range d.claims {
		t.stores.book(store).claim = claim
	}
	for store, unpaid := range d.refunds.holdings {
		t.stores.book(store).holdings = unpaid
	}
	if err := t.tombstones.restore(d); err != nil {
		return err
	}
	t.highestID = max(t.tombstones.older.highestID(), t.tombstones.recent.highestID(), d.lastID)
	order := keytree.NewBuilder(t.order)
	for range d.spans {
		slot, r := t.records.Alloc()
		if err := d.span(r); err != nil {
			return err
		}
		if r.keyBytes = uint16(len(d.key)); len(d.peers) > 0 {
			t.seat(r, d.peers, d.peers[r.leader], &d.roles)
		} else {
			r.counter = t.stores.number(r.counter)
		}
		t.count(r)
		t.charge(r)
		if t.rules == Rules1 {
			t.trust(r.version)
		}
		order.Add(d.key, slot)
	}
	order.Flush()
	t.ids.reserve(t.total.Regions)
	for first := uint32(0); first < t.records.Len(); first += slab.WarmGroup {
		if err := t.fileIDs(first, min(first+slab.WarmGroup, t.records.Len())); err != nil {
			return err
		}
	}
	return nil
}

func (m *tombstones) restore(d *decoder) (err error) {
	m.cycle, m.began, m.beforeCycle, m.ripe = d.cycle, d.began, int(d.beforeCycle), int(d.ripe)
	m.skipped = d.skipped
	if err := m.older.restore(d, d.older); err != nil {
		return err
	}
	if err := m.recent.restore(d, d.recent); err != nil {
		return err
	}
	var block [blockRuns]run
	for left := d.runs; left > 0; left -= min(left, blockRuns) {
		list := block[:min(left, blockRuns)]
		for i := range list {
			if list[i], err = d.run(); err != nil {
				return err
			}
		}
		m.runs.put(list)
	}
	return nil
}

func (d *tombstoneQueue) restore(from *decoder, count uint64) error {
	for range count {
		gone, err := from.tombstone()
		if err != nil {
			return err
		}
		d.push(gone)
	}
	return nil
}

// fileIDs enters the regions in some slots in the ID table, together so that the cache misses overlap.
func (t *Tree) fileIDs(first, end uint32) error {
	homes := make([]uint32, 0, slab.WarmGroup)
	for slot := first; slot < end; slot++ {
		homes = append(homes, t.ids.home(t.ids.hash(t.records.At(slot).id)))
	}
	t.ids.buckets.Warm(homes)
	for slot := first; slot < end; slot++ {
		if r := t.records.At(slot); r.kind() == Region {
			if t.ids.find(r.id) != 0 {
				return fmt.Errorf("region %d appears twice", r.id)
			}
			t.file(r.id, slot)
		}
	}
	return nil
}
