package core

import (
	"fmt"
	"math"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"quarry.example/quarry/server/internal/consensus/wal"
)

// The Raft library cannot wait for a disk. So for entries that have left the cache it is given
// placeholders, with the right position and type and about the right size, which is all that it
// looks at. They are filled before they are sent or applied.

// blank is the data of every placeholder.
var blank [maxInflightBytes]byte

// placeholders stands in for the entries from lo on and before hi that one read can fetch.
func (s *storage) placeholders(lo, hi, maxBytes uint64) []*pb.Entry {
	sizes, err := s.wal.Sizes(lo, hi, maxBytes)
	if err != nil {
		panic(readError{err})
	}
	entries := make([]*pb.Entry, len(sizes))
	for i, size := range sizes {
		index := lo + uint64(i)
		entries[i] = &pb.Entry{Index: &index, Term: new(s.terms.At(index)), Data: blank[:min(size, len(blank))]}
		if slices.ContainsFunc(s.confChanges, func(e *pb.Entry) bool { return e.GetIndex() == index }) {
			entries[i].Type = pb.EntryConfChange.Enum()
		}
	}
	return entries
}

// countPlaceholders returns how many there are. They come before any real entry.
func countPlaceholders(entries []*pb.Entry) (n int) {
	for n < len(entries) && len(entries[n].GetData()) > 0 && &entries[n].GetData()[0] == &blank[0] {
		n++
	}
	return n
}

// fillPlaceholders returns entries with the real ones in place of placeholders. It may run outside Core.Do.
func fillPlaceholders(log *wal.Log, entries []*pb.Entry) ([]*pb.Entry, error) {
	n := countPlaceholders(entries)
	if n == 0 {
		return entries, nil
	}
	first := entries[0].GetIndex()
	read, err := log.Read(first, first+uint64(n), math.MaxUint64)
	if err != nil {
		return nil, fmt.Errorf("read the log (a restart repairs it from the other replicas): %w", err)
	}
	return append(read, entries[n:]...), nil
}
