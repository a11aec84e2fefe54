package main

import (
	"context"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"
)

// A log keeps keptEntries that have been applied, for peers that are behind, and is cut cutEntries at a time.
const keptEntries, cutEntries = 1024, 128

// A leader keeps more for a follower that is catching up, but no more than maxLogBytes, since that follower may be too slow ever to do so.
const maxLogBytes = 1 << 30

// refill is a snapshot as of an index. Its receiver is waited for while that life of the link lasts, though saving it may silence the link for a while.
type refill struct {
	index uint64
	life  context.Context
}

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
		g.logBytes += uint64(len(e.GetData()))
	}
	l.erase(g.Last.Index, last)
}

// trim cuts off what no peer is waiting for, and says whether there was any. Were the entries after a snapshot cut
// while it travels, a busy region's follower would need another, and so on for good.
func (l raftLog) trim() bool {
	g := l.g
	if g.Applied.Index < g.Cut.Index+keptEntries+cutEntries {
		return false
	}
	through := g.Applied.Index - keptEntries
	if g.leads && g.logBytes < maxLogBytes {
		g.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
			has, awaited := p.Match, g.hears(id)
			if sent, found := g.refills[id]; found && has < sent.index && sent.life.Err() == nil {
				has, awaited = max(has, sent.index), true
			}
			if awaited && has >= g.Cut.Index {
				through = min(through, has)
			}
		})
	}
	if through < g.Cut.Index+cutEntries {
		return false
	}
	l.cut(through)
	return true
}

func (l raftLog) cut(through uint64) {
	cut := position{through, must(l.Term(through))}
	l.g.logBytes = l.g.logBytes * (l.g.Last.Index - through) / max(1, l.g.Last.Index-l.g.Cut.Index)
	l.erase(l.g.Cut.Index, through)
	l.g.Cut = cut
}

func (l raftLog) erase(after, through uint64) {
	// One by one, so many would hold up the loop. Deleting every range would slow down Pebble's reads.
	if through > after+4*keptEntries {
		check(l.g.s.batch.DeleteRange(logKey(l.g.ID, after+1), logKey(l.g.ID, through+1), nil))
		return
	}
	for index := after + 1; index <= through; index++ {
		check(l.g.s.batch.Delete(logKey(l.g.ID, index), nil))
	}
}
