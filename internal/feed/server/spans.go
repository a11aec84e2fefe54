package server

import (
	"bytes"
	"cmp"
	"sync"
	"sync/atomic"

	"github.com/tidwall/btree"

	"quarry.example/quarry/region"
)

// span is a range that someone subscribes to.
type span struct {
	keys  region.Range
	watch Watch
	users atomic.Int64
}

// spans is the distinct ranges subscribed to. Each is captured for as long as it is here.
type spans struct {
	source *source

	mu     sync.Mutex
	sorted *btree.BTreeG[*span]
}

func newSpans(source *source) *spans {
	less := func(a, b *span) bool {
		return cmp.Or(bytes.Compare(a.keys.Start, b.keys.Start), bytes.Compare(a.keys.End, b.keys.End)) < 0
	}
	return &spans{source: source, sorted: btree.NewBTreeGOptions(less, btree.Options{NoLocks: true})}
}

// acquire has keys captured, from about after if they are not yet. The caller must release the span.
func (s *spans) acquire(keys region.Range, after region.Timestamp) *span {
	s.mu.Lock()
	defer s.mu.Unlock()
	sp, found := s.sorted.Get(&span{keys: keys})
	if !found {
		sp = &span{keys: keys.Clone()}
		s.source.demand(sp.keys, after)
		sp.watch = s.source.capture.Follow(sp.keys)
		s.sorted.Set(sp)
	}
	sp.users.Add(1)
	return sp
}

func (s *spans) release(sp *span) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if sp.users.Add(-1) == 0 {
		s.sorted.Delete(sp)
		sp.watch.Close()
	}
}

// resolved returns a timestamp up to which every change to sp has been appended to the log, or is no
// later than the log's base. It is 0 until the stores have promised one, and takes no lock.
func (*spans) resolved(sp *span) region.Timestamp { return sp.watch.Resolved() }

// list returns the spans in order of first key. It holds the lock only to copy the tree's root.
func (s *spans) list() []*span {
	s.mu.Lock()
	snapshot := s.sorted.Copy()
	s.mu.Unlock()
	return snapshot.Items()
}
