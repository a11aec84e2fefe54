package main

import (
	"cmp"
	"encoding/json"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/region"
)

// command is an entry of a region's log. Any but a write takes effect only at the epoch that is its Guard.
type command struct {
	Write *region.Change `json:",omitempty"`
	// With has the write's other changes.
	With  []region.Change `json:",omitempty"`
	Guard region.Epoch    `json:",omitzero"`

	Split  *split  `json:",omitempty"`
	Freeze *freeze `json:",omitempty"`
	Merge  *state  `json:",omitempty"`
	// Bump only raises ConfVer, so that whatever was guarded by the epoch can no longer happen. Thaw also ends a freeze.
	Bump, Thaw bool `json:",omitempty"`
}

// split makes a new region at each key, with IDs from FirstID on.
type split struct {
	Keys    [][]byte
	FirstID uint64
}

func (g *group) propose(c command) error {
	if c.Write == nil {
		c.Guard = g.Epoch
	}
	g.touch()
	return g.raft.Propose(must(json.Marshal(c)))
}

// peersContext goes with a change of peers. It names the cluster, since a peer may apply the change after a restore.
type peersContext struct {
	region.Epoch
	Cluster uint64
}

// proposePeers enters a joint configuration if it is given two changes, and leaves it if it is given none.
func (g *group) proposePeers(changes ...*pb.ConfChangeSingle) error {
	change := &pb.ConfChangeV2{Changes: changes, Context: must(json.Marshal(peersContext{g.Epoch, g.s.folder.Cluster}))}
	if len(changes) > 1 {
		change.Transition = pb.ConfChangeTransitionJointExplicit.Enum()
	}
	g.touch()
	return g.raft.ProposeConfChange(change)
}

func (g *group) apply(e *pb.Entry) {
	if e.GetTerm() > g.Applied.Term {
		// No entry of an earlier term can follow.
		g.failWrites(errNotLeader)
	}
	g.Applied = position{e.GetIndex(), e.GetTerm()}
	var c command
	if e.GetType() == pb.EntryConfChangeV2 {
		g.applyPeers(e)
	} else if len(e.GetData()) > 0 {
		check(json.Unmarshal(e.GetData(), &c))
	}
	if c.Write != nil {
		g.applyWrite(append([]region.Change{*c.Write}, c.With...))
	}
	if c.Guard != g.Epoch {
		return
	}
	g.s.mustSync = true
	switch {
	case c.Bump:
		g.Epoch.ConfVer++
	case c.Thaw:
		g.Epoch.ConfVer++
		g.Frozen = nil
	case g.Frozen != nil:
	case c.Split != nil:
		g.applySplit(c.Split)
	case c.Freeze != nil:
		c.Freeze.Index = e.GetIndex()
		g.Frozen, g.frozenFor = c.Freeze, 0
	case c.Merge != nil:
		g.applyMerge(c.Merge)
	}
}

// applyPeers leaves a copy that has been removed for the kit to drop, since peers that have yet to hear of that may need its vote.
func (g *group) applyPeers(e *pb.Entry) {
	change, guard := new(pb.ConfChangeV2), peersContext{}
	check(proto.Unmarshal(e.GetData(), change))
	if check(json.Unmarshal(change.GetContext(), &guard)); guard.Epoch != g.Epoch || g.Frozen != nil {
		return
	}
	before := g.members()
	g.Conf, g.s.mustSync = g.raft.ApplyConfChange(change), true
	g.Epoch.ConfVer++
	g.PeersChanged = g.Applied
	after, joinedIn := g.members(), map[uint64]uint64{}
	for _, id := range after {
		joinedIn[id] = cmp.Or(g.JoinedIn[id], guard.Cluster)
	}
	g.JoinedIn = joinedIn
	if len(after) > len(before) {
		// The newcomer needs a snapshot, whatever a copy that it once had has acknowledged.
		raftLog{g}.cut(e.GetIndex())
	}
	removed := slices.DeleteFunc(before, func(id uint64) bool { return slices.Contains(after, id) })
	g.s.whenSaved(func() { g.withdrawFrom(removed...) })
}

// applySplit moves no data. Each new region starts in the entry's term, in which it has no leader, so it elects one.
func (g *group) applySplit(cut *split) {
	g.Epoch.Version++
	ends := append(slices.Clone(cut.Keys), g.Range.End)
	ceded := g.Ceded
	g.Range.End = ends[0]
	g.Ceded = ceded.within(g.Range)
	pieces := []state{g.state}
	for i, start := range cut.Keys {
		piece := g.state
		piece.ID, piece.Range, piece.Applied.Index = cut.FirstID+uint64(i), region.Range{Start: start, End: ends[i+1]}, 1
		piece.PeersChanged = position{}
		pieces = append(pieces, piece)
		if ceded.has(start) {
			continue
		}
		child := g.s.group(piece.ID)
		if child.Epoch.ConfVer != 0 {
			// The piece has come and gone already.
			clearKeys(g.s.batch, ceded.clip(piece.Range))
			continue
		}
		// It may have been asked for its vote in this very turn.
		child.advance()
		child.Unsure = g.Unsure
		child.reset(piece)
		child.Ceded = ceded.within(piece.Range)
		g.s.put(groupKey(child.ID), &child.record)
		if g.leads {
			_ = child.raft.Campaign()
		}
	}
	g.tellSplit(pieces)
}
