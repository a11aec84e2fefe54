package frontier

import (
	"cmp"
	"math"

	"quarry.example/quarry/internal/feed/keymap"
	"quarry.example/quarry/internal/feed/storewire"
	"quarry.example/quarry/region"
)

// This file decides which store gets keys that several offer. Among stores that keep their obligations any choice is
// safe, since only the owner can tick. But one that has kept keys wrongly ticks too, past the owner's writes.
//
// So each piece has the rank with which its store adopted it, and goes to any offer of a higher one. Where ranks do
// not settle it, the map is asked. A store that is refused, or loses keys, asks for them again after its next tick.

// noRankSuffices is above every rank.
const noRankSuffices = storewire.MaxRank + 1

// word is what the map has said of some keys.
type word struct {
	// leader is 0 in a gap.
	leader uint64
	rank   storewire.Rank
}

func wordOf(span *region.Span) word {
	return word{span.Leader, storewire.RankOf(span.Epoch, span.Term)}
}

// rankNeeded returns the least rank with which the store gets a piece without the map's word.
func (s *Stream) rankNeeded(at *standing) storewire.Rank {
	switch had := s.frontier.sources.at(at.source); {
	case uint64(at.named) == s.store:
		return 0
	case at.rank != 0 && had.store == s.store:
		return at.rank
	case at.rank != 0:
		return at.rank + 1
	case s.doubtedWithoutRanks(at):
		return noRankSuffices
	default:
		return 0
	}
}

// doubtedWithoutRanks reports whether there is any sign that a piece may be another's. The owner of one that
// has had none may have yet to be heard, however long ago it was started.
func (s *Stream) doubtedWithoutRanks(at *standing) bool {
	had := s.frontier.sources.at(at.source)
	if had.cause() == Ticking || at.source == unclaimed {
		return true
	}
	// If the keys have left their store with no tick since the refusal, this was its heir, heard early.
	refused := s.firstRefusal(at.keys)
	return refused != 0 && (had.cause() != InTransit || had.tick.get() > refused)
}

func (s *Stream) firstRefusal(keys region.Range) (first region.Timestamp) {
	for _, refused := range s.refused.Pieces(keys) {
		first = min(cmp.Or(first, refused), cmp.Or(refused, first))
	}
	return first
}

// wins reports whether the offer in hand is to be given a piece, and remembers a refusal.
func (a *attaching) wins(z *zone, at *standing) bool {
	if a.rank >= a.rankNeeded(at) || a.rank == 0 && !a.doubtedWithoutRanks(at) {
		return true
	}
	had, ranked := a.frontier.sources.at(at.source), a.rank != 0 && at.rank != 0
	switch named := a.word.leader == a.store; {
	case !a.asked:
		return false
	case a.word.leader == 0:
		return at.source == unclaimed && at.named == 0 && a.firstRefusal(at.keys) == 0
	case named && had.cause() != Ticking, a.word.rank != 0 && a.rank > max(a.word.rank, at.rank):
		// The first is how keys go on when a survey has started their ranks again.
		return true
	case named && ranked:
		return a.rank == at.rank
	case named:
		// The map may be late. A store that is behind the other shows by its next tick that it is not deposed.
		if tick := a.source.tick.get(); tick >= had.tick.get() || tick > cmp.Or(a.firstRefusal(at.keys), never) {
			return true
		}
	case at.source == unclaimed:
		z.name(at.keys, a.word)
	}
	if now := max(a.frontier.newest.get(), 1); !ranked {
		a.refused.Update(at.keys, func(first region.Timestamp) region.Timestamp { return cmp.Or(first, now) })
	}
	return false
}

// name lets the leader of unclaimed keys, and its heirs, have them without asking the map again. Otherwise
// keys that move often might never be named in time.
func (z *zone) name(keys region.Range, said word) {
	z.pieces.Update(keys, func(p piece) piece {
		if p.source == unclaimed && said.leader <= math.MaxUint32 {
			p.named, p.rank = uint32(said.leader), said.rank
		}
		return p
	})
}

// Name takes in a page of the map, for keys that have been started. It is optional, and spares a lookup of
// each region. Keys that it has wrong, or in a gap, are attached a tick later.
func (f *Frontier) Name(keys region.Range, page []region.Span) {
	for i := 0; i < len(page) && page[i].Range.Overlaps(keys); i++ {
		for z, keys := range f.zonesIn(keymap.Clip(keys, page[i].Range)) {
			z.name(keys, wordOf(&page[i]))
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.captured.Update(keymap.Clip(keys, region.Range{End: page[len(page)-1].Range.End}), func(began start) start {
		began.named = began.captured
		return began
	})
}

// Doubts reports whether the map must be asked about a part of the scan's answer. If so, give
// all that it has for those keys to Mapped, and only then call Answer.
func (c *Scan) Doubts(part *storewire.Part) bool {
	return part.Rank < c.needs[part.Asked].rank && (part.Outcome <= storewire.Partial || part.Outcome == storewire.Expired)
}

// Mapped notes a region or gap of the map that overlaps a part.
func (c *Scan) Mapped(part *storewire.Part, span *region.Span) {
	said := wordOf(span)
	if said.leader == c.store && (part.Rank == 0 || said.rank <= part.Rank) {
		return
	}
	if c.words == nil {
		c.words = keymap.New(word{leader: c.store}, nil)
	}
	c.words.Set(keymap.Clip(part.Keys, span.Range), said)
}
