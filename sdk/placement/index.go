package placement

import (
	"bytes"
	"cmp"
	"slices"
	"sort"

	"quarry.example/quarry/region"
)

// Index is the keyspace, cut at the ends of every rule, in order. Each piece is the rule that holds for its keys, made
// of all that cover them. It has the name of the narrowest, or none.
type Index []Rule

// NewIndex works out which rule holds where.
func NewIndex(rules []Rule) Index {
	depth := func(r Rule) int { return slices.Index([]bool{r.IsDefault(), true}, true) }
	// Of the rules that cover a key, each comes after those that it lies inside.
	rules = slices.SortedFunc(slices.Values(rules), func(a, b Rule) int {
		return cmp.Or(bytes.Compare(a.Range.Start, b.Range.Start), compareEnds(b.Range, a.Range), cmp.Compare(depth(a), depth(b)), cmp.Compare(a.Name, b.Name))
	})
	edges := [][]byte{nil}
	for i := range rules {
		edges = append(edges, rules[i].Range.Start, rules[i].Range.End)
	}
	slices.SortFunc(edges, bytes.Compare)
	edges = append(slices.CompactFunc(edges, bytes.Equal), nil)

	index := make(Index, len(edges)-1)
	var covering []*Rule
	for i := range index {
		covering = slices.DeleteFunc(covering, func(r *Rule) bool { return !r.Range.EndsAfter(edges[i]) })
		for len(rules) > 0 && bytes.Equal(rules[0].Range.Start, edges[i]) {
			covering, rules = append(covering, &rules[0]), rules[1:]
		}
		index[i].Range = region.Range{Start: edges[i], End: edges[i+1]}
		for _, r := range covering {
			index[i].narrow(r)
		}
	}
	return index
}

func (r *Rule) narrow(inner *Rule) {
	r.Name, r.Peers, r.NoMerge, r.Scatter = inner.Name, cmp.Or(inner.Peers, r.Peers), r.NoMerge || inner.NoMerge, r.Scatter || inner.Scatter
	if len(inner.SplitAfter) > 0 {
		r.SplitAfter, r.prefix = inner.SplitAfter, &inner.Range.Start
	}
	if inner.Require != nil {
		r.Require = inner.Require
	}
	if inner.Spread != nil {
		r.Spread = inner.Spread
	}
	if inner.Leaders != nil {
		r.Leaders = inner.Leaders
	}
}

// Find returns the bounds of the pieces that share keys with a range.
func (x Index) Find(keys region.Range) (first, end int) {
	first = sort.Search(len(x), func(i int) bool { return x[i].Range.EndsAfter(keys.Start) })
	for end = first + 1; end < len(x) && keys.EndsAfter(x[end].Range.Start); {
		end++
	}
	return first, end
}
