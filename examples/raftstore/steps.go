package main

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// proposeVoters lets one store vote and drops another, either of which may be 0.
func (g *group) proposeVoters(joining, leaving uint64) error {
	var changes []*pb.ConfChangeSingle
	if joining != 0 {
		changes = append(changes, peerChange(pb.ConfChangeAddNode, joining))
	}
	if leaving != 0 {
		changes = append(changes, peerChange(pb.ConfChangeRemoveNode, leaving))
	}
	return g.proposePeers(changes...)
}

func (g *group) transfer(to uint64) {
	g.transferring = true
	g.raft.TransferLeader(to)
	g.touch()
}

func peerChange(kind pb.ConfChangeType, store uint64) *pb.ConfChangeSingle {
	return &pb.ConfChangeSingle{Type: &kind, NodeId: &store}
}

// finishStep is what a leader does about a step that is half done, with or without an order.
func (g *group) finishStep() {
	staying := g.Conf.GetVoters()
	switch {
	case !g.isLeader() || g.raft.BasicStatus().LeadTransferee != 0:
	case g.transferring:
		// Raft has given the transfer up, but cannot promise that it will never happen.
		g.transferring = g.propose(command{Bump: true}) != nil
	case g.isJoint() && slices.Contains(staying, g.s.id):
		_ = g.proposePeers()
	case g.isJoint():
		// The peer that is leaving has been elected.
		lagging := g.lagging()
		if heir := slices.IndexFunc(staying, func(id uint64) bool { return !slices.Contains(lagging, id) }); heir >= 0 {
			g.raft.TransferLeader(staying[heir])
		}
	}
}
