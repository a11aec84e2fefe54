package frontier

import (
	"sync/atomic"

	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/region"
)

// The ranges that are wanted of a store may take offerRoom while any room is free. So may its claims, and the keys that wait for its tick.
// Each counts for rangeBytes and its keys.
const offerRoom, rangeBytes = 8 << 20, 128

func bytesOf(keys region.Range) int { return rangeBytes + len(keys.Start) + len(keys.End) }

func meanBytes(parts []storewire.Part) (total int) {
	for i := range parts {
		total += bytesOf(parts[i].Keys)
	}
	return total / max(len(parts), 1)
}

// share is what the sources of one stream have in common: the bytes of the stretches that they claim, and the last offer's claims.
type share struct {
	claimed atomic.Int64
	offered atomic.Pointer[claims]
}

func (s *share) claimBytes() int { return int(s.claimed.Load()) }

// boundOffers has the store list its ranges again if too many are wanted. Its claims stand.
func (s *Stream) boundOffers() {
	s.boundClaims()
	if s.countWanted(); s.wantedBytes <= s.frontier.wantedRoom()+s.waiting.bytes {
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

// countWanted brings the stream's part of the frontier's wantedBytes up to date.
func (s *Stream) countWanted() {
	wanted := len(s.offers) + s.waiting.bytes
	for i := range s.lanes {
		wanted += s.lanes[i].wanted.bytes + s.lanes[i].preparedBytes
	}
	for _, scan := range s.scans {
		wanted += scan.void.bytes
	}
	if wanted != s.wantedBytes {
		s.frontier.wantedBytes.Add(int64(wanted - s.wantedBytes))
		s.wantedBytes = wanted
	}
}

// relist replaces all that is wanted of the store by a list of its ranges.
func (s *Stream) relist() {
	s.offers, s.shelved, s.waiting = nil, rangeSet{}, rangeSet{}
	// A lane keeps its place, or a store that keeps overrunning its stream might never be read past its first keys.
	for i := range s.lanes {
		s.lanes[i].wanted = rangeSet{}
		s.lanes[i].takePrepared(len(s.lanes[i].prepared))
	}
	s.want(Backlog, region.Range{}, survey)
	s.countWanted()
}

// hearOffer takes in a live one.
func (s *Stream) hearOffer(keys region.Range) {
	s.offeredAt = s.cursor.Position
	prepared := false
	for z, part := range s.frontier.zonesIn(keys) {
		z.claim(part, claimant{source: s.source, since: s.source.tick.get()})
		prepared = !s.swamped && s.frontier.hasRoomToPrepare() && part.Equal(keys) && s.prepare(z, keys)
	}
	if s.swamped {
		s.want(Backlog, region.Range{}, survey)
	} else if !prepared {
		s.offer(keys)
	}
}
