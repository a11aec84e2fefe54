package orders

import (
	"cmp"
	"fmt"
	"slices"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/majority"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

// A peer is healthy if it is not lagging, and its store is not down. Health changes without an epoch, so no guard covers
// it: an order is judged by it when it is added, and each step again when it is delivered. This starts with version 6.
// From version 7 a step is judged at every sending, and for whichever of the cordoned stores may stop.

// Brings says whether a step gives its store a copy.
func Brings(s *quarryv1.OrderStep) bool {
	return s.GetKind() == quarryv1.OrderStep_KIND_ADD_PEER || s.GetKind() == quarryv1.OrderStep_KIND_SWAP_PEER
}

// dropped returns the store whose copy a step drops, or 0.
func dropped(s *quarryv1.OrderStep) uint64 {
	switch s.GetKind() {
	case quarryv1.OrderStep_KIND_REMOVE_PEER:
		return s.GetStore()
	case quarryv1.OrderStep_KIND_SWAP_PEER:
		return s.GetLeaving()
	default:
		return 0
	}
}

// after returns a region as a step would leave it. A store that is not yet a peer becomes one only once it has caught up.
func after(r *quarryv1.Region, s *quarryv1.OrderStep) *quarryv1.Region {
	without := func(stores []uint64, store uint64) []uint64 {
		return slices.DeleteFunc(slices.Clone(stores), func(other uint64) bool { return other == store })
	}
	gone := dropped(s)
	next := &quarryv1.Region{
		Id: r.GetId(), Range: r.GetRange(), Leader: r.GetLeader(),
		Peers: without(r.GetPeers(), gone), Learners: without(r.GetLearners(), gone), Lagging: without(r.GetLagging(), gone),
	}
	switch store := s.GetStore(); {
	case s.GetKind() == quarryv1.OrderStep_KIND_TRANSFER_LEADER:
		next.Leader = store
	case Brings(s) && !slices.Contains(r.GetPeers(), store):
		next.Peers, next.Learners, next.Lagging = append(next.Peers, store), without(next.GetLearners(), store), without(next.GetLagging(), store)
	}
	return next
}

// ailment says what keeps a peer from being healthy, or is empty.
func (t *Table) ailment(r *quarryv1.Region, peer uint64) string {
	switch {
	case !t.exists(peer):
		return fmt.Sprintf("store %d has been removed", peer)
	case t.Stores.Standing(peer).Down:
		return fmt.Sprintf("store %d is down", peer)
	case slices.Contains(r.GetLagging(), peer):
		return fmt.Sprintf("store %d is lagging", peer)
	default:
		return ""
	}
}

// checkHealth says why a possible step would now endanger a region, if it would. One that only drops an unhealthy peer, or
// adds a healthy one, never does: that is the way back for a region which has lost its majority.
func (t *Table) checkHealth(r *quarryv1.Region, s *quarryv1.OrderStep) error {
	if t.version < rules.Version6 {
		return nil
	}
	if s.GetKind() == quarryv1.OrderStep_KIND_TRANSFER_LEADER {
		if ailment := t.ailment(r, s.GetStore()); ailment != "" {
			return fmt.Errorf("%s, so it cannot lead region %d", ailment, r.GetId())
		}
	}
	return t.checkMajority(r, s)
}

func (t *Table) checkMajority(r *quarryv1.Region, s *quarryv1.OrderStep) error {
	if err := t.checkMajorityWith(false, r, s); err != nil {
		return fmt.Errorf("%w: replace the unhealthy first", err)
	}
	if err := t.checkMajorityWith(t.version >= rules.Version7, r, s); err != nil {
		return fmt.Errorf("%w: end the cordon first", err)
	}
	return nil
}

// weigh says how far a peer can be counted on, and why no further.
func (t *Table) weigh(cordons bool, r *quarryv1.Region, peer uint64) (majority.Peer, string) {
	switch ailment := t.ailment(r, peer); {
	case !slices.Contains(r.GetPeers(), peer):
		return majority.None, ""
	case ailment != "":
		return majority.Ailing, ailment
	case cordons && t.Stores.Standing(peer).Cordoned:
		return majority.Cordoned, fmt.Sprintf("store %d is cordoned", peer)
	default:
		return majority.Healthy, ""
	}
}

func (t *Table) checkMajorityWith(cordons bool, r *quarryv1.Region, s *quarryv1.OrderStep) error {
	var staying []majority.Peer
	next, joins, healthy, causes := after(r, s), majority.None, 0, map[majority.Peer]string{}
	for _, id := range next.GetPeers() {
		peer, cause := t.weigh(cordons, next, id)
		if causes[peer] = cause; peer == majority.Healthy {
			healthy++
		}
		if Brings(s) && id == s.GetStore() {
			joins = peer
		} else {
			staying = append(staying, peer)
		}
	}
	if leaves, _ := t.weigh(cordons, r, dropped(s)); majority.Endangered(staying, leaves, joins) {
		return fmt.Errorf("%s, so only %d of the peers %v that region %d would have are healthy, which is no majority",
			cmp.Or(causes[majority.Cordoned], causes[majority.Ailing]), healthy, next.GetPeers(), r.GetId())
	}
	return nil
}

// withheld says whether a step that has been sent must not be sent again for now. The answer that had it may have been
// lost, so that this would be the first that its store hears of it.
func (t *Table) withheld(o *quarryv1.Order) bool {
	return t.version >= rules.Version7 && o.GetDelivered() && !o.GetCancelled() && t.checkMajority(o.GetRegion(), PresentStep(o)) != nil
}

// heldFor says what the present step waits for before it is delivered, or is empty.
func (t *Table) heldFor(o *quarryv1.Order) string {
	s, r := PresentStep(o), new(wire.RegionFromProto(o.GetRegion()))
	if Brings(s) && slices.Contains(r.Peers, s.GetStore()) && !r.Names(dropped(s)) {
		// Its leader has done all that it can.
		return fmt.Sprintf("store %d to catch up", s.GetStore())
	}
	if err := t.checkHealth(o.GetRegion(), s); err != nil {
		return "healthy peers: " + err.Error()
	}
	return ""
}

// underWay says whether a region has changed only as it does part way through the present step: the new peer has become a
// learner, or a peer that has yet to catch up or to displace the old one, or the old one has become a learner.
func underWay(o *quarryv1.Order, now *quarryv1.Region) bool {
	s := PresentStep(o)
	others := func(r *quarryv1.Region) []uint64 {
		return slices.DeleteFunc(slices.Sorted(slices.Values(r.GetPeers())), func(peer uint64) bool { return peer == s.GetStore() || peer == dropped(s) })
	}
	begun := (Brings(s) || dropped(s) != 0) && slices.Contains(now.GetLearners(), s.GetStore()) || Brings(s) && slices.Contains(now.GetPeers(), s.GetStore())
	return begun && now.GetEpoch().GetVersion() == o.GetRegion().GetEpoch().GetVersion() && slices.Equal(others(now), others(o.GetRegion()))
}

// sameRoles compares the sorted lists of the map with an order's copy of them.
func sameRoles(held *region.Region, guard *quarryv1.Region) bool {
	return slices.Equal(held.Learners(), guard.GetLearners()) && slices.Equal(held.Lagging(), guard.GetLagging())
}
