// Package distinct finds an ID that comes twice. A long split's mostly ascend, and those need no hashing.
package distinct

import "slices"

// IDs is a set. The zero IDs is empty.
type IDs struct {
	ascending []uint64
	others    map[uint64]bool
}

// Add enters an ID, and reports whether it is new.
func (s *IDs) Add(id uint64) bool {
	if len(s.ascending) == 0 || id > s.ascending[len(s.ascending)-1] {
		s.ascending = append(s.ascending, id)
		return true
	}
	if _, found := slices.BinarySearch(s.ascending, id); found || s.others[id] {
		return false
	}
	if s.others == nil {
		s.others = map[uint64]bool{}
	}
	s.others[id] = true
	return true
}
