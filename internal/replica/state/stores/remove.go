package stores

import (
	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

// Remove ends a store for good. It leaves it to the leader to check what the map gives the store, which takes a scan.
func (t *Table) Remove(at rules.Step, request *quarryv1.RemoveStoreRequest) (*quarryv1.RemoveStoreResponse, error) {
	id, givesUp := request.GetStore(), request.GetGiveUpKeys()
	s := t.byID[id]
	var err error
	switch {
	case s == nil && t.gate.restored && givesUp:
		// The backup may be older than the store. Until it is known, no report can name it as a peer.
		err = t.checkRoomFor(id)
	case s == nil && t.gate.restored:
		err = refusal.NotFound.Because("store %d is not registered: if it is newer than the backup, and gone for good, give it up with --give-up-keys", id)
	case s == nil:
		err = refusal.NotFound.If(rules.UnknownStore(id))
	case s.removed:
	case !t.isDown(s) && (!s.draining || request.GetOnlyIfDown()):
		err = refusal.Invalid.Because("store %d is up: drain it first, or stop it and wait %d s until it is down", id, downAfter/1000)
	case !givesUp:
		err = t.CheckVacant(id)
	}
	if err != nil {
		return nil, err
	}
	t.remove(at, t.add(id), givesUp)
	t.orders.SettleAll()
	t.openIfHeard(at)
	return &quarryv1.RemoveStoreResponse{}, nil
}

// HasNoClaim is the word of a known store that keeps claims. It holds for as long as its mark: to confirm
// that it has taken a region, it must first give a higher one, which its removal prevents.
func (t *Table) HasNoClaim(id uint64) bool { return t.byID[id].vacant && t.byID[id].keepsClaims }

// HasSpares says whether a store's last report showed a spare.
func (t *Table) HasSpares(id uint64) bool { return t.exists(id) && t.byID[id].spares }

// CheckVacant says why a store may hold keys, as far as its own word goes.
func (t *Table) CheckVacant(id uint64) error {
	const giveUp = "if it is gone for good, give it up with --give-up-keys"
	switch s := t.byID[id]; {
	case !t.exists(id):
	case t.gate.closed:
		return refusal.Invalid.Because("the cluster is closed, so nothing shows what store %d holds: %s", id, giveUp)
	case t.HasNoClaim(id):
	case t.isDown(s):
		return refusal.Invalid.Because("store %d is down, and may have the last copy of some keys: start it and drain it, or %s", id, giveUp)
	case !s.vacant:
		return refusal.Invalid.Because("store %d has not said that it holds nothing: let its regions leave and any survey end, "+
			"or if its program never says so, accept the loss of what it holds with --give-up-keys", id)
	}
	return nil
}

func (t *Table) remove(at rules.Step, s *store, givenUp bool) {
	t.noteUntold(at, s)
	if s.awaited && !s.removed {
		t.NoteLostWitness(at)
	}
	// One that is down may only be cut off, with regions to write to. The process of a drained one may run other stores.
	t.release(s, t.isDown(s) || s.keepsClaims || s.replicated || t.gate.closed)
	// A folder that has saved nothing here can go back to where it came from.
	mayStray := s.awaited || s.position == 0 || s.hasCome() && s.mark == s.brought.mark
	t.gate.abandoned = t.gate.abandoned || at.Version >= rules.Version7 && !s.removed && mayStray
	t.removed += int(rules.Bit(!s.removed))
	s.removed, s.draining, s.cordoned, s.givenUp = true, false, false, s.givenUp || givenUp
	s.setLabels(nil)
	t.announce(at, s)
}
