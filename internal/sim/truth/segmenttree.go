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
}

func newSegmentTree(lives []*life) *segmentTree {
	type cut struct {
		place
		index int
	}
	cuts := make([]cut, 0, 2*len(lives))
	for i, l := range lives {
		cuts = append(cuts, cut{l.start, 2 * i}, cut{l.limit, 2*i + 1})
	}
	compare := func(a, b cut) int { return a.compare(b.place) }
	slices.SortFunc(cuts, compare)
	f := &segmentTree{ranks: make([]int32, len(cuts))}
	for i, c := range cuts {
		if i > 0 && compare(cuts[i-1], c) != 0 {
			f.leaves++
		}
		f.ranks[c.index] = int32(f.leaves)
	}
	f.over = slices.Repeat([]Milestones{Unsent}, 2*f.leaves)
	f.within = slices.Clone(f.over)
	return f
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
