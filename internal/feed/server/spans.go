package server

import (
	"bytes"
	"cmp"
	"sync/atomic"

	"quarry.example/quarry/internal/changefeed/merge"
	"quarry.example/quarry/region"
)

// span is a captured range that someone subscribes to.
type span struct {
	keys  region.Range
	watch Watch
	users atomic.Int64
	// lost says that some of the keys are no longer captured. last is set before it, to how far they got.
	lost atomic.Bool
	last region.Timestamp
}

// resolved returns a timestamp up to which every change to the span has been appended to the log, or is no
// later than the log's base. It is 0 until the stores have promised one, and takes no lock.
func (sp *span) resolved() region.Timestamp {
	// If the keys are started again, the watch goes on without the changes between.
	if resolved := sp.watch.Resolved(); !sp.lost.Load() {
		return resolved
	}
	return sp.last
}

func (sp *span) before(other *span) bool {
	return cmp.Or(bytes.Compare(sp.keys.Start, other.keys.Start), bytes.Compare(sp.keys.End, other.keys.End)) < 0
}

// acquire fails unless this server captures all of keys. The caller must release the span.
func (s *source) acquire(keys region.Range) (*span, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	sp, found := s.spans.Get(&span{keys: keys})
	if !found {
		if len(s.having(keys, uncaptured)) > 0 {
			return nil, merge.ErrElsewhere
		}
		sp = &span{keys: keys.Clone(), watch: s.capture.Follow(keys)}
		s.spans.Set(sp)
	}
	sp.users.Add(1)
	return sp, nil
}

func (s *source) release(sp *span) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if sp.users.Add(-1) == 0 && !sp.lost.Load() {
		s.forget(sp)
	}
}

// forget is for a caller that holds mu.
func (s *source) forget(sp *span) {
	sp.last = sp.watch.Resolved()
	sp.lost.Store(true)
	s.spans.Delete(sp)
	sp.watch.Close()
}

// listSpans returns them in order of first key. It holds the lock only to copy the tree's root.
func (s *source) listSpans() []*span {
	s.mu.Lock()
	snapshot := s.spans.Copy()
	s.mu.Unlock()
	return snapshot.Items()
}
