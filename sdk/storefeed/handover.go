package storefeed

import (
	"bytes"
	"cmp"
	"fmt"
	"iter"
	"slices"

	"quarry.example/quarry/internal/changefeed/holdtree"
	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/region"
)

// Handover is the feed state that travels with a range. It is plain data, for the node to encode
// and save as it likes. For a range with no open writes, Handover{Range: keys} is complete.
type Handover struct {
	Range region.Range
	// Epoch and Term are the region's under its new owner, which sets them: Release does not. By them feed servers
	// tell that owner from a deposed one.
	Epoch region.Epoch
	Term  uint64
	// Promised is the highest timestamp that any earlier owner promised. The new owner refuses to
	// stamp a new write at or below it.
	Promised region.Timestamp
	// Proof shows feed servers which stores have handed the range on. Only Release sets it. Without it they wait for
	// the new owner's report.
	Proof []byte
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
	// Unstamped says that the write has never been stamped, so that no Storage can show it. Without it
	// the key's feed may wait until the write is finished.
	Unstamped bool
}

// tenure is how keys were adopted.
type tenure struct {
	// old says that a sweep has passed them.
	owned, old bool
	rank       storewire.Rank
	proof      storewire.Proof
}

var notOwned tenure

// ownedIn yields the stretches of keys that the store owns, with as much of their tenure as an answer is to have.
// Neighbours that are alike in that are joined.
func (s *Store) ownedIn(keys region.Range, ranked, promising bool) iter.Seq2[region.Range, tenure] {
	return func(yield func(region.Range, tenure) bool) {
		run, last := keys, notOwned
		for piece, t := range s.owned.Pieces(keys) {
			if t.old = false; !ranked {
				t.rank = storewire.Rank{}
			}
			if !promising {
				t.proof = ""
			}
			if t != last {
				if last != notOwned && !yield(run, last) {
					return
				}
				run.Start, last = piece.Start, t
			}
			run.End = piece.End
		}
		if last != notOwned {
			yield(run, last)
		}
	}
}

// Adopt makes the store the owner of a range, and opens the writes that came with it. Until such a write is finished, or stamped
// as before, any change to its key that is later than its After may be its own, so the key's feed waits if Storage shows one.
func (s *Store) Adopt(handover Handover) error {
	if err := handover.validate(); err != nil {
		return err
	}
	var open, doubted holdtree.Tree
	for _, write := range handover.Open {
		hold := holdtree.Hold{Key: string(write.Key), Txn: write.Txn, After: write.After}
		if open.Set(hold); !write.Unstamped {
			doubted.Set(hold)
		}
	}
	how := tenure{owned: true, rank: storewire.RankOf(handover.Epoch, handover.Term), proof: storewire.Proof(handover.Proof)}
	return s.adopt(handover.Range, how, handover.Promised, open, doubted)
}

// adopt is the part of Adopt that needs the lock. It takes no longer for a large transaction.
func (s *Store) adopt(keys region.Range, how tenure, promised region.Timestamp, open, doubted holdtree.Tree) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, some := s.firstOwned(keys); some {
		return ErrOwned
	}
	s.owned.Set(keys, how)
	s.floor = max(s.floor, promised)
	s.held.Paste(keys.Start, open)
	s.doubted.Paste(keys.Start, doubted)
	s.stream.publish(&storewire.Event{Kind: storewire.Offer, Keys: keys})
	return nil
}

func (h *Handover) validate() error {
	if len(h.Proof) > storewire.MaxProofBytes {
		return fmt.Errorf("a proof of %d bytes cannot have come from Release", len(h.Proof))
	}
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
	handover, open, doubted := s.release(keys)
	for write := range open.In(region.Range{}) {
		s.mu.Lock()
		stamped := s.unstamp(write.Txn, write.Key, write.After)
		s.mu.Unlock()
		_, inDoubt := doubted.Get([]byte(write.Key), write.Txn)
		handover.Open = append(handover.Open, OpenWrite{Txn: write.Txn, Key: []byte(write.Key), After: write.After, Unstamped: !stamped && !inDoubt})
	}
	slices.SortFunc(handover.Open, func(a, b OpenWrite) int {
		return cmp.Or(bytes.Compare(a.Key, b.Key), cmp.Compare(a.After, b.After), cmp.Compare(a.Txn, b.Txn))
	})
	return handover
}

// release is the part of Release that needs the lock. It takes no longer for a large transaction.
func (s *Store) release(keys region.Range) (handover Handover, open, doubted holdtree.Tree) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if handover = (Handover{Range: keys.Clone(), Promised: s.floor}); !keys.EndsAfter(keys.Start) {
		return handover, open, doubted
	}
	handover.Proof = []byte(s.proofFor(keys))
	s.owned.Set(keys, notOwned)
	s.unmapped.forget(keys)
	// Feed servers keep the holds on keys that leave, until the next owner's replace them.
	s.stream.publish(&storewire.Event{Kind: storewire.Leave, Keys: keys})
	open = s.held.Cut(keys)
	doubted = s.doubted.Cut(keys)
	s.queued.Cut(keys)
	for _, write := range s.takeYoung(func(key []byte, _ region.Timestamp) bool { return keys.Contains(key) }) {
		open.Set(write)
	}
	for _, c := range s.scans {
		c.release(keys)
	}
	return handover, open, doubted
}

// proofFor returns that of keys which are about to be released. It has only what holds for all of them.
func (s *Store) proofFor(keys region.Range) storewire.Proof {
	earlier := s.owned.At(keys.Start).proof
	for _, t := range s.owned.Pieces(keys) {
		if t == notOwned {
			return ""
		}
		if t.proof != earlier {
			earlier = ""
		}
	}
	return earlier.HandedOn(s.id, s.floor)
}
