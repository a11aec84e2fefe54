package plan

import (
	"bytes"
	"cmp"
	"slices"
	"sort"

	"github.com/tidwall/btree"

	"quarry.example/quarry/region"
)

// uncovered returns the keys that none of held has. Those are in order of their starts, and may overlap.
func uncovered(held []Held) (gaps []region.Range) {
	var next []byte
	for _, h := range held {
		if bytes.Compare(next, h.Range.Start) < 0 {
			gaps = append(gaps, region.Range{Start: next, End: h.Range.Start})
		}
		if len(h.Range.End) == 0 {
			return gaps
		}
		if h.Range.EndsAfter(next) {
			next = h.Range.End
		}
	}
	return append(gaps, region.Range{Start: next})
}

// grant gives each lost key to the store with its first preferred spare, or else with its best. The rest go to the stores in turn, the emptiest first.
func grant(lost []region.Range, spares []Held, answers []Answer, preferred []Pick) (grants []Grant) {
	if len(lost) == 0 {
		return nil
	}
	// These ranges do not overlap, so another counts as equal to each that it does.
	left := btree.NewBTreeGOptions(func(a, b region.Range) bool { return !a.EndsAfter(b.Start) }, btree.Options{NoLocks: true})
	for _, keys := range lost {
		left.Load(keys)
	}
	favour := favourOf(preferred)
	slices.SortStableFunc(spares, func(a, b Held) int { return cmp.Or(cmp.Compare(favour(b), favour(a)), compare(b, a)) })
	for _, spare := range spares {
		for keys, found := left.Delete(spare.Range); found; keys, found = left.Delete(spare.Range) {
			if bytes.Compare(keys.Start, spare.Range.Start) < 0 {
				left.Set(region.Range{Start: keys.Start, End: spare.Range.Start})
				keys.Start = spare.Range.Start
			}
			if end := spare.Range.End; len(end) > 0 && keys.EndsAfter(end) {
				left.Set(region.Range{Start: end, End: keys.End})
				keys.End = end
			}
			grants = append(grants, Grant{Range: keys, Store: spare.Store, From: spare.Claim})
		}
	}
	takers := slices.DeleteFunc(slices.Clone(answers), func(a Answer) bool { return a.Draining })
	if len(takers) == 0 {
		takers = slices.Clone(answers)
	}
	slices.SortStableFunc(takers, func(a, b Answer) int { return cmp.Compare(len(a.Claims), len(b.Claims)) })
	for i, keys := range left.Items() {
		grants = append(grants, Grant{Range: keys, Store: takers[i%len(takers)].Store})
	}
	slices.SortFunc(grants, func(a, b Grant) int { return bytes.Compare(a.Range.Start, b.Range.Start) })
	addRivals(grants, spares, favour)
	return grants
}

// favourOf returns a function that is higher for a spare that comes earlier in preferred, and 0 for one that is not there.
func favourOf(preferred []Pick) func(Held) int {
	places := map[Pick]int{}
	for i, pick := range slices.Backward(preferred) {
		places[pick] = len(preferred) - i
	}
	return func(h Held) int { return max(places[Pick{h.Store, h.ID}], places[Pick{Store: h.Store}]) }
}

// addRivals takes grants in key order, and spares with the best first.
func addRivals(grants []Grant, spares []Held, favour func(Held) int) {
	for _, spare := range spares {
		first := sort.Search(len(grants), func(i int) bool { return grants[i].Range.EndsAfter(spare.Range.Start) })
		for i := first; i < len(grants) && spare.Range.EndsAfter(grants[i].Range.Start); i++ {
			g := &grants[i]
			if g.Store != spare.Store && favour(Held{g.From, g.Store}) == 0 && !slices.ContainsFunc(g.Rivals, func(h Held) bool { return h.Store == spare.Store }) {
				g.Rivals = append(g.Rivals, spare)
			}
		}
	}
}
