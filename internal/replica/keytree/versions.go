package keytree

import "slices"

// Versioned is an Owner whose slots have versions. With any other, all versions are 0.
type Versioned interface {
	Version(slot uint32) uint64
}

// Raise records that a slot of a leaf has risen to version.
func (t *Tree) Raise(id Leaf, version uint64) {
	for at := t.leaf(id).link; at.parent != 0; {
		b := t.branches.At(at.parent)
		if b.highest[at.at] >= version {
			return
		}
		b.highest[at.at], at = version, b.link
	}
}

// Lower records that a slot of a leaf no longer has the version that it had.
func (t *Tree) Lower(id Leaf, had uint64) {
	if at := t.leaf(id).link; had == t.branches.At(at.parent).highest[at.at] {
		t.findHighest(id, had)
	}
}

// findHighest reads a leaf's versions again. None is above ceiling.
func (t *Tree) findHighest(id Leaf, ceiling uint64) {
	if t.versions == nil {
		return
	}
	var highest uint64
	for _, h := range t.page(id).headers {
		highest = max(highest, t.versions.Version(h.slot))
		if highest == ceiling {
			break
		}
	}
	t.setHighest(t.leaf(id).link, highest)
}

// setHighest records a node's highest version, and corrects those above it.
func (t *Tree) setHighest(at link, highest uint64) {
	for at.parent != 0 {
		b := t.branches.At(at.parent)
		if b.highest[at.at] == highest {
			return
		}
		b.highest[at.at] = highest
		at, highest = b.link, b.highestOfAll()
	}
}

func (b *branch) highestOfAll() uint64 { return slices.Max(b.highest[:b.count]) }

// Skip returns the first leaf after first that holds version or above, or last if none before it
// does. In that case it also returns the highest version between the two. It reads only branches.
func (t *Tree) Skip(first, last Leaf, version uint64) (stop Leaf, highest uint64) {
	reaches := func(v uint64) bool { return v >= version }
	var room [2 * usualHeight]siblings
	for _, run := range t.between(room[:0], first, last) {
		b := t.branches.At(run.parent)
		if at := slices.IndexFunc(b.highest[run.from:run.to], reaches); at >= 0 {
			for at += int(run.from); !b.bottom; at = slices.IndexFunc(b.highest[:], reaches) {
				b = t.branches.At(b.children[at])
			}
			return Leaf(b.children[at]), 0
		}
		highest = max(highest, slices.Max(b.highest[run.from:run.to]))
	}
	return last, highest
}

// usualHeight is enough for 2^32 keys in branches that are half full.
const usualHeight = 8

// between appends to runs, in key order, the subtrees that lie between two leaves.
func (t *Tree) between(runs []siblings, first, last Leaf) []siblings {
	var room [usualHeight]siblings
	rightSide := room[:0]
	left, right := t.leaf(first).link, t.leaf(last).link
	for left.parent != right.parent {
		b := t.branches.At(left.parent)
		runs, rightSide = append(runs, siblings{left.parent, left.at + 1, b.count}), append(rightSide, siblings{right.parent, 0, right.at})
		left, right = b.link, t.branches.At(right.parent).link
	}
	slices.Reverse(rightSide)
	runs = append(append(runs, siblings{left.parent, left.at + 1, right.at}), rightSide...)
	return slices.DeleteFunc(runs, func(run siblings) bool { return run.from >= run.to })
}
