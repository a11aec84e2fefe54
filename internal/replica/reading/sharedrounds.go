package reading

import (
	"bytes"
	"sync"
)

// sharedRounds has the last rounds of changes that fitted one response. Watchers that keep up send the same
// bytes, so a changed region is looked up and encoded once, however many watch.
type sharedRounds struct {
	mu     sync.Mutex
	rounds [8]sharedRound
	count  int
}

// sharedRound has the regions that changed in the positions (after, upTo], as they were at readAt.
type sharedRound struct {
	recovery, after, upTo, readAt uint64
	encoded                       []byte
	sequel                        sequel
}

// fitting returns the latest round that takes w on, and gives it no region older than it has been sent.
func (s *sharedRounds) fitting(w *watcher) (best *sharedRound) {
	for i := range s.rounds {
		r := &s.rounds[i]
		fits := r.recovery == w.recovery && w.began <= r.after && r.after <= w.after && w.after < r.upTo && w.readTo <= r.readAt
		if fits && (best == nil || r.upTo > best.upTo) {
			best = r
		}
	}
	return best
}

// beginRound appends the first of what has changed, and reports whether the watcher must start afresh.
func (s *sharedRounds) beginRound(w *watcher, out []byte) (_ []byte, afresh bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if r := s.fitting(w); r != nil {
		w.round, w.readTo, w.sequel = &watchRound{upTo: r.upTo}, r.readAt, r.sequel
		w.behind = w.behind || r.upTo < s.rounds[(s.count-1)%len(s.rounds)].upTo
		return append(out, r.encoded...), false
	}
	start := len(out)
	if out, afresh = w.beginOwnRound(out); len(out) > start && len(w.round.changed) == 0 {
		s.rounds[s.count%len(s.rounds)] = sharedRound{
			recovery: w.recovery, after: w.after, upTo: w.round.upTo, readAt: w.readTo, encoded: bytes.Clone(out[start:]), sequel: w.sequel,
		}
		s.count++
	}
	return out, afresh
}
