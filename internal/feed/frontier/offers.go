package frontier

import (
	"slices"

	"quarry.example/quarry/internal/feed/keymap"
	"quarry.example/quarry/internal/feed/storewire"
	"quarry.example/quarry/region"
)

// This file decides which store gets keys that several offer. Among stores that keep their obligations any choice is
// safe, since only the owner can tick. But one that has kept keys wrongly ticks too, past the owner's writes.
//
// So keys change stores without the map only if their last store was heard to leave them, and nobody else claims them.
// Silence shows nothing: a leader whose events are held up looks just like one that is dead. Keys with two claimants go
// only as far as each answer of the store that the map, asked afterwards, names. A store that is refused, or loses keys,
// asks for them again after its next tick.

// word is what the map has said of some keys.
type word struct {
	// leader is 0 in a gap.
	leader uint64
	rank   storewire.Rank
}

func wordOf(span *region.Span) word {
	return word{span.Leader, storewire.RankOf(span.Epoch, span.Term)}
}

// doubt is what speaks against giving a store some keys on its own word. rank is their last store's.
type doubt struct {
	level
	rank storewire.Rank
}

type level uint8

const (
	// own keys were last the store's, and vacant ones are nobody else's.
	own level = iota
	vacant
	// passedOn keys are claimed only by stores that adopted them after this one's answer.
	passedOn
	// contested keys go only by the map, and so do those that it has denied the store.
	contested
	denied
)

// yields reports whether an offer of a rank needs no word from the map.
func (d doubt) yields(rank storewire.Rank) bool {
	return d.level == own || d.level == vacant && (rank == 0 || d.rank == 0) || d.level <= passedOn && rank.Succeeds(d.rank)
}

// doubtOf weighs a piece's source and claimants. Those that adopted it since a timestamp do not contest it.
func (s *Stream) doubtOf(p piece, claims claimants, through region.Timestamp) doubt {
	had, d := s.frontier.sources.at(p.source), doubt{vacant, p.rank}
	switch {
	case p.source == unclaimed:
		d.level = contested // Its owner may have yet to be heard, however long ago it was started.
	case had.store == s.store:
		d.level = own
	case had.cause() == Ticking, had.cause() == Disconnected:
		d.level = contested
	}
	for _, c := range claims {
		switch {
		case c.store == s.store && c.refused:
			d.level = denied
		case c.store == s.store, c.heard == 0 && c.cause() != Ticking:
		case c.since >= through:
			d.level = max(d.level, passedOn)
		default:
			d.level = max(d.level, contested)
		}
	}
	return d
}

// award returns the source to which the offer in hand is to take a piece, or nil.
func (a *attaching) award(z *zone, at *standing) *source {
	had, named, left := a.frontier.sources.at(at.source), a.asked && a.word.leader == a.store, a.to.cause() == InTransit
	through := never
	if left {
		through = max(a.to.tick.get(), 1)
	}
	d := a.doubtOf(at.piece, a.claims, through)
	if a.asked && !named {
		d.rank = max(d.rank, a.word.rank)
	}
	switch {
	case left && a.before.level == denied && !named: // Its claim has ended with the rest.
		return nil
	case d.yields(a.rank), at.source == unclaimed && len(a.claims) == 0 && a.asked && a.word.leader == 0:
		return a.to
	case at.source == unclaimed && left && a.rank != 0 && a.rank == at.rank:
		return a.to // The map named it before. Otherwise keys that move often might never be named in time.
	case !named:
		a.refuse(z, at)
		return nil
	}
	// The map may be late. While a store with a better rank is connected, neither is believed.
	rivals, to := append(slices.Clip(a.claims), claimant{source: had, rank: at.rank}), a.to
	for _, c := range rivals {
		switch {
		case c.store == a.store || c.cause() != Ticking:
		case c.source == had && had.tick.get() > a.source.tick.get():
			return nil // This one shows by its next tick that it is not deposed.
		case c.rank.Succeeds(a.rank) && c.since < through:
			z.endClaim(at.keys, a.store, never)
			return nil
		case c.source != had && !left:
			to = a.disputed
		}
	}
	return to
}

// refuse remembers that the map has named another.
func (a *attaching) refuse(z *zone, at *standing) {
	if !a.asked || a.word.leader == 0 {
		return
	}
	if a.to.cause() != InTransit {
		z.addClaim(at.keys, claimant{source: a.source, refused: true})
	}
	if at.source == unclaimed {
		z.pieces.Set(at.keys, piece{unclaimed, at.floor, a.word.rank})
	}
}

// Doubts reports whether the map must be asked about a part of the scan's answer. If so, give
// all that it has for those keys to Mapped, and only then call Answer.
func (c *Scan) Doubts(part *storewire.Part) bool {
	return !c.needs[part.Asked].yields(part.Rank) && (part.Outcome <= storewire.Partial || part.Outcome == storewire.Expired)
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
