package keytree

// builtKeys leaves room in a built leaf, so that the first inserts do not all split.
const builtKeys = leafKeys * 7 / 8

// Builder fills an empty tree from keys in ascending order, much faster than Insert.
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

// Add appends a key above all those added before. The slot must already have its weight.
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
	switch {
	case len(b.draft.headers) == 0:
		return
	case b.last == 0:
		b.last = b.tree.descend(nil)
	default:
		b.last = b.tree.addLeaf(b.last, b.separator)
	}
	b.tree.fill(b.last, &b.draft)
	b.draft.reset()
}
