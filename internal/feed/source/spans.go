package source

import (
	"bytes"
	"cmp"
	"sync/atomic"

	"quarry.example/quarry/internal/changefeed/merge"
	"quarry.example/quarry/region"
)

// Span is a captured range that someone subscribes to.
type Span struct {
	Keys  region.Range
	watch Watch
	users atomic.Int64
	// Lost says that some of the keys are no longer captured. last is set before it, to how far they got.
	Lost atomic.Bool
	Last region.Timestamp
}

// Resolved returns a timestamp up to which every change to the span has been appended to the log, or is no
// later than the log's base. It is 0 until the stores have promised one, and takes no lock.
func (sp *Span) Resolved() region.Timestamp {
	// If the keys are started again, the watch goes on without the changes between.
	if resolved := sp.watch.Resolved(); !sp.Lost.Load() {
		return resolved
	}
	return sp.Last
}

func (sp *Span) before(other *Span) bool {
	return cmp.Or(bytes.Compare(sp.Keys.Start, other.Keys.Start), bytes.Compare(sp.Keys.End, other.Keys.End)) < 0
}

// Acquire fails unless this server captures all of keys. The caller must release the span.
func (s *Source) Acquire(keys region.Range) (*Span, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	sp, found := s.spans.Get(&Span{Keys: keys})
	if !found {
		if len(s.having(keys, uncaptured)) > 0 {
			return nil, merge.ErrElsewhere
		}
		sp = &Span{Keys: keys.Clone(), watch: s.Capture.Follow(keys)}
		s.spans.Set(sp)
	}
	sp.users.Add(1)
	return sp, nil
}

// Release ends one use of a span.
func (s *Source) Release(sp *Span) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if sp.users.Add(-1) == 0 && !sp.Lost.Load() {
		s.forget(sp)
	}
}

// forget is for a caller that holds mu.
func (s *Source) forget(sp *Span) {
	sp.Last = sp.watch.Resolved()
	sp.Lost.Store(true)
	s.spans.Delete(sp)
	sp.watch.Close()
}

// listSpans returns them in order of first key. It holds the lock only to copy the tree's root.
func (s *Source) listSpans() []*Span {
	s.mu.Lock()
	snapshot := s.spans.Copy()
	s.mu.Unlock()
	return snapshot.Items()
}
