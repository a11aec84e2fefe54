package keytree

import "quarry.example/quarry/server/internal/replica/slab"

const fanout = 32

// branch is an inner node. Child i holds the keys from separator i on, which is
// separators[ends[i-1]:ends[i]]; child 0 has none.
type branch struct {
	link
	count uint32
	// bottom says that the children are leaves.
	bottom     bool
	separators slab.Block
	ends       [fanout]uint32
	children   [fanout]uint32
	weights    [fanout]Weight
	// highest has the highest version in each child.
	highest [fanout]uint64
}

// bounds is how long a prefix a key shares with the nearest separators seen below and above it.
// Every separator between those two shares the shorter, which need not be compared again.
type bounds struct {
	below, above int
}

func (b *branch) childFor(separators, key []byte, known *bounds) uint32 {
	low, high := uint32(1), b.count
	for low < high {
		middle := (low + high) / 2
		separator, n := separators[b.ends[middle-1]:b.ends[middle]], min(known.below, known.above)
		n += SharedPrefix(separator[n:], key[n:])
		if n == len(separator) || n < len(key) && separator[n] < key[n] {
			low, known.below = middle+1, n
		} else {
			high, known.above = middle, n
		}
	}
	return low - 1
}

// weightBefore adds up the first n children.
func (b *branch) weightBefore(n uint32) (sum Weight) {
	for i := range b.weights[:n] {
		sum = sum.Plus(b.weights[i])
	}
	return sum
}

// newRoot puts a branch above the whole tree, whose top node is child.
func (t *Tree) newRoot(child uint32, bottom bool) {
	id, b := t.branches.Alloc()
	*b = branch{count: 1, bottom: bottom}
	b.children[0], b.weights[0] = child, t.total
	if !bottom {
		b.highest[0] = t.branches.At(child).highestOfAll()
	}
	t.root = id
	t.relink(id, 0)
}

// relink tells a branch's children, from the given one on, where they are.
func (t *Tree) relink(id, from uint32) {
	b := t.branches.At(id)
	for at := from; at < b.count; at++ {
		*t.linkOf(b, at) = link{id, at}
	}
}

// addChild puts a node right after the one at left, and moves weight from that one to it. The new
// node counts as having no version.
func (t *Tree) addChild(left *link, child uint32, separator []byte, weight Weight) {
	if t.branches.At(left.parent).count == fanout {
		t.splitBranch(left.parent, left.at)
	}
	b, at := t.branches.At(left.parent), left.at+1
	offset := int(b.ends[at-1])
	b.separators = t.arena.Splice(b.separators, offset, offset, separator)
	for i := b.count; i >= at; i-- {
		b.ends[i] = b.ends[i-1] + uint32(len(separator))
	}
	copy(b.children[at+1:], b.children[at:b.count])
	copy(b.weights[at+1:], b.weights[at:b.count])
	copy(b.highest[at+1:], b.highest[at:b.count])
	b.children[at], b.weights[at], b.highest[at] = child, weight, 0
	b.weights[at-1] = b.weights[at-1].Minus(weight)
	b.count++
	t.relink(left.parent, at)
}

// splitBranch makes room in a full branch for a node after child at.
func (t *Tree) splitBranch(id, at uint32) {
	if id == t.root {
		t.newRoot(id, false)
	}
	cut := uint32(fanout / 2)
	if at == fanout-1 {
		// Keys that arrive in order would leave every branch half empty.
		cut = fanout * 7 / 8
	}
	b := t.branches.At(id)
	separators := t.arena.Bytes(b.separators)
	rightID, right := t.branches.Alloc()
	*right = branch{count: fanout - cut, bottom: b.bottom, separators: t.arena.Put(separators[b.ends[cut]:])}
	for i := range right.count {
		right.ends[i] = b.ends[cut+i] - b.ends[cut]
	}
	copy(right.children[:], b.children[cut:])
	copy(right.weights[:], b.weights[cut:])
	copy(right.highest[:], b.highest[cut:])
	t.relink(rightID, 0)
	t.addChild(&b.link, rightID, separators[b.ends[cut-1]:b.ends[cut]], right.weightBefore(right.count))
	b.separators, b.count = t.arena.Splice(b.separators, int(b.ends[cut-1]), len(separators), nil), cut
	t.setHighest(right.link, right.highestOfAll())
	t.setHighest(b.link, b.highestOfAll())
}

// dropChild forgets an empty node, which is not the tree's last.
func (t *Tree) dropChild(gone link) {
	b := t.branches.At(gone.parent)
	if b.count == 1 {
		t.dropChild(b.link)
		t.branches.Release(gone.parent)
		return
	}
	t.dropChildren(siblings{gone.parent, gone.at, gone.at + 1})
	for root := t.branches.At(t.root); root.count == 1 && !root.bottom; {
		t.branches.Release(t.root)
		t.root = root.children[0]
		root = t.branches.At(t.root)
		root.link = link{}
	}
}

// siblings are the children [from, to) of a branch.
type siblings struct {
	parent, from, to uint32
}

// dropChildren takes some of a branch's children out of it, and leaves the sums above it alone.
func (t *Tree) dropChildren(gone siblings) {
	b, count := t.branches.At(gone.parent), gone.to-gone.from
	separator := max(gone.from, 1)
	from, to := b.ends[separator-1], b.ends[separator-1+count]
	b.separators = t.arena.Splice(b.separators, int(from), int(to), nil)
	b.count -= count
	for i := separator; i < b.count; i++ {
		b.ends[i] = b.ends[i+count] - (to - from)
	}
	copy(b.children[gone.from:], b.children[gone.to:])
	copy(b.weights[gone.from:], b.weights[gone.to:])
	copy(b.highest[gone.from:], b.highest[gone.to:])
	t.relink(gone.parent, gone.from)
}

// linkOf returns the link of a branch's child.
func (t *Tree) linkOf(b *branch, at uint32) *link {
	if b.bottom {
		return &t.leaves.At(b.children[at]).link
	}
	return &t.branches.At(b.children[at]).link
}
