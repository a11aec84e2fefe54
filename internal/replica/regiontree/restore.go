package regiontree

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/keytree"
	"quarry.example/quarry/server/internal/replica/slab"
)

// IDParts is how many parts a Restorer files the IDs in. Each reads every record, so more would gain little.
const IDParts = 4

// Restorer builds the tree that a Snapshotter encoded, in steps that can share the work among cores. It reads nothing past the snapshot's end.
//
// The caller gives Add each batch from Decode, in order; then calls FileIDs for each part; and then Finish, even after an error.
// Decode may run beside Add, and the calls of FileIDs beside each other.
type Restorer struct {
	tree    *Tree
	decoder *decoder
	order   *keytree.Builder
	// stretches has the slots that are kept for each store's regions, by its number, and slots those taken for a batch.
	stretches []stretch
	slots     []uint32
	// unfiled has the cells that found no room in their segments.
	unfiled [IDParts][]cell
}

// A store's regions lie together, in stretches of up to longestStretch slots. If it reports them in the order of their keys, most heartbeats
// then find their record in the same page as the last.
const longestStretch = 64

type stretch struct{ next, end, length uint32 }

// NewRestorer reads all that precedes the spans of a snapshot taken at position.
func NewRestorer(position uint64, source Source) (*Restorer, error) {
	t := newEmpty()
	t.position = position
	r := &Restorer{tree: t, decoder: newDecoder(source), order: keytree.NewBuilder(t.order)}
	if err := t.restore(r.decoder); err != nil {
		return nil, r.fail(err)
	}
	return r, nil
}

// Finish returns the tree, unless it is given the error of a step.
func (r *Restorer) Finish(err error) (*Tree, error) {
	ids := &r.tree.ids
	for _, c := range slices.Concat(r.unfiled[:]...) {
		for err = cmp.Or(err, ids.checkNew(c)); err == nil && !ids.put(c); {
			ids.split()
		}
	}
	if err != nil {
		return nil, r.fail(err)
	}
	return r.tree, nil
}

func (r *Restorer) fail(err error) error {
	if r.tree.Free(); errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return fmt.Errorf("reading the region map's snapshot: %w", err)
}

func (t *Tree) restore(d *decoder) error {
	if err := d.header(); err != nil {
		return err
	}
	t.rules, t.trusted, t.revoked, t.resets, t.refused = d.rules, d.trusted, d.revoked, d.resets, d.refused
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
	return nil
}

// A SpanBatch ends at either limit.
const batchSpans, batchKeyBytes = 4096, 256 << 10

// SpanBatch has some decoded spans. Their keys, and their peers, learners and lagging stores, lie one after another.
type SpanBatch struct {
	spans  []decodedSpan
	keys   []byte
	stores []uint64
}

type decodedSpan struct {
	record
	// store is its leader, or 0.
	store                     uint64
	voters, learners, lagging uint8
}

// Decode replaces a batch by the next spans, and reports whether more follow.
func (r *Restorer) Decode(b *SpanBatch) (more bool, _ error) {
	d := r.decoder
	b.spans, b.keys, b.stores = b.spans[:0], b.keys[:0], b.stores[:0]
	for more = true; more && len(b.spans) < batchSpans && len(b.keys) < batchKeyBytes; more = d.total.Regions+d.total.Gaps < d.spans {
		b.spans = append(b.spans, decodedSpan{})
		s := &b.spans[len(b.spans)-1]
		if err := d.span(&s.record); err != nil {
			return false, err
		}
		if len(d.peers) > 0 {
			s.store = d.peers[s.leader]
		}
		s.keyBytes, s.voters, s.learners, s.lagging = uint16(len(d.key)), uint8(len(d.peers)), uint8(len(d.roles.Learners)), uint8(len(d.roles.Lagging))
		b.keys, b.stores = append(b.keys, d.key...), append(append(append(b.stores, d.peers...), d.roles.Learners...), d.roles.Lagging...)
	}
	return more, nil
}

func cutFirst[T any](list *[]T, count int) (first []T) {
	first, *list = (*list)[:count], (*list)[count:]
	return first
}

// Add enters a batch.
func (r *Restorer) Add(b *SpanBatch) {
	t := r.tree
	r.slots = r.slots[:0]
	for i := range b.spans {
		r.slots = append(r.slots, r.takeSlot(t.stores.number(b.spans[i].store)))
	}
	if t.addSpans(*b, r.slots, r.order); t.spans() < r.decoder.spans {
		return
	}
	r.order.Flush()
	for _, s := range r.stretches {
		for slot := s.next; slot < s.end; slot++ {
			t.records.Release(slot)
		}
	}
	t.ids.count = t.total.Regions
	t.ids.reserve(t.ids.count)
}

func (r *Restorer) takeSlot(store storeNumber) uint32 {
	for uint64(len(r.stretches)) <= store {
		r.stretches = append(r.stretches, stretch{})
	}
	s, records := &r.stretches[store], &r.tree.records
	if s.next == s.end {
		s.length = min(2*s.length+1, longestStretch)
		s.next, s.end = records.Len(), records.Len()+s.length
		records.Grow(s.end)
	}
	s.next++
	return s.next - 1
}

func (t *Tree) addSpans(b SpanBatch, slots []uint32, order *keytree.Builder) {
	for i, slot := range slots {
		if i%slab.WarmGroup == 0 {
			t.records.Warm(slots[i:min(i+slab.WarmGroup, len(slots))])
		}
		s, r := &b.spans[i], t.records.Edit(slot)
		if *r = s.record; s.voters > 0 {
			peers := cutFirst(&b.stores, int(s.voters))
			t.seat(r, peers, peers[r.leader], &region.Roles{Learners: cutFirst(&b.stores, int(s.learners)), Lagging: cutFirst(&b.stores, int(s.lagging))})
		} else {
			r.counter = t.stores.number(r.counter)
		}
		t.count(r)
		t.charge(r)
		if t.rules == Rules1 {
			t.trust(r.version)
		}
		t.highestID, t.ids.sum = max(t.highestID, r.id), t.ids.sum+r.id
		order.Add(cutFirst(&b.keys, int(r.keyBytes)), slot)
	}
}

func (m *tombstones) restore(d *decoder) (err error) {
	m.cycle, m.began, m.beforeCycle, m.ripe = d.cycle, d.began, int(d.beforeCycle), int(d.ripe)
	m.skipped, m.amnesties = d.skipped, d.amnesties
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

// FileIDs enters regions in the ID table. Each part has its own segments of that.
func (r *Restorer) FileIDs(part uint32) error {
	t := &r.tree.ids
	var cells [slab.WarmGroup]cell
	var homes [slab.WarmGroup]uint32
	for slot := uint32(0); slot < t.records.Len(); {
		count := uint64(0)
		for ; slot < t.records.Len() && count < slab.WarmGroup; slot++ {
			id := t.records.At(slot).id
			hash := t.hash(id)
			cells[count], homes[count] = cell{hash, slot}, t.home(hash)
			count += bit(id != 0) & bit(homes[count]/segmentBuckets%IDParts == part)
		}
		t.buckets.Warm(homes[:count])
		for _, c := range cells[:count] {
			if err := t.checkNew(c); err != nil {
				return err
			}
			if !t.put(c) {
				r.unfiled[part] = append(r.unfiled[part], c)
			}
		}
	}
	return nil
}

func (t *idTable) checkNew(c cell) error {
	if id := t.records.At(c.slot).id; t.find(id) != 0 {
		return fmt.Errorf("region %d appears twice", id)
	}
	return nil
}
