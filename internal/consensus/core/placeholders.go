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

// backlogReader fills the placeholders of entries that are to be applied, and reads the next batch on ReadQueue meanwhile.
type backlogReader struct {
	host Host
	raft *raftNode
	// ahead are committed, so nothing can outdate them.
	ahead []*pb.Entry
}

func (r *backlogReader) fill(entries []*pb.Entry) ([]*pb.Entry, error) {
	log, ahead, n := r.raft.log, r.ahead, countPlaceholders(entries)
	r.ahead = nil
	if next, end := entries[len(entries)-1].GetIndex()+1, min(r.raft.state.Commit+1, log.firstCached()); next < end {
		var read []*pb.Entry
		r.host.Run(ReadQueue, func() error {
			read, _ = log.wal.Read(next, end, maxApplyingBytes) // If they are still needed, fillPlaceholders meets the error again.
			return nil
		}, func() { r.ahead = read })
	}
	if n > 0 && len(ahead) >= n && ahead[0].GetIndex() == entries[0].GetIndex() {
		return append(ahead[:n], entries[n:]...), nil
	}
	return fillPlaceholders(log.wal, entries)
}
