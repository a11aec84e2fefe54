package regiontree

import "github.com/tidwall/btree"

// maxBridge is the most IDs between two runs that are looked up in order to join the runs.
const maxBridge = 64

// run stands for the tombstones of the IDs from first to last. None of them left the map at a higher
// version than the run's.
type run struct {
	first, last, version uint64
}

// runs holds compacted tombstones, by each run's last ID. IDs are handed out in order and nearly all
// of them come to the map, so there is about one run for each stretch of IDs that were never used.
type runs struct {
	byLast btree.Map[uint64, run]
}

// from returns the first run that ends at id or after.
func (s *runs) from(id uint64) (next run, found bool) {
	s.byLast.Ascend(id, func(_ uint64, r run) bool {
		next, found = r, true
		return false
	})
	return next, found
}

// version returns that of the run that holds id, or 0.
func (s *runs) version(id uint64) uint64 {
	if r, found := s.from(id); found && r.first <= id {
		return r.version
	}
	return 0
}

// add takes in a tombstone. A run may also cover the IDs for which known is true, because it is not
// asked about those.
func (s *runs) add(gone tombstone, known func(id uint64) bool) {
	added := run{first: gone.id, last: gone.id, version: gone.version}
	if next, found := s.from(gone.id); found && (next.first <= gone.id || bridged(gone.id, next.first, known)) {
		added = s.absorb(added, next)
	}
	if added.first == gone.id {
		var before run
		s.byLast.Descend(gone.id, func(_ uint64, r run) bool {
			before = r
			return false
		})
		if before.last != 0 && bridged(before.last, gone.id, known) {
			added = s.absorb(added, before)
		}
	}
	s.byLast.Set(added.last, added)
}

// bridged reports whether the IDs between low and high are few, and all known.
func bridged(low, high uint64, known func(id uint64) bool) bool {
	if high-low-1 > maxBridge {
		return false
	}
	for id := low + 1; id < high; id++ {
		if !known(id) {
			return false
		}
	}
	return true
}

// absorb removes other, and returns one run that covers it and r.
func (s *runs) absorb(r, other run) run {
	s.byLast.Delete(other.last)
	return run{first: min(r.first, other.first), last: max(r.last, other.last), version: max(r.version, other.version)}
}

// joinLowest gives up the unused IDs that were handed out longest ago. There must be two runs.
func (s *runs) joinLowest() {
	_, lowest, _ := s.byLast.GetAt(0)
	_, next, _ := s.byLast.GetAt(1)
	s.byLast.Set(next.last, s.absorb(next, lowest))
}
