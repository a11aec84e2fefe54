package frontier

import (
	"cmp"
	"slices"

	"quarry.example/quarry/internal/feed/keymap"
	"quarry.example/quarry/region"
)

// A store that offers keys which a connected store has may be its successor, heard early. Or one of
// the two owns them wrongly, and its ticks would pass the other's writes. So the offer is a claim: the keys
// stop before their source's next tick, and until only one store is left they go as far as each answer of the
// store that the map, asked afterwards, names as their leader. Keys that no connected store has are no different:
// every offer is a claim until its store has the keys, so the first of two to answer is not taken to be alone.

// claimant is a store that has offered some keys, and is neither attached to them nor has left them.
type claimant struct {
	*source
	// overruled says that the map has preferred another. Even alone, it then gets the keys only by the map's word.
	overruled bool
	// refused, unless 0, is the newest tick when the map first named another. That counts the same, but lapses if the
	// keys' store leaves them without a later tick: then this may be its heir, heard early.
	refused region.Timestamp
}

// claimants has each store once. It is replaced, never changed.
type claimants []claimant

// rival returns the source of another store that is connected, or nil.
func (c claimants) rival(store uint64) *source {
	for _, other := range c {
		if other.store != store && other.cause() == Ticking {
			return other.source
		}
	}
	return nil
}

// needMap reports whether a store's own word is not enough.
func (c claimants) needMap(store uint64) bool {
	return c.rival(store) != nil || slices.ContainsFunc(c, func(one claimant) bool {
		if one.store == store {
			return one.overruled || one.refused != 0
		}
		return !one.overruled
	})
}

// with keeps what the map has said of the store before.
func (c claimants) with(s *source, refused region.Timestamp) claimants {
	i := slices.IndexFunc(c, func(one claimant) bool { return one.store == s.store })
	if i < 0 {
		return append(slices.Clip(c), claimant{source: s, refused: refused})
	}
	next := slices.Clone(c)
	next[i].source, next[i].refused = s, cmp.Or(next[i].refused, refused)
	return next
}

func (c claimants) without(store uint64) claimants {
	return slices.DeleteFunc(slices.Clone(c), func(one claimant) bool { return one.store == store })
}

// claimed is some keys that have the same claimants.
type claimed struct {
	keys region.Range
	claimants
}

// countClaimed keeps Frontier.claimedRanges current.
func (f *Frontier) countClaimed(some *claimants, delta int) {
	if some != nil {
		f.claimedRanges.Add(int64(delta))
	}
}

// claimsIn cuts keys by their claimants, and appends the stretches to found. No zone may be locked.
func (f *Frontier) claimsIn(found []claimed, keys region.Range) []claimed {
	if f.claimedRanges.Load() == 0 {
		return append(found, claimed{keys: keys})
	}
	for z, keys := range f.zonesIn(keys) {
		found = z.claimsIn(found, keys)
	}
	return found
}

func (z *zone) claimsIn(found []claimed, keys region.Range) []claimed {
	for keys, some := range z.claims.Pieces(keys) {
		if found = append(found, claimed{keys: keys}); some != nil {
			found[len(found)-1].claimants = *some
		}
	}
	return found
}

func (z *zone) updateClaims(keys region.Range, change func(claimants) claimants) {
	z.claims.Update(keys, func(old *claimants) *claimants {
		var next claimants
		if old != nil {
			next = *old
		}
		switch next = change(next); {
		case len(next) == 0:
			return nil
		case old != nil && slices.Equal(*old, next):
			return old
		case len(next) == 1 && next[0] == next[0].alone[0]:
			return &next[0].alone
		default:
			return &next
		}
	})
}

func (z *zone) addClaim(keys region.Range, s *source, refused region.Timestamp) {
	z.updateClaims(keys, func(old claimants) claimants {
		if old == nil && refused == 0 {
			return s.alone
		}
		return old.with(s, refused)
	})
}

