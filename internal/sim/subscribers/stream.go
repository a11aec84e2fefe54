package subscribers

import (
	"cmp"
	"fmt"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/keytext"
	"quarry.example/quarry/server/internal/sim/writetruth"
)

// digest stands for a set of changes, in any order.
type digest struct{ count, sum uint64 }

func (d *digest) add(other digest) { d.count, d.sum = d.count+other.count, d.sum+other.sum }

// stream checks everything that one subscriber is given, reconnects included. It judges order
// (P7) and resolved timestamps (P8) as changes arrive, and keeps a digest of the first deliveries,
// by which completeness is judged afterwards.
type stream struct {
	// resolved is the highest resolved timestamp, and promised the last. That is lower after a named
	// subscription has resumed from its checkpoint.
	resolved, promised region.Timestamp
	// end is the last timestamp that the subscriber cares about.
	end       region.Timestamp
	delivered digest
	recent    recent

	repeats, outOfOrder, afterResolved, resolvedBack uint64
	// example describes the first broken promise.
	example string
}

// take checks one change. It returns the change's fingerprint, and whether this is its first
// delivery.
func (s *stream) take(c *region.Change) (fingerprint uint64, first bool) {
	if c.Timestamp <= s.resolved {
		if c.Timestamp > s.promised {
			s.repeats++
			return 0, false
		}
		s.afterResolved++
		s.blame(c, "arrived after the resolved timestamp", s.promised)
		return 0, false
	}
	key, fingerprint := writetruth.Fingerprint(c)
	switch earlier := s.recent.notBefore(key, c.Timestamp); {
	case earlier == nil:
	case earlier.timestamp != c.Timestamp:
		s.outOfOrder++
		s.blame(c, "first arrived after that key's change at", earlier.timestamp)
	case earlier.fingerprint != fingerprint:
		s.outOfOrder++
		s.blame(c, "differs from its first delivery at", c.Timestamp)
		return 0, false
	default:
		s.repeats++
		return 0, false
	}
	s.recent.add(key, c.Timestamp, fingerprint)
	if c.Timestamp > s.end {
		return 0, false
	}
	s.delivered.add(digest{1, fingerprint})
	return fingerprint, true
}

func (s *stream) resolve(ts region.Timestamp) {
	if ts < s.promised {
		s.resolvedBack++
		s.example = cmp.Or(s.example, fmt.Sprintf("its resolved timestamp went back from %d to %d", s.promised, ts))
	}
	s.resolved, s.promised = max(s.resolved, ts), max(s.promised, ts)
	s.recent.forget(s.resolved)
}

// settled returns the last timestamp up to which the stream was promised everything, and what it got up to there.
func (s *stream) settled() (through region.Timestamp, got digest) {
	got = s.delivered
	for n := s.recent.tail + 1; n <= s.recent.last; n++ {
		if a := s.recent.at(n); s.resolved < a.timestamp && a.timestamp <= s.end {
			got.count, got.sum = got.count-1, got.sum-a.fingerprint
		}
	}
	return min(s.end, s.resolved), got
}

func (s *stream) blame(c *region.Change, what string, other region.Timestamp) {
	if s.example == "" {
		s.example = fmt.Sprintf("the change to %s at %d %s %d", keytext.Quote(c.Key), c.Timestamp, what, other)
	}
}

// recent is the first deliveries that the resolved timestamp has not passed: a ring in order of
// arrival, chained by key hash. Forgetting only moves the ring's tail, where chains are cut off, so
// it costs nothing and never allocates.
type recent struct {
	ring  []arrival
	heads []link // for each hash bucket, its last arrival
	// Arrivals are numbered from 1. Those after tail, up to last, are remembered.
	tail, last uint64
	// touched keeps the compiler from leaving out the reads of expect.
	touched uint64
}

type arrival struct {
	key, fingerprint uint64
	timestamp        region.Timestamp
	previous         link // in the same bucket
}

// link leads to a chain of arrivals. Its ceiling, the latest timestamp among them, ends almost every
// search before it reaches a part of the ring that has left the cache.
type link struct {
	number  uint64
	ceiling region.Timestamp
}

func (r *recent) at(number uint64) *arrival { return &r.ring[number&uint64(len(r.ring)-1)] }

func (r *recent) head(key uint64) *link { return &r.heads[key&uint64(len(r.heads)-1)] }

const touchedAtOnce = 32

// expect brings the heads of some changes into the processor's cache. In a loop of their own, the misses overlap.
func (r *recent) expect(changes []region.Change) {
	if len(r.ring) <= cachedRing {
		return
	}
	var keys [touchedAtOnce]uint64
	for i := range changes {
		keys[i] = writetruth.HashKey(changes[i].Key)
	}
	for _, key := range keys[:len(changes)] {
		r.touched += r.head(key).number
	}
}

// notBefore returns key's arrival at ts, or else one that is later, or else nil.
func (r *recent) notBefore(key uint64, ts region.Timestamp) (found *arrival) {
	if r.last == r.tail {
		return nil
	}
	for l := r.head(key); l.ceiling >= ts && l.number > r.tail; l = &r.at(l.number).previous {
		if a := r.at(l.number); a.key == key && a.timestamp >= ts {
			if found = a; a.timestamp == ts {
				break
			}
		}
	}
	return found
}

func (r *recent) add(key uint64, ts region.Timestamp, fingerprint uint64) {
	if r.last-r.tail == uint64(len(r.ring)) {
		r.resize(max(2*len(r.ring), smallestRing))
	}
	r.last++
	head := r.head(key)
	*r.at(r.last) = arrival{key: key, fingerprint: fingerprint, timestamp: ts, previous: *head}
	*head = link{number: r.last, ceiling: max(head.ceiling, ts)}
}

// Past cachedRing, each step along a chain misses the processor's cache, so the chains are kept shorter.
const smallestRing, cachedRing = 64, 1 << 13

func (r *recent) resize(size int) {
	old, buckets := *r, size/8
	if size > cachedRing {
		buckets = size
	}
	*r = recent{ring: make([]arrival, size), heads: make([]link, buckets)}
	for n := old.tail + 1; n <= old.last; n++ {
		for ahead := n; (n-old.tail)%touchedAtOnce == 1 && ahead < n+touchedAtOnce; ahead++ {
			r.touched += r.head(old.at(ahead).key).number
		}
		a := old.at(n)
		r.add(a.key, a.timestamp, a.fingerprint)
	}
}

func (r *recent) forget(resolved region.Timestamp) {
	before := r.last - r.tail
	for r.tail < r.last && r.at(r.tail+1).timestamp <= resolved {
		r.tail++
	}
	// A ring that grew while the resolved timestamp was held would otherwise stay out of the cache.
	if len(r.ring) > smallestRing && before > 0 && before < uint64(len(r.ring)/64) {
		r.resize(max(len(r.ring)/8, smallestRing))
	}
}
