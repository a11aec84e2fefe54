package sizeindex

import (
	"bytes"
	"errors"
	"fmt"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/keytree"
	"quarry.example/quarry/server/internal/replica/regiontree"
)

// auditSlots is how many slots one Audit checks. At one call a tick, that is 6,400 a second.
const auditSlots = 128

// sample is a part of the tree, copied at the position that the index then publishes.
type sample struct {
	batch regiontree.Batch
	total keytree.Weight
	// more says that slots follow those in the batch.
	more   bool
	cursor keytree.Cursor
}

// Audit brings a built index up to date and compares its next few slots with the tree at the same
// position. On a mismatch it discards the index, which refuses queries until it is built again.
func (x *Index) Audit() {
	x.working.Lock()
	defer x.working.Unlock()
	s, sample := x.sums, &x.worker.sample
	if s == nil {
		return
	}
	sweeping := false
	x.refresh(func(t *regiontree.Tree) {
		sweeping = t.Sweeping()
		if !sweeping {
			sample.more, sample.total = t.LoadSlots(&sample.batch, s.audited, auditSlots), t.Total()
		}
	})
	if sweeping {
		return
	}
	// No lock is needed: only the worker changes the index, and no query reads the recount.
	if err := s.check(sample); err != nil {
		x.logger.Error("the size index differs from the region tree, and will be rebuilt", "position", s.position, "mismatch", err)
		x.discard()
		x.mismatches.Add(1)
	}
}

func (s *sums) check(sample *sample) error {
	if total := s.order.Total(); total != sample.total {
		return fmt.Errorf("the index adds up to %+v and the tree to %+v", total, sample.total)
	}
	for i := range sample.batch.Extents {
		want := &sample.batch.Extents[i]
		if err := s.checkSlot(want, &sample.cursor); err != nil {
			return fmt.Errorf("the span that starts at %.64q: %w", want.Start, err)
		}
		for place, peer := range want.Peers {
			number := s.number(peer)
			add(&s.stores[number].recount, want.Kind.Weight(want.Bytes, want.Keys), place == int(want.Leader))
		}
		s.audited++
	}
	if sample.more {
		return nil
	}
	s.audited = 0
	for i := range s.stores {
		st := &s.stores[i]
		if st.total != st.recount {
			return fmt.Errorf("a store's total is %+v, but its regions add up to %+v", st.total, st.recount)
		}
		st.recount = region.StoreTotal{Store: st.total.Store}
	}
	return nil
}

func (s *sums) checkSlot(want *regiontree.Extent, cursor *keytree.Cursor) error {
	var e entry
	if want.Slot < s.entries.Len() {
		e = *s.entries.At(want.Slot)
	}
	switch {
	case e.kind != want.Kind || e.bytes != want.Bytes || e.keys != want.Keys:
		return fmt.Errorf("it weighs %+v in the index and %+v in the tree", e.weight(), want.Kind.Weight(want.Bytes, want.Keys))
	case e.leader != want.Leader || !s.hasPeers(&e, want.Peers):
		return errors.New("its leader or peers differ")
	case e.kind == regiontree.Unused:
		return nil
	case !cursor.SeekLE(s.order, want.Start) || cursor.Slot != want.Slot || cursor.Leaf != e.leaf || !bytes.Equal(cursor.Key, want.Start):
		return errors.New("its start key differs")
	case !s.order.AddsUp(e.leaf):
		return errors.New("the sums above it do not add up")
	default:
		return nil
	}
}
