package regiontree

import (
	"errors"
	"fmt"
	"io"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/keytree"
	"quarry.example/quarry/server/internal/replica/slab"
)

// Restorer builds the tree that a Snapshotter encoded, in steps that can share the work among cores. It reads nothing past the snapshot's end.
//
// The caller passes each batch from Read through the Steps, and then calls Finish, even after an error.
// Read and the steps may run beside each other, if each takes the batches in order.
type Restorer struct {
	tree *Tree
	// keys is for Read, which has read so many spans, and states for decode.
	keys, states *decoder
	read         uint64
	order        *keytree.Builder
	// stretches has the slots that are kept for each store's regions, by the last bits of its ID, and slots is above them all.
	stretches [1 << 13]stretch
	slots     uint32
	// unfiled has the slots of regions whose IDs have the hash of an earlier one. Only their records can tell them apart.
	unfiled []uint32
}

// A store's regions lie together, in stretches of up to longestStretch slots. If it reports them in the order of their keys, most heartbeats
// then find their record in the same page as the last.
const longestStretch = 64

type stretch struct{ next, end, length uint32 }

// NewRestorer reads all that precedes the spans of a snapshot taken at position.
func NewRestorer(position uint64, source Source) (*Restorer, error) {
	t := newEmpty()
	t.position = position
	r := &Restorer{tree: t, keys: newDecoder(source), order: keytree.NewBuilder(t.order), slots: t.records.Len()}
	if err := t.restore(r.keys); err != nil {
		return nil, r.fail(err)
	}
	r.states = new(*r.keys)
	return r, nil
}

// Finish returns the tree, unless it is given the error of a step.
func (r *Restorer) Finish(err error) (*Tree, error) {
	if err != nil {
		return nil, r.fail(err)
	}
	t := r.tree
	for _, slot := range r.unfiled {
		id := t.records.At(slot).id
		if t.ids.find(id) != 0 {
			return nil, r.fail(fmt.Errorf("region %d appears twice", id))
		}
		t.ids.add(id, slot)
	}
	return t, nil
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
const batchSpans, batchBytes = 4096, 512 << 10

// SpanBatch has some spans. Their keys lie one after another, as do their encoded states, and their peers, learners and lagging stores.
type SpanBatch struct {
	spans        []decodedSpan
	slots        []uint32
	keys, states []byte
	stores       []uint64
	// slotsEnd is above its slots, and last says that no batch follows.
	slotsEnd uint32
	last     bool
}

type decodedSpan struct {
	record
	stateBytes                uint16
	voters, learners, lagging uint8
}

// Read replaces a batch by the next spans, and reports whether more follow.
func (r *Restorer) Read(b *SpanBatch) (more bool, _ error) {
	d := r.keys
	b.spans, b.slots, b.keys, b.states, b.stores = b.spans[:0], b.slots[:0], b.keys[:0], b.states[:0], b.stores[:0]
	for ; r.read < d.spans && len(b.spans) < batchSpans && len(b.keys)+len(b.states) < batchBytes; r.read++ {
		err := d.loadFields()
		if err == nil {
			err = d.startKey(r.read == 0)
		}
		if err != nil {
			return false, fmt.Errorf("span %d: %w", r.read, err)
		}
		state := d.fields.data[d.fields.at:]
		b.spans = append(b.spans, decodedSpan{record: record{keyBytes: uint16(len(d.key))}, stateBytes: uint16(len(state))})
		b.keys, b.states = append(b.keys, d.key...), append(b.states, state...)
	}
	b.last = r.read == d.spans
	return !b.last, nil
}

// Steps each take about as long as Read.
func (r *Restorer) Steps() []func(*SpanBatch) error {
	return []func(*SpanBatch) error{r.decode, r.addKeys, r.addRecords, r.fileIDs}
}

func cutFirst[T any](list *[]T, count int) (first []T) {
	first, *list = (*list)[:count], (*list)[count:]
	return first
}

// decode reads the spans' states, and chooses their slots.
func (r *Restorer) decode(b *SpanBatch) error {
	d, states := r.states, b.states
	for i := range b.spans {
		s := &b.spans[i]
		d.fields = fields{data: cutFirst(&states, int(s.stateBytes))}
		if err := d.loadedState(&s.record); err != nil {
			return err
		}
		var leader uint64
		if len(d.peers) > 0 {
			leader = d.peers[s.leader]
		}
		s.voters, s.learners, s.lagging = uint8(len(d.peers)), uint8(len(d.roles.Learners)), uint8(len(d.roles.Lagging))
		b.slots, b.stores = append(b.slots, r.takeSlot(leader)), append(append(append(b.stores, d.peers...), d.roles.Learners...), d.roles.Lagging...)
	}
	b.slotsEnd = r.slots
	return nil
}

func (r *Restorer) takeSlot(store uint64) uint32 {
	s := &r.stretches[store%uint64(len(r.stretches))]
	if s.next == s.end {
		s.length = min(2*s.length+1, longestStretch)
		s.next, s.end, r.slots = r.slots, r.slots+s.length, r.slots+s.length
	}
	s.next++
	return s.next - 1
}

func (r *Restorer) addKeys(b *SpanBatch) error {
	keys := b.keys
	for i := range b.spans {
		s := &b.spans[i]
		s.leaf = r.order.Load(cutFirst(&keys, int(s.keyBytes)), b.slots[i], s.summary())
	}
	if b.last {
		r.order.Flush()
	}
	return nil
}

func (r *Restorer) addRecords(b *SpanBatch) error {
	t, stores := r.tree, b.stores
	t.records.Grow(b.slotsEnd)
	for i, slot := range b.slots {
		if i%slab.WarmGroup == 0 {
			t.records.Warm(b.slots[i:min(i+slab.WarmGroup, len(b.slots))])
		}
		s := &b.spans[i]
		if s.voters > 0 {
			peers := cutFirst(&stores, int(s.voters))
			t.seat(&s.record, peers, peers[s.leader], &region.Roles{Learners: cutFirst(&stores, int(s.learners)), Lagging: cutFirst(&stores, int(s.lagging))})
		} else {
			s.counter = t.stores.number(s.counter)
		}
		t.count(&s.record)
		t.charge(&s.record)
		if t.rules == Rules1 {
			t.trust(s.version)
		}
		t.highestID = max(t.highestID, s.id)
		*t.records.Edit(slot) = s.record
	}
	if !b.last {
		return nil
	}
	for _, s := range &r.stretches {
		for slot := s.next; slot < s.end; slot++ {
			t.records.Release(slot)
		}
	}
	return nil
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

// fileIDs reads no record, since addRecords is at work on those.
func (r *Restorer) fileIDs(b *SpanBatch) error {
	t := &r.tree.ids
	var homes [slab.WarmGroup]uint32
	for first := 0; first < len(b.spans); first += len(homes) {
		group := b.spans[first:min(first+len(homes), len(b.spans))]
		for i := range group {
			homes[i] = t.homeOf(group[i].id)
		}
		t.buckets.Warm(homes[:len(group)])
		for i := range group {
			switch id, slot := group[i].id, b.slots[first+i]; {
			case id == 0:
			case t.mayHave(id):
				r.unfiled = append(r.unfiled, slot)
			default:
				t.add(id, slot)
			}
		}
	}
	return nil
}
