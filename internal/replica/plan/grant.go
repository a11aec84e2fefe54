package plan

import (
	"bytes"
	"cmp"
	"iter"
	"slices"
	"sort"

	"quarry.example/quarry/region"
)

// uncovered returns the keys that none of held has.
func uncovered(held Claims) (gaps []region.Range) {
	var next []byte
	covered := false
	for h := range held {
		if !covered && bytes.Compare(next, h.Range.Start) < 0 {
			gaps = append(gaps, cloneRange(region.Range{Start: next, End: h.Range.Start}))
		}
		if covered = covered || len(h.Range.End) == 0; h.Range.EndsAfter(next) {
			next = append(next[:0], h.Range.End...)
		}
	}
	if covered {
		return gaps
	}
	return append(gaps, region.Range{Start: next})
}

// grant gives each lost key to the store with its first preferred spare, or else with its best. The rest go to the stores in turn, the emptiest first.
func grant(lost []region.Range, spares Claims, answers []Answer, preferred []Pick) iter.Seq[Grant] {
	if len(lost) == 0 {
		return none
	}
	takers := slices.DeleteFunc(slices.Clone(answers), func(a Answer) bool { return a.Draining })
	if len(takers) == 0 {
		takers = slices.Clone(answers)
	}
	slices.SortStableFunc(takers, func(a, b Answer) int { return cmp.Compare(a.Listed, b.Listed) })
	return func(yield func(Grant) bool) {
		g := granter{next: lost[0], later: lost[1:], takers: takers, favour: favourOf(preferred), yield: yield}
		for spare := range spares {
			if len(spare.Range.Start) > 0 {
				g.grantAmong(region.Range{End: spare.Range.Start})
			}
			if g.done {
				break
			}
			g.offer(spare)
		}
		g.grantAmong(region.Range{})
		g.flush()
	}
}

// granter goes through the lost keys in order, beside the spares.
type granter struct {
	// next and later are the keys that have yet to be granted, unless it is done.
	next  region.Range
	later []region.Range
	done  bool
	// spares are those that may have the next key, the best first.
	spares []Held
	favour func(Held) int
	takers []Answer
	turn   int
	// last is the grant that the next keys may lengthen. yield is nil once no more are wanted.
	last  *Grant
	yield func(Grant) bool
}

func (g *granter) order(a, b Held) int {
	return cmp.Or(cmp.Compare(g.favour(b), g.favour(a)), compare(b, a), cmp.Compare(rankOfSpare(b), rankOfSpare(a)))
}

// rankOfSpare puts a store's spare before its equal that has only just been outranked.
func rankOfSpare(h Held) int {
	if h.Spare {
		return 1
	}
	return 0
}

func (g *granter) offer(spare Held) {
	if spare.Range.EndsAfter(g.next.Start) {
		at := sort.Search(len(g.spares), func(i int) bool { return g.order(spare, g.spares[i]) < 0 })
		g.spares = slices.Insert(g.spares, at, spare.Clone())
	}
}

// grantAmong takes the first keys, all of whose spares have been offered.
func (g *granter) grantAmong(first region.Range) {
	for !g.done && first.EndsAfter(g.next.Start) {
		g.spares = slices.DeleteFunc(g.spares, func(h Held) bool { return !h.Range.EndsAfter(g.next.Start) })
		keys, best := intersect(g.next, first), Held{}
		if len(g.spares) > 0 {
			best = g.spares[0]
			keys = intersect(keys, best.Range)
		}
		keys = cloneRange(keys)
		g.give(keys, best)
		switch {
		case !bytes.Equal(keys.End, g.next.End):
			g.next.Start = keys.End
		case len(g.later) > 0:
			g.next, g.later = g.later[0], g.later[1:]
		default:
			g.done = true
		}
	}
}

// give grants keys that each of the spares overlaps. best is empty if there is none.
func (g *granter) give(keys region.Range, best Held) {
	if g.last == nil || g.last.From != best.Claim || !bytes.Equal(g.last.Range.End, keys.Start) {
		g.flush()
		g.last = &Grant{Range: keys, Store: best.Store, From: best.Claim}
	}
	g.last.Range.End = keys.End
	for _, spare := range g.spares {
		if spare.Store != best.Store && g.favour(best) == 0 {
			g.addRival(spare)
		}
	}
}

// addRival keeps the best of each store.
func (g *granter) addRival(spare Held) {
	rivals := g.last.Rivals
	if at := slices.IndexFunc(rivals, func(h Held) bool { return h.Store == spare.Store }); at < 0 {
		g.last.Rivals = append(g.last.Rivals, spare)
	} else if g.order(spare, rivals[at]) < 0 {
		rivals[at] = spare
	}
}

func (g *granter) flush() {
	if g.last == nil || g.yield == nil {
		return
	}
	if g.last.From == nil {
		g.last.Store, g.turn = g.takers[g.turn].Store, (g.turn+1)%len(g.takers)
	}
	slices.SortFunc(g.last.Rivals, g.order)
	if !g.yield(*g.last) {
		g.yield, g.done = nil, true
	}
}

// favourOf returns a function that is higher for a spare that comes earlier in preferred, and 0 for one that is not there.
func favourOf(preferred []Pick) func(Held) int {
	places := map[Pick]int{}
	for i, pick := range slices.Backward(preferred) {
		places[pick] = len(preferred) - i
	}
	return func(h Held) int { return max(places[Pick{h.Store, h.ID}], places[Pick{Store: h.Store}]) }
}
