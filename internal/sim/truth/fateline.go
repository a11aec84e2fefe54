package truth

import "slices"

// fateLine lays fates over ranges of keys, and finds the earliest on any range, each in logarithmic
// time. It is a segment tree whose leaves are the stretches between the ends of some lives.
type fateLine struct {
	cuts []string
	// over holds the fates laid over all of a node's keys, and within those laid on any of them.
	over, within []Fate
}

func newFateLine(lives []*life) *fateLine {
	cuts := make([]string, 0, 2*len(lives))
	for _, l := range lives {
		cuts = append(cuts, l.start, l.limit)
	}
	slices.Sort(cuts)
	cuts = slices.Compact(cuts)
	nodes := slices.Repeat([]Fate{Unborn}, 2*len(cuts))
	return &fateLine{cuts: cuts, over: nodes, within: slices.Clone(nodes)}
}

// exchange returns the earliest of the fates on a life's keys, and then lays the life's own there.
func (f *fateLine) exchange(l *life) Fate {
	first, _ := slices.BinarySearch(f.cuts, l.start)
	past := len(f.cuts)
	if l.limit != "" {
		past, _ = slices.BinarySearch(f.cuts, l.limit)
	}
	earliest := Unborn
	// A node's left child follows it, and its right child follows all that is under the left one.
	var visit func(node, low, high int)
	visit = func(node, low, high int) {
		switch middle := (low + high) / 2; {
		case past <= low || high <= first:
			return
		case first <= low && high <= past:
			earliest.Merge(f.within[node])
			f.over[node].Merge(l.fate)
		default:
			earliest.Merge(f.over[node])
			visit(node+1, low, middle)
			visit(node+2*(middle-low), middle, high)
		}
		f.within[node].Merge(l.fate)
	}
	visit(0, 0, len(f.cuts))
	return earliest
}
