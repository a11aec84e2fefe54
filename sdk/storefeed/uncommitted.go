package storefeed

import (
	"bytes"
	"slices"

	"quarry.example/quarry/internal/changefeed/holdtree"
	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/region"
)

// Storage may show the change of an open write, which may yet be rolled back. This file keeps those from feed servers.
//
// A write that was stamped here is known by its key and timestamp. One that was adopted, or given a second timestamp, is in
// doubt: any change to its key that is later than its After may be its own, or that of another which has committed. That
// lasts until it is finished, or stamped right after its After.

type changeName struct {
	key    string
	commit region.Timestamp
}

// verdict is what a scan does with a change that Storage shows.
type verdict int

const (
	give verdict = iota
	// leaveOut is for one that never commits, or else comes in the stream after the scan's position.
	leaveOut
	// putOff is for one that may be a write's in doubt. It is also for one that follows an open write's, which an heir that shares
	// Storage may have committed. Its key cannot be attached yet.
	putOff
)

// sieve judges the changes of one scan to attach keys, in their order. The store's lock guards it.
type sieve struct {
	// withdrawn has the changes that were given up since the scan began, and doubted the writes that have been in doubt
	// since and no longer are. Storage may be reading a snapshot from before.
	withdrawn []changeName
	doubted   holdtree.Tree
	// skipped are the open writes' changes that were left out of the key in hand. streamed is the earliest of them that has
	// committed since, or 0. A key's changes commit in order, so the stream brings that one and every later one.
	skipped  []changeName
	streamed region.Timestamp
}

func (v *sieve) judge(s *Store, change *region.Change) verdict {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(v.skipped) > 0 && v.skipped[0].key != string(change.Key) {
		v.skipped, v.streamed = nil, 0
	}
	switch {
	case s.isSaving(change.Key, change.Timestamp):
		v.skipped = append(v.skipped, changeName{string(change.Key), change.Timestamp})
		return leaveOut
	case v.streamed != 0 && v.streamed <= change.Timestamp, slices.Contains(v.withdrawn, changeName{string(change.Key), change.Timestamp}):
		return leaveOut
	case len(v.skipped) > 0 && v.skipped[0].commit < change.Timestamp, mayBeOf(&s.doubted, change), mayBeOf(&v.doubted, change):
		return putOff
	default:
		return give
	}
}

// noteCommit is told of every change that enters the stream during the scan.
func (v *sieve) noteCommit(change *region.Change) {
	if v.streamed == 0 && slices.Contains(v.skipped, changeName{string(change.Key), change.Timestamp}) {
		v.streamed = change.Timestamp
	}
}

func mayBeOf(writes *holdtree.Tree, change *region.Change) bool {
	return writes.Lowest(region.Range{}) < change.Timestamp && writes.Lowest(keymap.Point(change.Key)) < change.Timestamp
}

// isSaving reports whether an open write to key was stamped here with commit.
func (s *Store) isSaving(key []byte, commit region.Timestamp) bool {
	for i := range s.young.writes {
		if w := &s.young.writes[i]; w.after+1 == commit && w.stamped && bytes.Equal(w.key(), key) {
			return true
		}
	}
	_, saving := s.saving[changeName{string(key), commit}]
	return saving
}

// withdraw notes that a write which was stamped with commit will not commit then.
func (s *Store) withdraw(key []byte, commit region.Timestamp) {
	for _, c := range s.scans {
		c.sieve.withdrawn = append(c.sieve.withdrawn, changeName{string(key), commit})
	}
}

// unstamp takes a held write out of saving, and says whether it was there.
func (s *Store) unstamp(txn uint64, key string, after region.Timestamp) bool {
	name := changeName{key, after + 1}
	owner, stamped := s.saving[name]
	if stamped = stamped && owner == txn; stamped {
		delete(s.saving, name)
	}
	return stamped
}

// mayBeShown reports whether Storage may have the change of an open write. It is given what find returned.
func (s *Store) mayBeShown(txn uint64, key []byte, after region.Timestamp, young int) bool {
	if young >= 0 {
		return s.young.writes[young].stamped
	}
	owner, stamped := s.saving[changeName{string(key), after + 1}]
	_, doubted := s.doubted.Get(key, txn)
	return doubted || stamped && owner == txn
}

// keepInDoubt holds a write where it is.
func (s *Store) keepInDoubt(write holdtree.Hold, young int) {
	if young >= 0 {
		s.young.remove(young)
		s.hold(write)
	}
	s.unstamp(write.Txn, write.Key, write.After)
	s.doubted.Set(write)
}

// endDoubt is for a held write that is being stamped or finished.
func (s *Store) endDoubt(txn uint64, key []byte) {
	after, doubted := s.doubted.Get(key, txn)
	if !doubted {
		return
	}
	s.doubted.Delete(key, txn)
	for _, c := range s.scans {
		c.sieve.doubted.Set(holdtree.Hold{Key: string(key), Txn: txn, After: after})
	}
}
