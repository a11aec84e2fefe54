package client

import (
	"slices"

	"quarry.example/quarry/region"
)

// MoveSteps returns the steps that give a region other peers, and one of those as its leader. Each peer is added before
// the one that it replaces is removed. Lagging peers go first, and otherwise in the order of r.Peers, so put dead ones first.
func MoveSteps(r *region.Region, peers []uint64, leader uint64) (steps []Step) {
	joining, leaving := turnover(r, peers)
	for i, peer := range joining {
		if i > 0 && len(leaving) > 0 {
			steps, leaving = append(steps, Step{Kind: RemovePeer, Store: leaving[0]}), leaving[1:]
		}
		steps = append(steps, Step{Kind: AddPeer, Store: peer})
	}
	for _, peer := range leaving {
		steps = append(steps, Step{Kind: RemovePeer, Store: peer})
	}
	if leader != r.Leader {
		steps = append(steps, Step{Kind: TransferLeader, Store: leader})
	}
	if !slices.Contains(peers, r.Leader) {
		steps = append(steps, Step{Kind: RemovePeer, Store: r.Leader})
	}
	return steps
}

// SwapSteps is MoveSteps for stores that can all swap peers, so that the region never has a voter too many. A leader
// that is to be replaced first hands over to another peer, if it has one that is caught up.
func SwapSteps(r *region.Region, peers []uint64, leader uint64) (steps []Step) {
	now := r.Clone()
	for {
		joining, leaving := turnover(&now, peers)
		heirs := slices.DeleteFunc(slices.Clone(now.Peers), func(peer uint64) bool { return peer == now.Leader || !now.CaughtUp(peer) })
		switch {
		case len(joining) > 0 && len(leaving) > 0:
			steps = append(steps, Step{Kind: SwapPeer, Store: joining[0], Leaving: leaving[0]})
			now.Peers = append(slices.DeleteFunc(now.Peers, func(peer uint64) bool { return peer == leaving[0] }), joining[0])
		case len(joining) > 0 && len(heirs) > 0 && !slices.Contains(peers, now.Leader):
			if now.Leader = heirs[len(heirs)-1]; slices.Contains(heirs, leader) {
				now.Leader = leader
			}
			steps = append(steps, Step{Kind: TransferLeader, Store: now.Leader})
		default:
			return append(steps, MoveSteps(&now, peers, leader)...)
		}
	}
}

// turnover returns those of peers that r lacks, and r's followers that are not among them, the lagging ones first.
func turnover(r *region.Region, peers []uint64) (joining, leaving []uint64) {
	for _, caughtUp := range []bool{false, true} {
		for _, peer := range r.Peers {
			if peer != r.Leader && !slices.Contains(peers, peer) && r.CaughtUp(peer) == caughtUp {
				leaving = append(leaving, peer)
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(peers), func(peer uint64) bool { return slices.Contains(r.Peers, peer) }), leaving
}
