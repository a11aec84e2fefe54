package frontier

import (
	"sync/atomic"

	"quarry.example/quarry/region"
)

// The ranges that are wanted of a store may take offerRoom, and its claims as much. Each counts for rangeBytes, and
// for the keys of the longest that the store has named.
const offerRoom, rangeBytes = 8 << 20, 128

// share is what the sources of one stream have in common. claims counts the stretches that they claim.
type share struct{ claims, longest atomic.Int64 }

// measure notes a range that the store has named.
func (s *share) measure(keys region.Range) {
	if length := int64(len(keys.Start) + len(keys.End)); length > s.longest.Load() {
		s.longest.Store(length)
	}
}

func (s *share) bytesOf(ranges int) int { return ranges * (rangeBytes + int(s.longest.Load())) }

func (s *share) claimBytes() int { return s.bytesOf(int(s.claims.Load())) }

// boundOffers has the store list its ranges again if too many are wanted. Its claims stand.
func (s *Stream) boundOffers() {
	s.boundClaims()
	ranges := 0
	for i := range s.lanes {
		ranges += s.lanes[i].ranges()
	}
	for _, scan := range s.scans {
		ranges += scan.void.ranges
	}
	if len(s.offers)+s.share.bytesOf(ranges) <= offerRoom {
		return
	}
	for _, scan := range s.scans {
		if !scan.void.isEmpty() {
			scan.void, scan.spoiled = rangeSet{}, true
		}
	}
	s.relist()
	s.swamped = true
}

// relist replaces all that is wanted of the store by a list of its ranges.
func (s *Stream) relist() {
	s.offers, s.shelved = nil, rangeSet{}
	// A lane keeps its place, or a store that keeps overrunning its stream might never be read past its first keys.
	for i := range s.lanes {
		s.lanes[i].wanted, s.lanes[i].prepared = rangeSet{}, nil
	}
	s.want(Backlog, region.Range{}, survey)
}

// hearOffer takes in a live one.
func (s *Stream) hearOffer(keys region.Range) {
	s.offeredAt = s.cursor.Position
	prepared := false
	for z, part := range s.frontier.zonesIn(keys) {
		z.claim(part, claimant{source: s.source, since: s.source.tick.get()})
		prepared = !s.swamped && part.Equal(keys) && s.prepare(z, keys)
	}
	if s.swamped {
		s.want(Backlog, region.Range{}, survey)
	} else if !prepared {
		s.offer(keys)
	}
}
