package keytree

// shortSeparator is the length up to which a separator is not worth replacing.
const shortSeparator = 64

// renewSeparator follows the loss of a leaf's first key, or of the leaves before it. A long separator is always a prefix of its
// leaf's first key, so that the branches never take more memory than the keys that are left. The leaf may be 0.
func (t *Tree) renewSeparator(leaf Leaf) {
	previous := t.table.At(leaf).previous
	if previous == 0 {
		return
	}
	var p page
	branch, at := leaf, 0
	for at == 0 {
		parent := t.table.At(branch).parent
		p = t.page(parent)
		branch, at = parent, p.find(branch)
	}
	old := p.headers[at]
	if int(old.shared)+int(old.length) <= shortSeparator {
		return
	}
	left, right := t.page(previous), t.page(leaf)
	t.key, _ = left.key(t.key, len(left.headers)-1)
	first := right.suffixes[:right.headers[0].length]
	separator := first[:SharedPrefix(t.key, first)+1]

	t.half.remove(&p, at, at+1)
	_, shared, _ := t.half.search(separator)
	t.draft.insert(&t.half, at, shared, [][]byte{separator}, []uint32{old.slot})
	t.storeOrSplit(branch, at)
}
