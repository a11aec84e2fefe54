package frontier

import (
	"bytes"

	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/region"
)

// spareShare is the part of the limit that is kept for keys that are attached already, and split as they move.
const spareShare = 32

// overdraft is how far past the limit they may split. A store that is overdrawn takes and leaves only whole pieces.
const overdraft = 64 << 20

// Limit bounds the memory for regions. Past it no more are attached, but for those of the scans under way.
// Keys that have been attached still follow their moves, since remembering an offer takes more memory than following it.
func (f *Frontier) Limit(bytes int64) { f.pieceLimit.Store(bytes) }

// RegionBytes returns the least limit with which more keys would be started.
func (f *Frontier) RegionBytes() int64 {
	used := f.pieceBytes.Load()
	return used + used/spareShare
}

// Full reports whether the limit is too low for that.
func (f *Frontier) Full() bool { return f.RegionBytes() > f.pieceLimit.Load() }

// overdrawn reports whether the store has taken more of the overdraft than is left. So it leaves the others as much.
func (s *Stream) overdrawn() bool {
	taken := s.frontier.pieceBytes.Load() - s.frontier.pieceLimit.Load()
	return taken > 0 && min(int64(s.cuts), taken) > overdraft-taken
}

// mayBeOverdrawn reports whether so much of it is taken that some store may be.
func (f *Frontier) mayBeOverdrawn() bool {
	return f.pieceBytes.Load()-f.pieceLimit.Load() > overdraft/2
}

func (s *Stream) countCuts(added int) {
	if s.cuts = max(s.cuts+added, 0); !s.frontier.Full() {
		s.cuts = 0
	}
}

// pieceAround returns all the keys of the piece that has one.
func (z *zone) pieceAround(key []byte) region.Range { return z.pieces.Around(keymap.Point(key)) }

// leaveWhole stops the pieces that would be cut for keys to leave. The rest of them is asked for again.
func (s *Stream) leaveWhole(z *zone, keys region.Range) {
	for _, border := range [][]byte{keys.Start, keys.End} {
		if !z.keys.Contains(border) || !z.isOf(z.pieces.At(border), s.source) {
			continue
		}
		if whole := z.pieceAround(border); !bytes.Equal(whole.Start, border) {
			s.postpone(whole)
			s.halt(z, whole, InTransit)
		}
	}
}

// lacksRoomFor reports whether none of keys has been attached, and none can be.
func (f *Frontier) lacksRoomFor(keys region.Range) bool {
	if !f.Full() {
		return false
	}
	for z, keys := range f.zonesIn(keys) {
		for _, p := range z.pieces.Pieces(keys) {
			if p.source > unclaimed {
				return false
			}
		}
	}
	return true
}

// unshelve wants again the keys that had to wait.
func (s *Stream) unshelve() {
	if s.shelved.isEmpty() {
		return
	}
	for keys, n := range s.shelved.needs.Pieces(region.Range{}) {
		if n != none {
			s.want(Backlog, keys, n)
		}
	}
	s.shelved = rangeSet{}
}
