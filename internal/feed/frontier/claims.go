package frontier

import (
	"slices"

	"quarry.example/quarry/internal/feed/keymap"
	"quarry.example/quarry/region"
)

// A store that offers keys which a connected store has may be its successor, heard early. Or one of
// the two owns them wrongly, and its ticks would pass the other's writes. So the offer is a claim: the keys
// stop before their source's next tick, and until only one store is left they go as far as each answer of the
// store that the map, asked afterwards, names as their leader.

// claimant is a store that has offered some keys while another had them, and has not left them.
type claimant struct {
	*source
	// overruled says that the map has preferred another. Even alone, it then gets the keys only by the map's word.
	overruled bool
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
	return c.rival(store) != nil || slices.ContainsFunc(c, func(one claimant) bool { return one.overruled == (one.store == store) })
}

func (c claimants) with(s *source) claimants {
	overruled := slices.ContainsFunc(c, func(one claimant) bool { return one.store == s.store && one.overruled })
	return append(c.without(s.store), claimant{s, overruled})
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
		default:
			return &next
		}
	})
}

func (z *zone) addClaim(keys region.Range, s *source) {
	z.updateClaims(keys, func(old claimants) claimants { return old.with(s) })
}

// withdraw ends the store's claims to keys.
func (s *Stream) withdraw(keys region.Range) {
	if s.frontier.claimedRanges.Load() == 0 {
		return
	}
	for z, keys := range s.frontier.zonesIn(keys) {
		z.updateClaims(keys, func(old claimants) claimants { return old.without(s.store) })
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
		}
		return next
	})
}

// claim is for keys that the store owns, as of the stream's position. So a Leave will withdraw it.
func (s *Stream) claim(keys region.Range) {
	f := s.frontier
	for z, keys := range f.zonesIn(keys) {
		for part, p := range z.pieces.Pieces(keys) {
			switch had := f.sources.at(p.source); {
			case had.cause() == Disputed:
				z.addClaim(part, s.source)
			case had.cause() == Ticking && had != s.source:
				z.addClaim(part, s.source)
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
				z.addClaim(part, s.source)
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
	return f.sources.at(at.source).cause() == Ticking || at.source == unclaimed && f.justStarted(f.captured.At(at.keys.Start)) ||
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
