// Package keytree is a pointer-free B+tree that keeps numbered slots in the order of their keys. One goroutine
// changes it, while others read the Views that it has frozen.
//
// Each node is one page of front-coded keys, no larger than its contents. Shared prefixes therefore
// cost no memory, and sparse nodes need no merging: one is removed when it is empty. A page is copied when it first changes after
// a Freeze. Its node keeps its number, so nothing above it is copied.
//
// The caller numbers its slots from 1, gives each a different key, remembers the Leaf that each
// was last placed in, and reports every change of count or version. A change invalidates every Cursor of the tree's own View.
package keytree

import "quarry.example/quarry/server/internal/replica/slab"

// Count is how many slots there are of each kind. Its arithmetic wraps, so a difference can be added.
type Count struct {
	Regions, Gaps uint32
}

func (c Count) plus(other Count) Count { return Count{c.Regions + other.Regions, c.Gaps + other.Gaps} }

// Minus returns the difference of two counts.
func (c Count) Minus(other Count) Count { return Count{c.Regions - other.Regions, c.Gaps - other.Gaps} }

// Summary is what the tree keeps of the slots in each subtree.
type Summary struct {
	Count
	// Highest is the highest of their versions.
	Highest uint64
}

// Leaf is the number of a node at the bottom of the tree.
type Leaf = uint32

// Owner holds what the slots stand for.
type Owner interface {
	// Place records that slot now lies in leaf.
	Place(slot uint32, leaf Leaf)
	Summary(slot uint32) Summary
	// Warm fetches some slots together.
	Warm(slots []uint32)
}

// View is a tree's keys at one moment.
type View struct {
	nodes  slab.Frozen[node]
	blocks [tiers]slab.Blocks
	root   uint32
}

// Tree is an ordered set of keys, each with a slot.
type Tree struct {
	// View follows every change, and is only for the goroutine that makes them.
	View
	owner  Owner
	arenas [tiers]*slab.Arena
	unused [tiers][]uint32
	table  slab.Versioned[node]
	writes uint64

	// Working space for changes.
	draft, half page
	key         []byte
	slots       []uint32
}

// New returns an empty tree.
func New(pool *slab.Pool, owner Owner) *Tree {
	t := &Tree{owner: owner, table: slab.NewVersioned[node](pool)}
	for tier := range tiers {
		t.arenas[tier] = slab.NewArena(pool)
		t.blocks[tier] = t.arenas[tier].Blocks
	}
	t.root = t.addNode(node{})
	return t
}

// Writes rises whenever a key comes or goes.
func (t *Tree) Writes() uint64 { return t.writes }

// Freeze returns the keys as they are now. They can be read until Reclaim is given a later View.
func (t *Tree) Freeze() View {
	v := View{nodes: t.table.Freeze(), root: t.root}
	for tier, arena := range t.arenas {
		v.blocks[tier] = arena.Blocks
	}
	return v
}

// Reclaim frees what only Views from before oldest need, and returns the bytes that are kept for the rest.
func (t *Tree) Reclaim(oldest *View) (kept uint64) {
	for tier, arena := range t.arenas {
		kept += arena.Reclaim(&oldest.blocks[tier])
	}
	return kept + t.table.Reclaim(&oldest.nodes)
}

// Run is a few new keys in ascending order, with none of the tree's among them. The keys are only borrowed.
type Run struct {
	keys  [][]byte
	slots []uint32
	bytes int
}

// Add appends a key to a run that is not full.
func (r *Run) Add(key []byte, slot uint32) {
	r.keys, r.slots, r.bytes = append(r.keys, key), append(r.slots, slot), r.bytes+len(key)
}

// IsFull reports whether one more key could be too much for a leaf's two halves.
func (r *Run) IsFull() bool { return len(r.keys) == builtKeys || r.bytes > pageBytes/4 }

// Last returns the slot added last.
func (r *Run) Last() uint32 { return r.slots[len(r.slots)-1] }

// InsertRun moves a run's keys into the tree. It saves the descent if they belong in the leaf near, which may be 0.
func (t *Tree) InsertRun(run *Run, near Leaf) {
	for done := 0; done < len(run.keys); {
		done += t.insert(run.keys[done:], run.slots[done:], near)
	}
	clear(run.keys)
	*run = Run{keys: run.keys[:0], slots: run.slots[:0]}
}

// insert takes all keys of a run if they belong in one leaf, and otherwise the first.
func (t *Tree) insert(keys [][]byte, slots []uint32, id Leaf) (count int) {
	p := t.page(id)
	at, shared, _ := p.search(keys[0])
	if at == 0 || at == len(p.headers) && !t.reaches(id, keys[0]) {
		id = t.descend(keys[0])
		p = t.page(id)
		at, shared, _ = p.search(keys[0])
	}
	if count = len(keys); count > 1 && at == len(p.headers) && !t.reaches(id, keys[count-1]) {
		count = 1
	}
	t.draft.insert(&p, at, shared, keys[:count], slots[:count])
	var sum Summary
	for _, slot := range slots[:count] {
		t.owner.Place(slot, id)
		sum = sum.with(t.owner.Summary(slot))
	}
	t.Add(id, sum)
	t.storeOrSplit(id, at)
	return count
}

// reaches reports whether a key that is above a node's own belongs in it.
func (v *View) reaches(id uint32, key []byte) bool {
	var n node
	for v.nodes.Get(id, &n); n.parent != 0; {
		parent := n.parent
		if p := v.open(parent, &n); p.headers[len(p.headers)-1].slot != id {
			return p.childFor(key) == id
		}
		id = parent
	}
	return true
}

// Remove takes some slots, which must still have their summaries, out of the leaf in which they follow one another.
func (t *Tree) Remove(id Leaf, slots ...uint32) {
	var gone Summary
	for _, slot := range slots {
		gone = gone.with(t.owner.Summary(slot))
	}
	t.Add(id, Summary{Count: Count{}.Minus(gone.Count)})
	p := t.page(id)
	at := p.find(slots[0])
	t.draft.remove(&p, at, at+len(slots))
	t.store(id, &t.draft)
	t.Lower(id, gone.Highest)
	if n := *t.table.At(id); n.keys == 0 && (n.previous != 0 || n.next != 0) {
		t.chain(n.previous, n.next)
		t.dropNode(id)
		t.renewSeparator(n.next)
	} else if at == 0 {
		t.renewSeparator(id)
	}
}

// Neighbours returns the slots before and after slot in key order, or 0 where there is none.
func (t *Tree) Neighbours(id Leaf, slot uint32) (before, after uint32) {
	n, p := t.table.At(id), t.page(id)
	at := p.find(slot)
	if at > 0 {
		before = p.headers[at-1].slot
	} else if n.previous != 0 {
		headers := t.page(n.previous).headers
		before = headers[len(headers)-1].slot
	}
	if at+1 < len(p.headers) {
		after = p.headers[at+1].slot
	} else if n.next != 0 {
		after = t.page(n.next).headers[0].slot
	}
	return before, after
}

// descend returns the leaf where key belongs. Every key in that leaf may be greater.
func (v *View) descend(key []byte) Leaf {
	var n node
	for id := v.root; ; {
		p := v.open(id, &n)
		if n.level <= 1 {
			p.warm()
		}
		if n.level == 0 {
			return id
		}
		id = p.childFor(key)
	}
}
