package truth

import "slices"

// segmentTree lays milestones over ranges of keys, and finds the earliest on any range, each in logarithmic
// time. It is a segment tree whose leaves are the stretches between the ends of some lives.
type segmentTree struct {
	// ranks holds the leaves at which life i starts and ends, at 2i and 2i+1.
	ranks  []int32
	leaves int
	// over holds the milestones laid over all of a node's keys, and within those laid on any of them.
	over, within []Milestones
	cuts         []cut
}

// cut is the start or the end of a life, and its index in ranks.
type cut struct {
	place
	index int
}

// reset empties the tree, and makes it one for these lives.
func (f *segmentTree) reset(lives []*life) {
	f.cuts, f.ranks, f.leaves, f.over = f.cuts[:0], f.ranks[:0], 0, f.over[:0]
	for i, l := range lives {
		f.cuts, f.ranks = append(f.cuts, cut{l.start, 2 * i}, cut{l.limit, 2*i + 1}), append(f.ranks, 0, 0)
	}
	slices.SortFunc(f.cuts, func(a, b cut) int { return a.compare(b.place) })
	for i, c := range f.cuts {
		if i > 0 && f.cuts[i-1].place != c.place {
			f.leaves, f.over = f.leaves+1, append(f.over, Unsent, Unsent)
		}
		f.ranks[c.index] = int32(f.leaves)
	}
	f.within = append(f.within[:0], f.over...)
}

// exchange returns the earliest of the milestones on the keys of life i, and then lays another there.
func (f *segmentTree) exchange(i int, milestones Milestones) Milestones {
	first, past := int(f.ranks[2*i]), int(f.ranks[2*i+1])
	earliest := Unsent
	// A node's left child follows it, and its right child follows all that is under the left one.
	var visit func(node, low, high int)
	visit = func(node, low, high int) {
		switch middle := (low + high) / 2; {
		case past <= low || high <= first:
			return
		case first <= low && high <= past:
			earliest.Merge(f.within[node])
			f.over[node].Merge(milestones)
		default:
			earliest.Merge(f.over[node])
			visit(node+1, low, middle)
			visit(node+2*(middle-low), middle, high)
		}
		f.within[node].Merge(milestones)
	}
	visit(0, 0, f.leaves)
	return earliest
}
