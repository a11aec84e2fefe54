package sizeindex

import (
	"fmt"

	"quarry.example/quarry/server/internal/replica/keytree"
)

// auditSlots is how many slots one Audit checks, with their share of the nodes. At one call a tick, that is 25,600 a second.
const auditSlots = 512

// Audit brings a built index up to date and compares its next few slots with the tree at the same
// position. On a mismatch it discards the index, which refuses queries until it is built again.
func (x *Index) Audit() {
	x.working.Lock()
	defer x.working.Unlock()
	s := x.sums
	if s == nil {
		return
	}
	if x.refresh(); s.from.Sweeping {
		return
	}
	x.mu.Lock()
	err := s.check()
	x.mu.Unlock()
	if err != nil {
		x.logger.Error("the size index differs from the region tree, and will be rebuilt", "position", s.from.Position, "mismatch", err)
		x.discard()
		x.mismatches.Add(1)
	}
}

func (s *sums) check() error {
	state := s.from.State
	if total := s.order.Total().Plain().Minus(keytree.Weight{Gaps: s.unconfirmed}); total != state.Total {
		return fmt.Errorf("the index adds up to %+v and the tree to %+v", total, state.Total)
	}
	for end := min(s.audited+auditSlots, state.Slots()); s.audited < end; s.audited++ {
		place, bytes, keys := state.Load(s.audited)
		want := place.Kind.Weight(bytes, keys)
		if got := s.sizes.Weigh(s.audited); got != want {
			return fmt.Errorf("slot %d weighs %+v in the index and %+v in the tree", s.audited, got, want)
		}
		s.ahead.credit(state, place, keytree.Weight{}.Minus(want))
		s.behind.credit(state, place, want)
	}
	for ; uint64(s.auditedNodes)*uint64(state.Slots()) < uint64(s.audited)*uint64(s.order.Nodes()); s.auditedNodes++ {
		if !s.order.AddsUp(s.auditedNodes) || !s.unsure.AddsUp(s.auditedNodes) {
			return fmt.Errorf("the sums in node %d do not add up", s.auditedNodes)
		}
	}
	if s.audited < state.Slots() {
		return nil
	}
	for number, left := range s.ahead.rest {
		if left != (storeTotal{}) || s.ahead.peerBytes[number] != 0 {
			return fmt.Errorf("the total of store %d is not the sum of its regions", state.Stores()[number])
		}
	}
	s.ahead, s.behind, s.audited, s.auditedNodes = s.behind, s.ahead, 0, 0
	return nil
}
