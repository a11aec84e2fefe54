package frontier

import (
	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/region"
)

// This file decides which store gets keys that several offer. Among stores that keep their obligations any choice is
// safe, since only the owner can tick. But one that has kept keys wrongly ticks too, past the owner's writes.
//
// So no store gets keys on its own word. That takes the map's. Until then a proof of their handover takes them as far as the store
// that the map names has ticked, if nobody else claims them. Silence shows nothing: a leader whose events are held up looks just like
// one that is dead. Keys with two claimants go only as far as each answer of the store that the map, asked afterwards,
// names, and not at all while the map may be about to name the other. A store that is refused, or loses keys, asks for
// them again after its next tick.

// silentTicks is how many of another's ticks a store may miss before its first answer, and still count as connected.
const silentTicks = 64

// word is what the map has said of some keys.
type word struct {
	// leader is 0 in a gap.
	leader uint64
	rank   storewire.Rank
}

func wordOf(r *region.Region) word { return word{r.Leader, storewire.RankOf(r.Epoch, r.Term)} }

// doubt is what speaks against giving a store some keys on its own word. rank and tick are their last store's.
type doubt struct {
	level
	rank storewire.Rank
	tick region.Timestamp
	// giver is their last store, and reported, unless it is 0, one that the map has named since.
	giver, reported uint64
	// unnamed says that the map has not been heard to name the store.
	unnamed bool
}

type level uint8

const (
	// own keys were last the store's, and vacant ones are nobody else's.
	own level = iota
	vacant
	// passedOn keys are claimed only by stores that adopted them after this one's answer, or by a report, which an heir may outrank.
	passedOn
	// contested keys go only by the map, and so do those that it has denied the store.
	contested
	denied
)

func (d *doubt) add(other doubt) {
	differ := func(a, b uint64) bool { return a != b && a != 0 && b != 0 }
	if differ(d.giver, other.giver) || differ(d.reported, other.reported) {
		d.tick = never
	}
	*d = doubt{
		max(d.level, other.level), d.rank.Max(other.rank), max(d.tick, other.tick),
		max(d.giver, other.giver), max(d.reported, other.reported), d.unnamed || other.unnamed,
	}
}

// wasHanded reports whether a part's keys came to its store from each that is known to have had them, since their last tick.
func (d doubt) wasHanded(part *storewire.Part) bool {
	return part.Proof.Shows(d.giver, d.tick) && (d.reported == 0 || part.Proof.Shows(d.reported, d.tick))
}

// yields reports whether nothing that the stores have said speaks against an offer.
func (d doubt) yields(part *storewire.Part) bool {
	follows := d.level == vacant && (!part.Rank.IsKnown() || !d.rank.IsKnown()) || d.level <= passedOn && part.Rank.Succeeds(d.rank)
	return d.level == own || follows && d.wasHanded(part)
}

