package keytree

import (
	"cmp"
	"slices"
	"sort"
)

// builtKeys leaves room in a built leaf, so that the first inserts do not all split.
const builtKeys = Fanout * 7 / 8

// Builder fills an empty tree from keys in ascending order, much faster than InsertRun.
type Builder struct {
	tree *Tree
	// last is the last leaf written.
	last Leaf
	// first is the leaf to write first, which counts for nothing in the summaries above it.
	first Leaf
	// key is the last key added.
	key []byte
	// The rest describes the leaf being gathered.
	leaf      Leaf
	summary   Summary
	separator []byte
	draft     page
}

// NewBuilder returns a builder for t, which must not be used until Flush.
func NewBuilder(t *Tree) *Builder { return &Builder{tree: t, first: t.root} }

// Add appends a key above all those added before. The slot must already have its summary.
func (b *Builder) Add(key []byte, slot uint32) {
	b.tree.owner.Place(slot, b.Load(key, slot, b.tree.owner.Summary(slot)))
}

// Load is Add without the tree's owner, whom the caller must tell of the slot's leaf.
func (b *Builder) Load(key []byte, slot uint32, summary Summary) Leaf {
	shared := SharedPrefix(b.key, key)
	b.key = append(b.key[:shared], key[shared:]...)
	if len(b.draft.headers) == 0 {
		b.separator, shared = append(b.separator[:0], key[:min(shared+1, len(key))]...), 0
		if b.leaf, b.summary = b.first, (Summary{}); b.last != 0 {
			b.leaf = b.tree.addNode(node{})
		}
	}
	b.summary = b.summary.with(summary)
	b.draft.add(slot, shared, key[shared:])
	if b.draft.reaches(builtKeys) {
		b.Flush()
	}
	return b.leaf
}

// Flush puts every key added so far into the tree.
func (b *Builder) Flush() {
	if len(b.draft.headers) == 0 {
		return
	}
	t := b.tree
	t.store(b.leaf, &b.draft)
	t.table.At(b.leaf).Summary = b.summary
	t.Add(t.table.At(cmp.Or(b.last, b.leaf)).parent, b.summary)
	if b.last != 0 {
		t.addAfter(b.last, b.leaf, b.separator)
	}
	b.last = b.leaf
	b.draft.reset()
}

// Splice adds any number of slots, whose keys ascend and have none of the tree's among them. The slots must already have their
// summaries. It writes each leaf once, where InsertRun would write it several times.
func (t *Tree) Splice(slots []uint32, key func(i int) []byte) {
	for done := 0; done < len(slots); {
		leaf := t.descend(key(done))
		end := done + sort.Search(len(slots)-done, func(i int) bool { return !t.reaches(leaf, key(done+i)) })
		old, n := t.page(leaf), t.table.At(leaf)
		old = page{slices.Clone(old.headers), slices.Clone(old.suffixes)}
		t.slots = old.appendSlots(t.slots[:0])
		t.owner.Warm(t.slots)
		at, _, _ := old.search(key(done))
		t.Add(n.parent, Summary{Count: Count{}.Minus(n.Count)})
		b := Builder{tree: t, first: leaf}
		b.addFrom(&old, 0, at)
		for ; done < end; done++ {
			b.Add(key(done), slots[done])
		}
		b.addFrom(&old, at, len(old.headers))
		b.Flush()
	}
}

// addFrom adds keys [from, to) of a page.
func (b *Builder) addFrom(p *page, from, to int) {
	var key []byte
	for i := from; i < to; i++ {
		key, _ = p.key(key, i)
		b.Add(key, p.headers[i].slot)
	}
}