// excuse is for a store that leaves keys.
func (z *zone) excuse(keys region.Range, giver *source) {
	last := giver.tick.get()
	for part, p := range z.pieces.Pieces(keys) {
		if last == 0 || z.frontier.sources.at(p.source).store != giver.store {
			continue
		}
		z.updateClaims(part, func(old claimants) claimants {
			next := slices.Clone(old)
			for i := range next {
				if next[i].refused >= last {
					next[i].refused = 0
				}
			}
			return next
		})
	}
}

// withdraw ends the store's claims to keys.
func (s *Stream) withdraw(keys region.Range) {
	if s.frontier.claimedRanges.Load() == 0 {
		return
	}
	for z, keys := range s.frontier.zonesIn(keys) {
		z.updateClaims(keys, func(old claimants) claimants { return old.without(s.store) })
		z.excuse(keys, s.source)
	}
}

// award notes that a stream has been given keys. It stays a claimant while they are disputed.
func (z *zone) award(keys region.Range, s *source, disputed bool) {
	z.updateClaims(keys, func(old claimants) claimants {
		next := old.without(s.store)
		for i := range next {
			next[i].overruled = true
		}
		if disputed {
			next = append(next, claimant{source: s})
		} else if next.rival(s.store) != nil {
			s.challenge(keys) // The rival has come since the stream looked.
		}
		return next
	})
}

// claim is for keys that the store owns, as of the stream's position. So a Leave will withdraw it.
func (s *Stream) claim(keys region.Range) {
	f := s.frontier
	for z, keys := range f.zonesIn(keys) {
		for part, p := range z.pieces.Pieces(keys) {
			if !s.lacks(p) {
				continue
			}
			z.addClaim(part, s.source, 0)
			if had := f.sources.at(p.source); had.cause() == Ticking {
				had.challenge(part)
			}
		}
	}
}

// challenge has the source look at the claims to keys before its next tick.
func (s *source) challenge(keys region.Range) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.challenged == nil {
		s.challenged = keymap.New(false, nil)
	}
	s.challenged.Set(keys, true)
	s.isChallenged.Store(true)
}

// holdChallenged moves the keys that a connected store still claims to a source that will never advance.
func (s *Stream) holdChallenged() {
	if !s.source.isChallenged.Load() {
		return
	}
	s.source.mu.Lock()
	challenged := s.source.challenged
	s.source.challenged = nil
	s.source.isChallenged.Store(false)
	s.source.mu.Unlock()
	f := s.frontier
	held := f.sources.add(s.store, Disputed, s.source.tick.get(), nil)
	defer held.retire()
	for keys, is := range challenged.Pieces(region.Range{}) {
		if !is {
			continue
		}
		for _, c := range f.claimsIn(nil, keys) {
			if c.rival(s.store) != nil {
				s.hold(c.keys, held)
			}
		}
	}
}

func (s *Stream) hold(keys region.Range, held *source) {
	for z, keys := range s.frontier.zonesIn(keys) {
		for part, p := range z.pieces.Pieces(keys) {
			if p.source == s.source.slot {
				z.addClaim(part, s.source, 0)
				s.source.postpone(part)
			}
		}
		z.transfer(keys, s.source, held)
	}
}

// doubted reports whether the map may have to say if the store can have a piece.
func (s *Stream) doubted(z *zone, at *standing) bool {
	f := s.frontier
	var room [1]claimed
	return f.sources.at(at.source).cause() == Ticking || at.source == unclaimed ||
		slices.ContainsFunc(z.claimsIn(room[:0], at.keys), func(c claimed) bool { return c.needMap(s.store) })
}

// LedBy notes that the map has keys led by a store. For a gap that is 0. The map must have been asked
// after the scan's answer came, and this called before Answer.
func (c *Scan) LedBy(keys region.Range, store uint64) {
	if c.leaders == nil {
		c.leaders = keymap.New[uint64](0, nil)
	}
	c.leaders.Set(keys, store)
}
