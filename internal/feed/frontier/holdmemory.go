package frontier

import (
	"quarry.example/quarry/internal/feed/holdtree"
	"quarry.example/quarry/internal/feed/storewire"
	"quarry.example/quarry/region"
)

// Once the holds take maxHoldBytes, each store may add only spareHoldBytes more, which is enough for ordinary writes.
// Keys that would pass that stand still, and are attached again when their holds fit.
const maxHoldBytes, spareHoldBytes = 128 << 20, 32 << 10

// admitHolds reports whether the store's holds may grow by so many bytes, and if so counts them.
func (s *Stream) admitHolds(bytes int) bool {
	switch {
	case s.frontier.holdBytes.Load() < maxHoldBytes:
		s.spareUsed = 0
	case bytes > 0 && s.spareUsed+bytes > spareHoldBytes:
		return false
	default:
		s.spareUsed = max(s.spareUsed+bytes, 0)
	}
	return true
}

// admitEvent is admitHolds for a Hold or Unhold.
func (s *Stream) admitEvent(z *zone, event *storewire.Event) bool {
	bytes := holdtree.BytesOf(len(event.Key))
	switch _, held := z.holds.Get(event.Key, event.Txn); {
	case held == (event.Kind == storewire.Hold):
		return true
	case held:
		return s.admitHolds(-bytes)
	default:
		return s.admitHolds(bytes)
	}
}

// shed stops the piece that has a key, for want of room for its hold.
func (s *Stream) shed(key []byte) {
	if s.overfull == nil {
		s.overfull = s.frontier.sources.add(s.store, TooManyWrites, s.source.tick.get())
	}
	z := s.frontier.lockZone(key)
	defer z.mu.Unlock()
	var keys region.Range
	for keys = range z.pieces.Pieces(z.keys) {
		if keys.EndsAfter(key) {
			break
		}
	}
	s.source.postpone(keys)
	z.addClaim(keys, claimant{source: s.source, rank: z.pieces.At(key).rank, answered: true})
	z.transfer(keys, s.source, s.overfull)
}
