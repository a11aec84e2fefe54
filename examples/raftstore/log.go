package main

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// A log keeps keptEntries that have been applied, for peers that are behind, and is cut cutEntries at a time.
const keptEntries, cutEntries = 1024, 128

// position names an entry of a log.
type position struct{ Index, Term uint64 }

// raftLog is a group's raft.Storage. It keeps no entries in memory.
type raftLog struct{ g *group }

func (l raftLog) InitialState() (*pb.HardState, *pb.ConfState, error) {
	return l.g.Hard, pb.EnsureConfState(proto.CloneOf(l.g.Conf)), nil
}

func (l raftLog) FirstIndex() (uint64, error) { return l.g.Cut.Index + 1, nil }
func (l raftLog) LastIndex() (uint64, error)  { return l.g.Last.Index, nil }

func (l raftLog) Term(index uint64) (uint64, error) {
	switch g := l.g; {
	case index < g.Cut.Index:
		return 0, raft.ErrCompacted
	case index > g.Last.Index:
		return 0, raft.ErrUnavailable
	case index == g.Cut.Index, g.Cut.Term == g.Last.Term:
		return g.Cut.Term, nil
	case index >= g.Applied.Index && g.Applied.Term == g.Last.Term:
		return g.Last.Term, nil
	default:
		return l.entry(index).GetTerm(), nil
	}
}

func (l raftLog) Entries(from, to, maxBytes uint64) (entries []*pb.Entry, _ error) {
	if from <= l.g.Cut.Index {
		return nil, raft.ErrCompacted
	}
	for total := uint64(0); from < to; from++ {
		e := l.entry(from)
		if total += uint64(proto.Size(e)); total > maxBytes && len(entries) > 0 {
			break
		}
		entries = append(entries, e)
	}
	return entries, nil
}

// Snapshot returns only a placeholder. sendSnapshot makes the real one.
func (l raftLog) Snapshot() (*pb.Snapshot, error) { return l.g.raftSnapshot(), nil }

func (l raftLog) entry(index uint64) *pb.Entry {
	e := new(pb.Entry)
	if check(proto.Unmarshal(l.g.s.get(logKey(l.g.ID, index)), e)); e.GetIndex() != index {
		check(raft.ErrUnavailable)
	}
	return e
}

// add replaces the log from the first of the entries on.
func (l raftLog) add(entries []*pb.Entry) {
	g, last := l.g, l.g.Last.Index
	for _, e := range entries {
		check(g.s.batch.Set(logKey(g.ID, e.GetIndex()), must(proto.Marshal(e)), nil))
		g.Last = position{e.GetIndex(), e.GetTerm()}
	}
	l.erase(g.Last.Index, last)
}

func (l raftLog) cut(through uint64) {
	cut := position{through, must(l.Term(through))}
	l.erase(l.g.Cut.Index, through)
	l.g.Cut = cut
}

func (l raftLog) erase(after, through uint64) {
	for index := after + 1; index <= through; index++ {
		check(l.g.s.batch.Delete(logKey(l.g.ID, index), nil))
	}
}
