package storefeed

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"quarry.example/quarry/internal/feed/storewire"
	"quarry.example/quarry/region"
)

// Handover is the feed state that travels with a range. It is plain data, for the node to encode
// and save as it likes. For a range with no open writes, Handover{Range: keys} is complete.
type Handover struct {
	Range region.Range
	// Promised is the highest timestamp that any earlier owner promised. The new owner refuses to
	// stamp a new write at or below it.
	Promised region.Timestamp
	// Open lists the writes that were begun and not finished.
	Open []OpenWrite
}

// OpenWrite is a write that may still commit.
type OpenWrite struct {
	Txn uint64
	Key []byte
	// After is a timestamp that the write commits after: one less than its commit timestamp if it
	// has one, and 0 if nothing is known.
	After region.Timestamp
}

// Adopt makes the store the owner of a range, and opens the writes that came with it.
func (s *Store) Adopt(handover Handover) error {
	if err := handover.validate(); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, some := s.firstOwned(handover.Range); some {
		return ErrOwned
	}
	s.owned.Set(handover.Range, true)
	s.floor = max(s.floor, handover.Promised)
	for _, write := range handover.Open {
		s.forget(write.Txn, write.Key)
		s.keep(writeName{write.Txn, string(write.Key)}, openWrite{after: write.After})
	}
	s.publish(&storewire.Message{Op: storewire.Offer, Keys: handover.Range})
	return nil
}

func (h *Handover) validate() error {
	for _, write := range h.Open {
		if !h.Range.Contains(write.Key) {
			return fmt.Errorf("the open write to %.64q is outside the range handed over", write.Key)
		}
	}
	return h.Range.Validate()
}

// Release gives up keys, and returns what their next owner must Adopt. The writes that were open
// on them are no longer open here. An empty or reversed range releases nothing.
func (s *Store) Release(keys region.Range) Handover {
	s.mu.Lock()
	defer s.mu.Unlock()
	handover := Handover{Range: keys.Clone(), Promised: s.floor}
	if !keys.EndsAfter(keys.Start) {
		return handover
	}
	s.owned.Set(keys, false)
	// Leave goes before the holds are lifted, or the last tick would speak for the held keys.
	s.publish(&storewire.Message{Op: storewire.Leave, Keys: keys})
	for name, write := range s.open {
		if keys.Contains([]byte(name.key)) {
			handover.Open = append(handover.Open, OpenWrite{Txn: name.txn, Key: []byte(name.key), After: write.after})
		}
	}
	slices.SortFunc(handover.Open, func(a, b OpenWrite) int {
		return cmp.Or(bytes.Compare(a.Key, b.Key), cmp.Compare(a.After, b.After), cmp.Compare(a.Txn, b.Txn))
	})
	for _, write := range handover.Open {
		s.forget(write.Txn, write.Key)
	}
	for _, session := range s.sessions {
		session.disturbed = session.disturbed || session.reading.Overlaps(keys)
	}
	return handover
}
