package server

import (
	"maps"
	"sync"
	"sync/atomic"

	"quarry.example/quarry/region"
)

// span is a range that someone subscribes to, and its resolved timestamp: every change at or before
// it has been appended to the log, or is no later than the log's base. It is 0 until known.
type span struct {
	keys     region.Range
	resolved atomic.Uint64
	users    int
}

type spanKey struct{ start, end string }

// spans is the distinct ranges subscribed to. It outlives the source that keeps them up to date, so
// that a change of source is invisible to subscribers.
type spans struct {
	whole *span

	mu      sync.Mutex
	narrow  map[spanKey]*span
	version uint64
}

func newSpans() *spans { return &spans{whole: &span{}, narrow: map[spanKey]*span{}} }

func (s *spans) acquire(keys region.Range) *span {
	if keys.Equal(region.Range{}) {
		return s.whole
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	key := spanKey{string(keys.Start), string(keys.End)}
	found := s.narrow[key]
	if found == nil {
		found = &span{keys: keys.Clone()}
		s.narrow[key] = found
		s.version++
	}
	found.users++
	return found
}

func (s *spans) release(sp *span) {
	if sp == s.whole {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if sp.users--; sp.users == 0 {
		delete(s.narrow, spanKey{string(sp.keys.Start), string(sp.keys.End)})
		s.version++
	}
}

// resolved returns how far sp is resolved, which is never less than the whole keyspace is.
func (s *spans) resolved(sp *span) region.Timestamp {
	return region.Timestamp(max(sp.resolved.Load(), s.whole.resolved.Load()))
}

// raise takes a source's word for sp. A capture that was started after some timestamp reports it
// before any store has promised it, so only later ones count. A relay sends only promised ones.
func (sp *span) raise(resolved, sourceAfter region.Timestamp) {
	if resolved > sourceAfter && uint64(resolved) > sp.resolved.Load() {
		sp.resolved.Store(uint64(resolved))
	}
}

// mirror is one source's handles for the narrow spans.
type mirror[Handle any] struct {
	handles map[*span]Handle
	version uint64
}

// sync calls add for each span that is new since the last call, and remove for each that has gone.
func (m *mirror[Handle]) sync(s *spans, add func(*span) Handle, remove func(Handle)) {
	s.mu.Lock()
	if s.version == m.version {
		s.mu.Unlock()
		return
	}
	m.version = s.version
	current := maps.Clone(s.narrow)
	s.mu.Unlock()

	old := m.handles
	m.handles = make(map[*span]Handle, len(current))
	for _, sp := range current {
		handle, known := old[sp]
		if !known {
			handle = add(sp)
		}
		m.handles[sp] = handle
		delete(old, sp)
	}
	for _, handle := range old {
		remove(handle)
	}
}
