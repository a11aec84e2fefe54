package main

import (
	"bytes"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

var (
	errNotYet  = errors.New("a peer has yet to catch up")
	errUnheard = errors.New("a peer has yet to show that it is still there")
)

// obey returns once the step is proposed. Raft may then carry it out whatever happens here, so it can be declined only
// before. Afterwards the region's epoch or term is bound to change, and its report settles the order.
func (s *store) obey(ctx context.Context, order client.Order) error {
	keys, err := ask(s, func() (region.Range, error) {
		if g := s.guarded(order.Region); g != nil {
			return g.Range, nil
		}
		return region.Range{}, client.ErrOutdated
	})
	var cut *split
	if err == nil && order.Step().Kind == client.Split {
		cut, err = s.planSplit(ctx, keys, order.Step().Keys)
	}
	if step := order.Step(); err == nil && (step.Kind == client.AddPeer || step.Kind == client.SwapPeer) && !order.Region.Names(step.Store) {
		err = s.cluster.CheckRoom(ctx, &order, func(yield func(region.Change) error) error { return s.data.versions(keys, math.MaxUint64, yield) })
	}
	if err == nil {
		err = s.beginWhenReady(ctx, order, cut)
	}
	if s.life.Err() != nil {
		return client.ErrOutdated
	}
	return err
}

func (s *store) beginWhenReady(ctx context.Context, order client.Order, cut *split) error {
	// since is taken once nothing else holds the step up.
	for since := region.Timestamp(0); ; time.Sleep(retryPause) {
		switch err := s.do(func() error { return s.begin(ctx, order, cut, since) }); {
		case errors.Is(err, errNotYet), errors.Is(err, raft.ErrProposalDropped):
			since = 0
		case !errors.Is(err, errUnheard):
			return err
		case since == 0:
			since, _ = s.cluster.Timestamp(ctx) // The next turn asks again.
		}
	}
}

// guarded returns the group that a guard names, or nil if that does not hold. A joint or frozen region is about to change.
func (s *store) guarded(guard region.Region) *group {
	if g := s.groups[guard.ID]; g != nil && g.isLeader() && g.term == guard.Term && g.Epoch == guard.Epoch && !g.isJoint() && g.Frozen == nil {
		return g
	}
	return nil
}

func (s *store) keys(_ context.Context, keys region.Range, yield func(key []byte) error) error {
	return s.data.Contents(keys, math.MaxUint64, func(c region.Change) error { return yield(c.Key) })
}

func (s *store) planSplit(ctx context.Context, keys region.Range, at [][]byte) (*split, error) {
	if len(at) == 0 {
		total, _, _, err := s.data.size(keys, math.MaxUint64)
		if err != nil {
			return nil, err
		}
		_, count, middle, err := s.data.size(keys, total/2+1)
		if err != nil || count < 2 {
			return nil, errors.Join(err, errors.New("the region has no key to split at"))
		}
		at = [][]byte{middle}
	}
	first, err := s.cluster.AllocateIDs(ctx, uint64(len(at)))
	return &split{at, first}, err
}

// begin proposes what the step needs next, from where the region is.
func (s *store) begin(ctx context.Context, order client.Order, cut *split, since region.Timestamp) error {
	g, other, step := s.guarded(order.Region), s.guarded(order.Other), order.Step()
	switch {
	case g == nil, step.Kind == client.Merge && other == nil:
		return client.ErrOutdated
	case ctx.Err() != nil:
		return ctx.Err()
	case step.Kind == client.Split:
		s.folder.RegionID = max(s.folder.RegionID, cut.FirstID+uint64(len(cut.Keys))-1)
		return g.propose(command{Split: cut})
	case step.Kind == client.Merge && bytes.Compare(g.Range.Start, other.Range.Start) < 0:
		return beginMerge(g, other)
	case step.Kind == client.Merge:
		return beginMerge(other, g)
	case step.Kind == client.RemovePeer:
		return g.proposeVoters(since, 0, step.Store)
	case step.Kind != client.TransferLeader && !slices.Contains(g.members(), step.Store):
		// The step is given again under the new ConfVer.
		return g.proposePeers(peerChange(pb.ConfChangeAddLearnerNode, step.Store))
	case slices.Contains(g.lagging(), step.Store):
		return errNotYet
	case step.Kind == client.AddPeer, step.Kind == client.SwapPeer:
		return g.proposeVoters(since, step.Store, step.Leaving)
	case step.Kind == client.TransferLeader:
		g.transferring = true
		g.raft.TransferLeader(step.Store)
		g.touch()
		return nil
	default:
		return errors.New("the store does not know this kind of step")
	}
}

// proposeVoters lets one store vote and drops another, either of which may be 0. The order was judged by the map, which is
// always a little late. So this waits until most of the voters that it leaves are caught up, and have spoken since a timestamp.
func (g *group) proposeVoters(since region.Timestamp, joining, leaving uint64) error {
	var changes []*pb.ConfChangeSingle
	voters := slices.DeleteFunc(slices.Clone(g.voters()), func(id uint64) bool { return id == joining || id == leaving })
	if joining != 0 {
		voters, changes = append(voters, joining), append(changes, peerChange(pb.ConfChangeAddNode, joining))
	}
	if leaving != 0 {
		changes = append(changes, peerChange(pb.ConfChangeRemoveNode, leaving))
	}
	majority, lagging := len(voters)/2+1, g.lagging()
	if voters = slices.DeleteFunc(voters, func(id uint64) bool { return slices.Contains(lagging, id) }); len(voters) < majority {
		return errNotYet
	}
	unheard := func(id uint64) bool { return id != g.s.id && (since == 0 || g.s.link(id).told < since) }
	if len(slices.DeleteFunc(voters, unheard)) < majority {
		return errUnheard
	}
	return g.proposePeers(changes...)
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
