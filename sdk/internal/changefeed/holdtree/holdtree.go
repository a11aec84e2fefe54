// Package holdtree keeps open writes in key order. The lowest timestamp in a range, cutting a range
// out and putting one in each take logarithmic time, however many writes the range has.
//
// It is a treap, because the B-trees at hand neither split, join nor aggregate. A Tree is not safe
// for concurrent use.
package holdtree

import (
	"cmp"
	"iter"
	"math"
	"math/rand/v2"
	"strings"
	"unsafe"

	"quarry.example/quarry/region"
)

// None is the lowest timestamp of a range that has no holds.
const None = region.Timestamp(math.MaxUint64)

// Hold says that transaction Txn may yet commit Key at any timestamp later than After.
type Hold struct {
	Key   string
	Txn   uint64
	After region.Timestamp
}

// Tree is a set of holds, with at most one for each key and transaction. The zero value is empty.
type Tree struct{ root *node }

type node struct {
	Hold
	left, right *node
	priority    uint64
	// lowest is the least After in the subtree, and bytes its memory.
	lowest region.Timestamp
	bytes  int
}

// BytesOf returns about how much memory a hold takes in a tree.
func BytesOf(keyBytes int) int { return int(unsafe.Sizeof(node{})) + 16 + keyBytes }

// Bytes is the sum of BytesOf for all its holds.
func (t *Tree) Bytes() int { return t.root.size() }

// Get returns a hold's After.
func (t *Tree) Get(key []byte, txn uint64) (after region.Timestamp, found bool) {
	for n := t.root; n != nil; {
		switch {
		case string(key) == n.Key && txn == n.Txn:
			return n.After, true
		case string(key) < n.Key || string(key) == n.Key && txn < n.Txn:
			n = n.left
		default:
			n = n.right
		}
	}
	return 0, false
}

// Set adds a hold, or replaces the one with its key and transaction.
func (t *Tree) Set(hold Hold) { t.root = t.root.set(hold) }

// Delete removes a hold, if it is there.
func (t *Tree) Delete(key []byte, txn uint64) {
	t.root = t.root.remove(Hold{Key: string(key), Txn: txn})
}

// Lowest returns the least After of the holds on keys, or None.
func (t *Tree) Lowest(keys region.Range) region.Timestamp {
	return t.root.lowestIn(keys, len(keys.Start) == 0, len(keys.End) == 0)
}

// Before yields the holds on keys whose After is earlier than limit, by key and then transaction.
// The tree must not change meanwhile.
func (t *Tree) Before(keys region.Range, limit region.Timestamp) iter.Seq[Hold] {
	return func(yield func(Hold) bool) { t.root.walk(keys, limit, yield) }
}

// In yields all the holds on keys, as Before does.
func (t *Tree) In(keys region.Range) iter.Seq[Hold] { return t.Before(keys, None) }

// Cut removes the holds on keys, and returns them.
func (t *Tree) Cut(keys region.Range) Tree {
	below, rest := t.root.split(keys.Start)
	var above *node
	if len(keys.End) > 0 {
		rest, above = rest.split(keys.End)
	}
	t.root = join(below, above)
	return Tree{rest}
}

// Paste takes over other's holds. They must lie in a range that begins at start, where t has none.
func (t *Tree) Paste(start []byte, other Tree) {
	below, above := t.root.split(start)
	t.root = join(join(below, other.root), above)
}

func (h *Hold) compare(other *Hold) int {
	return cmp.Or(strings.Compare(h.Key, other.Key), cmp.Compare(h.Txn, other.Txn))
}

func (n *node) least() region.Timestamp {
	if n == nil {
		return None
	}
	return n.lowest
}

func (n *node) size() int {
	if n == nil {
		return 0
	}
	return n.bytes
}

func (n *node) refresh() *node {
	n.bytes = BytesOf(len(n.Key)) + n.left.size() + n.right.size()
	n.lowest = min(n.After, n.left.least(), n.right.least())
	return n
}

func (n *node) set(hold Hold) *node {
	if n == nil {
		return (&node{Hold: hold, priority: rand.Uint64()}).refresh()
	}
	switch order := hold.compare(&n.Hold); {
	case order == 0:
		n.After = hold.After
	case order < 0:
		if n.left = n.left.set(hold); n.left.priority > n.priority {
			top := n.left
			n.left, top.right = top.right, n
			n.refresh()
			n = top
		}
	default:
		if n.right = n.right.set(hold); n.right.priority > n.priority {
			top := n.right
			n.right, top.left = top.left, n
			n.refresh()
			n = top
		}
	}
	return n.refresh()
}

func (n *node) remove(hold Hold) *node {
	if n == nil {
		return nil
	}
	switch order := hold.compare(&n.Hold); {
	case order == 0:
		return join(n.left, n.right)
	case order < 0:
		n.left = n.left.remove(hold)
	default:
		n.right = n.right.remove(hold)
	}
	return n.refresh()
}

// split parts the holds on keys before key from the rest.
func (n *node) split(key []byte) (below, rest *node) {
	switch {
	case n == nil:
		return nil, nil
	case n.Key < string(key):
		n.right, rest = n.right.split(key)
		return n.refresh(), rest
	default:
		below, n.left = n.left.split(key)
		return below, n.refresh()
	}
}

func join(below, above *node) *node {
	switch {
	case below == nil:
		return above
	case above == nil:
		return below
	case below.priority > above.priority:
		below.right = join(below.right, above)
		return below.refresh()
	default:
		above.left = join(below, above.left)
		return above.refresh()
	}
}

// lowestIn is told which ends of keys the subtree is already known to lie within.
func (n *node) lowestIn(keys region.Range, afterStart, beforeEnd bool) region.Timestamp {
	switch {
	case n == nil || afterStart && beforeEnd:
		return n.least()
	case !afterStart && n.Key < string(keys.Start):
		return n.right.lowestIn(keys, false, beforeEnd)
	case !beforeEnd && n.Key >= string(keys.End):
		return n.left.lowestIn(keys, afterStart, false)
	default:
		return min(n.After, n.left.lowestIn(keys, afterStart, true), n.right.lowestIn(keys, true, beforeEnd))
	}
}

func (n *node) walk(keys region.Range, limit region.Timestamp, yield func(Hold) bool) bool {
	switch {
	case n == nil || limit != None && n.lowest >= limit:
		return true
	case n.Key < string(keys.Start):
		return n.right.walk(keys, limit, yield)
	case len(keys.End) > 0 && n.Key >= string(keys.End):
		return n.left.walk(keys, limit, yield)
	default:
		return n.left.walk(keys, limit, yield) && (limit != None && n.After >= limit || yield(n.Hold)) && n.right.walk(keys, limit, yield)
	}
}
