package regiontree

import (
	"errors"
	"fmt"
	"io"
	"maps"

	"quarry.example/quarry/server/internal/replica/keytree"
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
	t.rules, t.trusted, t.accounts = d.rules, d.trusted, d.accounts
	t.sweeper.debt, t.sweeper.lingering, t.sweeper.refunds = d.debt, d.lingering, d.refunds
	t.holdings, t.claims = maps.Clone(d.refunds.holdings), d.claims
	if err := t.tombstones.restore(d); err != nil {
		return err
	}
	t.highestID = max(t.tombstones.older.highestID(), t.tombstones.recent.highestID(), d.lastID)
	order := keytree.NewBuilder(t.order)
	for left := d.spans; left > 0; left -= min(left, warmGroup) {
		first := t.records.Len()
		for range min(left, warmGroup) {
			slot, r := t.records.Alloc()
			if err := d.span(r); err != nil {
				return err
			}
			if len(d.peers) > 0 {
				t.seat(r, d.peers, d.peers[r.leader], &d.roles)
			}
			t.count(d.key, r)
			t.charge(r)
			if t.rules == Rules1 {
				t.trust(r.version)
			}
			order.Add(d.key, slot)
		}
		if err := t.fileIDs(first); err != nil {
			return err
		}
	}
	order.Flush()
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

// fileIDs enters the regions from slot first on in the ID table, together so that the cache misses
// overlap.
func (t *Tree) fileIDs(first uint32) error {
	for slot := first; slot < t.records.Len(); slot++ {
		t.ids.warm(t.ids.hash(t.records.At(slot).id))
	}
	for slot := first; slot < t.records.Len(); slot++ {
		if r := t.records.At(slot); r.kind() == Region {
			if t.ids.find(r.id) != 0 {
				return fmt.Errorf("region %d appears twice", r.id)
			}
			t.file(r.id, slot)
		}
	}
	return nil
}
