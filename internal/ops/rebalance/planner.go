package rebalance

import (
	"cmp"
	"errors"
	"slices"

	"quarry.example/quarry/region"
)

// planner is shown regions one by one, and picks those to move. It keeps only its picks, so its
// memory does not grow with the map.
type planner struct {
	options *Options
	byID    map[uint64]*Store
	// takers holds the stores that may take regions, the lightest first.
	takers []*Store
	mean   float64
	// allowed is the share of its surplus that a store may have given up by now.
	allowed float64
	moves   []Move
	moved   map[uint64]bool
	cut     bool
}

func newPlanner(stores []Store, options *Options) (*planner, error) {
	p := &planner{options: options, byID: map[uint64]*Store{}, moved: map[uint64]bool{}, allowed: 1}
	for i := range stores {
		s := &stores[i]
		p.byID[s.ID] = s
		if !s.Silent && !s.Draining {
			p.takers = append(p.takers, s)
			p.mean += float64(s.Before)
		}
	}
	if len(p.takers) == 0 {
		return nil, errors.New("no store is left to take regions: all are silent or being drained")
	}
	p.mean /= float64(len(p.takers))
	slices.SortFunc(p.takers, lighter)
	return p, nil
}

func lighter(a, b *Store) int {
	return cmp.Or(cmp.Compare(a.After, b.After), cmp.Compare(a.ID, b.ID))
}

// finished reports whether no further region would be picked.
func (p *planner) finished() bool {
	slack := p.mean * p.options.Tolerance
	even := float64(p.takers[0].After) >= p.mean-slack && float64(p.takers[len(p.takers)-1].After) <= p.mean+slack
	return p.cut || even && len(p.options.Drain) == 0
}

func (p *planner) consider(r *region.Region) {
	from := p.byID[r.Leader]
	if from == nil || p.moved[r.ID] || p.finished() {
		return
	}
	// A store that has no copy of the region is preferred, so that the leader's copy goes too.
	at := slices.IndexFunc(p.takers, func(s *Store) bool { return !slices.Contains(r.Peers, s.ID) })
	if !from.Draining || at < 0 {
		at = 0
	}
	to := p.takers[at]
	if !from.Draining && !p.evensOut(from, to, float64(r.Bytes)) {
		return
	}
	p.cut = len(p.moves) == p.options.MaxMoves
	if p.cut {
		return
	}
	p.moved[r.ID] = true
	p.moves = append(p.moves, Move{Region: r.ID, Range: r.Range.Clone(), From: from.ID, To: to.ID, Bytes: r.Bytes})
	p.reweigh(from, from.After-min(r.Bytes, from.After))
	p.reweigh(to, to.After+r.Bytes)
}

// evensOut reports whether moving so many bytes brings both stores nearer the mean.
func (p *planner) evensOut(from, to *Store, bytes float64) bool {
	goal := float64(from.Before) - (float64(from.Before)-p.mean)*p.allowed
	surplus, deficit := float64(from.After)-max(goal, p.mean), p.mean-float64(to.After)
	overshoot := p.mean * p.options.Tolerance
	room := min(surplus, deficit)
	return len(p.options.Drain) == 0 && !from.Silent && bytes > 0 && bytes < 2*room && bytes <= room+overshoot
}

func (p *planner) reweigh(s *Store, bytes uint64) {
	at, takes := slices.BinarySearchFunc(p.takers, s, lighter)
	s.After = bytes
	if takes {
		p.takers = slices.Delete(p.takers, at, at+1)
		at, _ = slices.BinarySearchFunc(p.takers, s, lighter)
		p.takers = slices.Insert(p.takers, at, s)
	}
}
