package main

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"math"
	"net/http"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/region"
)

// mergedAway is the ConfVer of a region that is no more.
const mergedAway = math.MaxUint64

// state is what all copies of a region agree on at an entry of its log, apart from users' data. What it points to never changes.
//
// A region keeps its first key for life: the left piece of a split has its ID, and so does the left one of a merge. So if
// another region has that key at a later version, this one has been merged away.
type state struct {
	ID      uint64
	Range   region.Range
	Epoch   region.Epoch
	Conf    *pb.ConfState
	Applied position
	// PeersChanged is the entry that last changed Conf.
	PeersChanged position
	// JoinedIn has the ID of the cluster in which each member was added. A restore changes the cluster's ID.
	JoinedIn map[uint64]uint64
	Frozen   *freeze `json:",omitempty"`
}

// holdsKeys is false before a copy has arrived and after it has been deleted. The group then only votes, and its ConfVer is the
// last at which this store was known to be no member, with its PeersChanged. It heeds nobody who is not past that, since it has lost
// what it promised them.
func (st *state) holdsKeys() bool { return st.Epoch.Version != 0 }

func (st *state) voters() []uint64 {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(st.Conf.GetVoters(), st.Conf.GetVotersOutgoing()))))
}

// swapping returns the voters that are in only one half of a joint configuration.
func (st *state) swapping() []uint64 {
	return slices.DeleteFunc(st.voters(), func(id uint64) bool {
		return !st.isJoint() || slices.Contains(st.Conf.GetVoters(), id) && slices.Contains(st.Conf.GetVotersOutgoing(), id)
	})
}

func (st *state) members() []uint64 { return append(st.voters(), st.Conf.GetLearners()...) }
func (st *state) isJoint() bool     { return len(st.Conf.GetVotersOutgoing()) > 0 }

func (st *state) raftSnapshot() *pb.Snapshot {
	return &pb.Snapshot{Metadata: &pb.SnapshotMetadata{ConfState: proto.CloneOf(st.Conf), Index: new(st.Applied.Index), Term: new(st.Applied.Term)}}
}

func (s *store) search(key []byte) (int, bool) {
	return slices.BinarySearchFunc(s.copies, key, func(g *group, key []byte) int { return bytes.Compare(g.Range.Start, key) })
}

// at returns the copy that has a key, or nil.
func (s *store) at(key []byte) *group {
	i, found := s.search(key)
	if !found {
		i--
	}
	if i < 0 || !s.copies[i].held().Contains(key) {
		return nil
	}
	return s.copies[i]
}

func (s *store) list(g *group) {
	if i, found := s.search(g.Range.Start); !found {
		s.copies = slices.Insert(s.copies, i, g)
	}
}

// find returns the states of some copies, to a goroutine other than the loop.
func (s *store) find(wanted func(*group) bool) []state {
	found, _ := ask(s, func() (found []state, _ error) {
		for _, g := range s.copies {
			if wanted(g) {
				found = append(found, g.state)
			}
		}
		return found, nil
	})
	return found
}

// become gives a group a state that did not come from its own log, which is emptied.
func (g *group) become(st state) {
	raftLog{g}.erase(g.Cut.Index, g.Last.Index)
	g.state, g.Cut, g.Last, g.Ceded, g.s.mustSync = st, st.Applied, st.Applied, nil, true
	if g.holdsKeys() {
		g.s.list(g)
	}
}

// reset is become behind Raft's back. The group keeps its term and its vote.
func (g *group) reset(st state) {
	hard := g.raft.BasicStatus().HardState
	if hard.GetTerm() < st.Applied.Term {
		hard = &pb.HardState{Term: new(st.Applied.Term)}
	}
	hard.Commit = new(st.Applied.Index)
	g.withdraw()
	g.become(st)
	g.Hard = hard
	g.s.put(groupKey(g.ID), &g.record)
	g.startRaft()
}

// drop deletes a copy, but not its keys' data. The store is no member of the region at confVer.
func (g *group) drop(confVer uint64) {
	g.s.copies = slices.DeleteFunc(g.s.copies, func(other *group) bool { return other == g })
	g.reset(state{ID: g.ID, Epoch: region.Epoch{ConfVer: confVer}})
	g.failWrites(errUnknown)
}

// copyOn asks another store for the state of its copy of a key. That holds no keys if it has none.
func (s *store) copyOn(ctx context.Context, store uint64, key []byte) (theirs state, _ error) {
	answer, err := s.call(ctx, store, "copy", bytes.NewReader(key))
	if err == nil && len(answer) > 0 {
		err = json.Unmarshal(answer, &theirs)
	}
	return theirs, err
}

// serveCopy answers with the state of the copy that has a key, or with nothing.
func (s *store) serveCopy(r *http.Request) ([]byte, error) {
	key, err := io.ReadAll(http.MaxBytesReader(nil, r.Body, region.MaxKeyBytes))
	if err != nil {
		return nil, err
	}
	return ask(s, func() ([]byte, error) {
		if g := s.at(key); g != nil {
			return json.Marshal(g.state)
		}
		return nil, nil
	})
}

// dropIfLeftOut is given another store's copy of this region's first key.
func (g *group) dropIfLeftOut(theirs state) {
	switch {
	case !g.holdsKeys():
	case theirs.ID == g.ID && theirs.Epoch.ConfVer >= g.Epoch.ConfVer && !slices.Contains(theirs.members(), g.s.id):
		g.vacate()
		g.drop(theirs.Epoch.ConfVer)
		g.PeersChanged = theirs.PeersChanged
		g.s.put(groupKey(g.ID), &g.record)
	case theirs.ID != g.ID && theirs.Epoch.Version > g.Epoch.Version && !g.mayMerge():
		g.vacate()
		g.drop(mergedAway)
	}
}

// vacate clears a copy's data.
func (g *group) vacate() {
	clearKeys(g.s.batch, g.held())
	g.s.kit.Replaced(g.held())
}
