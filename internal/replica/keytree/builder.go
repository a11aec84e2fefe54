package keytree

// builtKeys leaves room in a built leaf, so that the first inserts do not all split.
const builtKeys = Fanout * 7 / 8

// Builder fills an empty tree from keys in ascending order, much faster than InsertRun.
type Builder struct {
	tree *Tree
	// last is the last leaf written.
	last Leaf
	// key is the last key added.
	key []byte
	// separator and draft describe the leaf being gathered.
	separator []byte
	draft     page
}

// NewBuilder returns a builder for t, which must not be used until Flush.
func NewBuilder(t *Tree) *Builder { return &Builder{tree: t} }

// Add appends a key above all those added before. The slot must already have its summary.
func (b *Builder) Add(key []byte, slot uint32) {
	shared := SharedPrefix(b.key, key)
	b.key = append(b.key[:shared], key[shared:]...)
	if len(b.draft.headers) == 0 {
		b.separator, shared = append(b.separator[:0], key[:min(shared+1, len(key))]...), 0
	}
	b.draft.add(slot, shared, key[shared:])
	if b.draft.reaches(builtKeys) {
		b.Flush()
	}
}

// Flush puts every key added so far into the tree.
func (b *Builder) Flush() {
	if len(b.draft.headers) == 0 {
		return
	}
	if t, left := b.tree, b.last; left == 0 {
		b.last = t.root
		t.fill(b.last, &b.draft)
	} else {
		b.last = t.addNode(node{})
		t.fill(b.last, &b.draft)
		t.Add(t.table.At(left).parent, t.table.At(b.last).Summary)
		t.addAfter(left, b.last, b.separator)
	}
	b.draft.reset()
}