// doubtOf weighs a piece's source and claimants against s. Those that adopted it since a timestamp do not contest it.
func (z *zone) doubtOf(s *source, p piece, claims *claims, through region.Timestamp) doubt {
	had, rank := z.frontier.sources.at(p.source), z.rankOf(p)
	d := doubt{level: vacant, rank: rank, tick: had.tick.get(), giver: had.store}
	d.unnamed = (p.naming == unnamed || had.store != s.store) && claims.report().leader != s.store || p.naming == overruled
	switch {
	case had.slot == unclaimed:
		d.level = contested // Its owner may have yet to be heard, however long ago it was started.
	case p.mark != 0 && (p.mark != markOf(s.store) || p.forked), p.naming == overruled:
		d.level = contested
	case had.store == s.store:
		d.level = own
	case had.cause() == Ticking, had.cause() == Disconnected:
		d.level = contested
	}
	if p.forked || had.store == s.store && claims.report().namesAnother(s.store) {
		d.tick = never // What the store was promised may come from a wrong owner, such as itself.
	}
	if r := claims.report(); r.namesAnother(s.store) {
		if d.add(doubt{level: passedOn, rank: r.rank}); r.rank.Above(rank) || r.supplants {
			d.reported = r.leader
		}
	}
	for _, c := range claims.all() {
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

func (a *attaching) isNamed() bool { return a.asked && a.word.leader == a.store }

// award returns the source to which the offer in hand is to take a piece, or nil.
func (a *attaching) award(z *zone, at *standing) *source {
	named, left, reported := a.isNamed(), a.to.cause() == InTransit, a.claims.report()
	had, hadRank, through := a.frontier.sources.at(at.source), z.rankOf(at.piece), never
	if left {
		through = max(a.to.tick.get(), 1)
	}
	d := z.doubtOf(a.source, at.piece, a.claims, through)
	if left && reported.rank.Above(a.rank) {
		d.reported = 0 // That store came after this one.
	}
	vouched, gave := a.vouched(z, at.keys), (*givers)(nil)
	if z.given > 0 {
		gave = z.givers.At(at.keys.Start)
	}
	// Keys that move often may have left each store before the map is asked. Their terms need not rise.
	wasOwner := (named || reported.number == 0 && !gave.outdates(a.part.Proof, had.store)) && d.wasHanded(a.part) ||
		had.store != a.store && reported.hasNamed(word{a.store, a.rank})
	passedThrough := left && a.asked && d.level <= passedOn && wasOwner && a.rank.Above(hadRank) && a.word.rank.Max(reported.rank).Above(a.rank) &&
		(named || gave.gaveTowards(a.word.leader, a.part.Proof) == nil && !reported.mayHaveWritten(a.store, through, nil))
	alone := at.mark.with(a.store) == markOf(a.store) && len(a.claims.all()) == 0 && (reported.number == 0 || reported.leader == a.store)
	switch {
	case left && a.before.level == denied && !named: // Its claim has ended with the rest.
		return nil
	case d.yields(a.part) && (named || !d.unnamed) && vouched == never, passedThrough,
		at.source == unclaimed && alone && a.asked && a.word.leader == 0:
		return a.to
	case at.source == unclaimed && left && a.rank.IsKnown() && a.rank == hadRank:
		return a.to // The map named it before. Otherwise keys that move often might never be named in time.
	case a.lent != nil && vouched >= a.lent.tick.get() && d.level <= passedOn && !at.forked &&
		(had.store == a.store || a.part.Proof.Shows(had.store, had.tick.get())):
		if a.lent.tick.get() > had.tick.get() {
			return a.lent
		}
		return nil
	case !a.asked && d.unnamed, at.naming == overruled && z.overruledIn > a.scan.reports:
		a.unasked = append(a.unasked, at.keys)
		return nil
	case !named:
		a.refuse(z, at)
		return nil
	default:
		return a.weighRivals(z, at, through)
	}
}

// weighRivals is award for a store that the map has named, and that had the keys through a timestamp. The map may be late.
func (a *attaching) weighRivals(z *zone, at *standing, through region.Timestamp) *source {
	had, left, to := a.frontier.sources.at(at.source), through != never, a.to
	hadRank, rank := z.rankOf(at.piece), a.rank.Max(a.word.rank)
	// It has kept the keys since before any rival offered them.
	incumbent := had.store == a.store && !a.part.Rank.Above(hadRank) && rank.IsKnown()
	if r := a.claims.report(); r.namesAnother(a.store) && r.number > a.scan.reports && !left {
		to = a.stillAt(Disputed, a.scan.answer.Tick) // The map may have changed since it was asked.
	}
	for _, c := range append(append(make([]claimant, 0, 2), a.claims.all()...), claimant{source: had, rank: hadRank, answered: true}) {
		switch {
		case c.store == a.store || c.cause() != Ticking:
		case c.source == had && had.tick.get() > a.source.tick.get():
			return nil // This one shows by its next tick that it is not deposed.
		case c.since < through && incumbent && !c.answered && c.heard != 0 && c.tick.get() >= a.recent[a.ticks%silentTicks]:
			return nil // Its rank has yet to be seen.
		case c.since < through && c.rank.MayFollow(rank):
			z.endClaim(at.keys, a.store, never)
			return nil // That may be an heir whose report is on its way, so neither is believed.
		case c.source != had && !left && !a.hasDeposed(c, a.rank):
			to = a.stillAt(Disputed, a.scan.answer.Tick)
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
		z.pieces.Set(at.keys, piece{source: unclaimed, floor: at.floor, rank: z.keep(a.word.rank), mark: at.mark})
	}
}

// Doubts reports whether the map must be asked about a part of the scan's answer. If so, give
// all that it has for those keys to Mapped, and only then call Answer.
func (c *Scan) Doubts(part *storewire.Part) bool {
	d := c.needs[part.Asked].doubt
	return !c.IsSum() && (d.unnamed || !d.yields(part)) && (part.Outcome <= storewire.Partial || part.Outcome == storewire.Expired)
}

// Mapped notes a region or gap of the map that overlaps a part.
func (c *Scan) Mapped(part *storewire.Part, span *region.Span) {
	said := wordOf(&span.Region)
	if said.leader == c.store && !said.rank.Above(part.Rank) {
		return
	}
	if c.words == nil {
		c.words = keymap.New(word{leader: c.store}, nil)
	}
	c.words.Set(keymap.Clip(part.Keys, span.Range), said)
}
