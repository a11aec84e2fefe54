package keytree

import "quarry.example/quarry/server/internal/replica/slab"

const (
	// Fanout is the most keys in a page.
	Fanout = 32
	// pageBytes splits a page of very long keys early, since changing a page costs its length.
	pageBytes = 32 << 10
	// Leaves, their parents and the higher nodes each lie together in memory, in stretches of tierNodes. Scattered
	// among the leaves, the few that every search reads would stay in the cache, but their addresses would not.
	tiers, tierNodes = 3, 256
)

// node is a leaf or a branch. In a branch's page each slot is a child, which holds the keys from that one on. Its first key is empty.
type node struct {
	block slab.Block
	// parent is 0 for the root, and for the top of a detached subtree, which has a tag.
	parent, tag    uint32
	previous, next Leaf
	keys           uint16
	// level is 0 for a leaf.
	level uint8

	// No View uses the rest, so it changes without Edit. private says that no frozen View has the block, if the node has been edited since the last.
	private bool
	Summary
}

func (n *node) tier() uint8 { return min(n.level, tiers-1) }

// open copies a node, and returns its page.
func (v *View) open(id uint32, into *node) page {
	v.nodes.Get(id, into)
	return pageOf(v.blocks[into.tier()].Bytes(into.block), into.keys)
}

func (t *Tree) page(id uint32) page {
	n := t.table.At(id)
	return pageOf(t.blocks[n.tier()].Bytes(n.block), n.keys)
}

func (t *Tree) edit(id uint32) *node {
	if t.table.IsFrozen(id) {
		t.table.Edit(id).private = false
	}
	return t.table.At(id)
}

func (t *Tree) addNode(n node) uint32 {
	unused := &t.unused[n.tier()]
	if len(*unused) == 0 {
		t.table.Grow(t.table.Len() + tierNodes)
		for i := range uint32(tierNodes) {
			*unused = append(*unused, t.table.Len()-1-i)
		}
		t.nodes = t.table.Live()
	}
	id := (*unused)[len(*unused)-1]
	*t.table.Edit(id), *unused = n, (*unused)[:len(*unused)-1]
	return id
}

// store makes a draft the page of a node.
func (t *Tree) store(id uint32, draft *page) {
	n := t.edit(id)
	t.releaseBlock(n)
	arena := t.arenas[n.tier()]
	n.block, n.keys, n.private = arena.Alloc(draft.size()), uint16(len(draft.headers)), true
	t.blocks[n.tier()] = arena.Blocks
	draft.copyTo(arena.Bytes(n.block))
	t.writes++
}

func (t *Tree) releaseBlock(edited *node) {
	if edited.private {
		t.arenas[edited.tier()].Release(edited.block)
	} else {
		t.arenas[edited.tier()].Retire(edited.block)
	}
}

func (t *Tree) release(id uint32) {
	n := t.edit(id)
	t.releaseBlock(n)
	t.unused[n.tier()] = append(t.unused[n.tier()], id)
	*n = node{}
}

// chain makes two leaves neighbours. Either may be 0.
func (t *Tree) chain(left, right Leaf) {
	if left != 0 {
		t.edit(left).next = right
	}
	if right != 0 {
		t.edit(right).previous = left
	}
}

// storeOrSplit gives a node t.draft, which has a new key at the place added.
func (t *Tree) storeOrSplit(id uint32, added int) {
	switch keys := len(t.draft.headers); {
	case !t.draft.reaches(Fanout + 1):
		t.store(id, &t.draft)
	case added == keys-1:
		// Keys that arrive in order would leave every node half empty.
		t.split(id, keys*7/8)
	default:
		t.split(id, keys/2)
	}
}

// split shares t.draft between its node and a new one, which it returns, and which starts at key cut.
func (t *Tree) split(id uint32, cut int) (right uint32) {
	whole, half, n := &t.draft, &t.half, t.table.At(id)
	half.reset()
	half.addRun(whole, 0, cut)
	t.store(id, half)

	half.reset()
	spelled := cut
	if n.level > 0 {
		half.add(whole.headers[cut].slot, 0, nil)
		spelled++
	}
	if spelled < len(whole.headers) {
		t.key, _ = whole.key(t.key, spelled)
		half.add(whole.headers[spelled].slot, 0, t.key)
		half.addRun(whole, spelled+1, len(whole.headers))
	}
	right = t.addNode(node{level: n.level})
	t.fill(right, half)
	n.Summary = t.summarise(id)

	if n.level > 0 {
		t.key, _ = whole.key(t.key, cut)
	} else {
		t.key = t.key[:whole.headers[cut].shared+1]
	}
	t.addAfter(id, right, t.key)
	return right
}

// fill gives an empty node its page, and leaves the summaries above it alone.
func (t *Tree) fill(id uint32, draft *page) {
	t.store(id, draft)
	n := t.table.At(id)
	n.Summary = t.summarise(id)
	for _, h := range draft.headers {
		if n.level == 0 {
			t.owner.Place(h.slot, id)
		} else {
			t.edit(h.slot).parent = id
		}
	}
}

// addAfter puts a node, for the keys from separator on, after left. The summaries above left must already include it.
func (t *Tree) addAfter(left, added uint32, separator []byte) {
	n := t.table.At(left)
	if n.level == 0 {
		t.chain(added, n.next)
		t.chain(left, added)
	}
	if left == t.root {
		t.draft.reset()
		t.draft.add(left, 0, nil)
		t.draft.add(added, 0, separator)
		t.root = t.addNode(node{level: n.level + 1})
		t.fill(t.root, &t.draft)
		return
	}
	p := t.page(n.parent)
	at, shared, _ := p.search(separator)
	t.draft.insert(&p, at, shared, [][]byte{separator}, []uint32{added})
	t.edit(added).parent = n.parent
	t.storeOrSplit(n.parent, at)
}

// dropNode frees an empty node, which is not the tree's last.
func (t *Tree) dropNode(id uint32) {
	if parent := t.table.At(id).parent; t.table.At(parent).keys == 1 {
		t.dropNode(parent)
	} else {
		t.disown(id, 0)
	}
	t.release(id)
	for root := t.table.At(t.root); root.keys == 1 && root.level > 0; root = t.table.At(t.root) {
		child := t.page(t.root).headers[0].slot
		t.release(t.root)
		t.root, t.edit(child).parent = child, 0
	}
}

// disown takes a node from a parent that has other children, and leaves the summaries above it alone.
func (t *Tree) disown(id, tag uint32) {
	n := t.edit(id)
	p := t.page(n.parent)
	at := p.find(id)
	t.draft.remove(&p, max(at, 1), max(at, 1)+1)
	if at == 0 {
		t.draft.headers[0].slot = p.headers[1].slot
	}
	t.store(n.parent, &t.draft)
	n.parent, n.tag = 0, tag
}
