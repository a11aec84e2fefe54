package core

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"quarry.example/quarry/server/internal/consensus/wal"
)

// cachedEntryOverhead is about what an entry takes in memory besides its data.
const cachedEntryOverhead = 128

// storage is the log as the Raft library sees it. An entry is in it from the
// moment it is queued for the disk: the end of the log is held in memory, and
// the rest is read back when a follower or a restart needs it: see placeholders.go.
type storage struct {
	wal      *wal.Log
	initial  wal.State
	voters   *pb.ConfState
	snapshot func() (*pb.Snapshot, error)

	terms wal.Terms // terms[0] is the position just before the first entry
	last  wal.Position
	// durable is the last index known to be synced.
	durable uint64
	// confChanges are the changes of membership that have not taken effect here.
	confChanges []*pb.Entry

	cache                  []*pb.Entry // ends at last
	cacheBytes, cacheLimit int
}

// readError carries an error from the disk through the Raft library, which
// has no way to return one, to Core.Do.
type readError struct{ error }

// newStorage starts no lower than the term of the snapshot, or of the last fork.
func newStorage(from stored, forkTerm uint64, cacheLimit int, snapshot func() (*pb.Snapshot, error)) *storage {
	initial := from.State
	if term := max(from.snapshot.Term, forkTerm); term > initial.Term {
		initial.Term, initial.Vote = term, raft.None
	}
	return &storage{
		wal: from.log, initial: initial, voters: from.snapshot.Membership.confState(), snapshot: snapshot,
		terms: from.Terms, last: from.Last, durable: from.Last.Index,
		confChanges: from.ConfChanges, cacheLimit: cacheLimit,
	}
}

func (s *storage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	return &pb.HardState{Term: new(s.initial.Term), Vote: new(s.initial.Vote), Commit: new(s.initial.Commit)}, s.voters, nil
}

func (s *storage) FirstIndex() (uint64, error)     { return s.terms[0].Index + 1, nil }
func (s *storage) LastIndex() (uint64, error)      { return s.last.Index, nil }
func (s *storage) Snapshot() (*pb.Snapshot, error) { return s.snapshot() }

func (s *storage) Term(index uint64) (uint64, error) {
	switch {
	case index < s.terms[0].Index:
		return 0, raft.ErrCompacted
	case index > s.last.Index:
		return 0, raft.ErrUnavailable
	}
	return s.terms.At(index), nil
}

func (s *storage) firstCached() uint64 { return s.last.Index + 1 - uint64(len(s.cache)) }

func (s *storage) Entries(lo, hi, maxBytes uint64) ([]*pb.Entry, error) {
	if lo <= s.terms[0].Index {
		return nil, raft.ErrCompacted
	}
	first := s.firstCached()
	if lo < first {
		return s.placeholders(lo, min(hi, first), min(maxBytes, maxApplyingBytes)), nil
	}
	entries := s.cache[lo-first : hi-first]
	var total uint64
	for i, e := range entries {
		total += uint64(len(e.GetData()) + wal.RecordOverhead)
		if i > 0 && total > maxBytes {
			entries = entries[:i]
			break
		}
	}
	return slices.Clone(entries), nil
}

// append adds entries, replacing any from the first one's index on.
func (s *storage) append(entries []*pb.Entry) {
	from := entries[0].GetIndex()
	if from <= s.last.Index {
		kept := int(max(from, s.firstCached()) - s.firstCached())
		s.forget(s.cache[kept:])
		s.cache = s.cache[:kept]
		s.durable = min(s.durable, from-1)
		s.confChanges = slices.DeleteFunc(s.confChanges, func(e *pb.Entry) bool { return e.GetIndex() >= from })
	}
	for _, e := range entries {
		s.last = position(e)
		s.terms = s.terms.Append(s.last)
		s.cache = append(s.cache, e)
		s.cacheBytes += len(e.GetData()) + cachedEntryOverhead
		if e.GetType() == pb.EntryConfChange {
			s.confChanges = append(s.confChanges, e)
		}
	}
}

func position(e *pb.Entry) wal.Position { return wal.Position{Term: e.GetTerm(), Index: e.GetIndex()} }

func (s *storage) forget(entries []*pb.Entry) {
	for _, e := range entries {
		s.cacheBytes -= len(e.GetData()) + cachedEntryOverhead
	}
	clear(entries)
}

// synced notes that the log is durable up to index, and trims the cache.
func (s *storage) synced(index uint64) {
	s.durable = index
	for s.cacheBytes > s.cacheLimit && s.firstCached() <= index {
		s.forget(s.cache[:1])
		s.cache = s.cache[1:]
	}
}

// reset empties the log, which continues after a snapshot.
func (s *storage) reset(after wal.Position) {
	s.terms, s.last, s.durable = wal.Terms{after}, after, min(s.durable, after.Index)
	s.cache, s.cacheBytes, s.confChanges = nil, 0, nil
}

// compact drops the entries up to index, which a durable snapshot covers.
func (s *storage) compact(index uint64) {
	if index >= s.terms[0].Index {
		s.terms = s.terms.From(wal.Position{Term: s.terms.At(index), Index: index})
		s.wal.Release(index)
	}
}

// holds reports whether the log has the entry at a position.
func (s *storage) holds(at wal.Position) bool {
	term, err := s.Term(at.Index)
	return err == nil && term == at.Term
}

// confChangeCommitted drops the changes of membership up to index from confChanges.
func (s *storage) confChangeCommitted(index uint64) {
	s.confChanges = slices.DeleteFunc(s.confChanges, func(e *pb.Entry) bool { return e.GetIndex() <= index })
}

// pendingMemberships are those in the log that have not taken effect here.
func (s *storage) pendingMemberships() (pending []Membership) {
	for _, e := range s.confChanges {
		_, m := decodeConfChange(e)
		pending = append(pending, m)
	}
	return pending
}
