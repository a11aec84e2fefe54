package keytree

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/replica/slab"
)

// fixture owns a tree's slots. Slot i has keys[i], and a weight while it is in the tree.
type fixture struct {
	*testing.T
	pool    slab.Pool
	tree    *Tree
	keys    [][]byte
	leaves  []Leaf
	weights []Weight
	// view is the last frozen, and sums follows that. counted has the leaf in which it counts each slot.
	view    View
	sums    *Sums
	counted []Leaf
}

// newFixture numbers the keys in order, from 1.
func newFixture(t *testing.T, keys [][]byte) *fixture {
	slices.SortFunc(keys, bytes.Compare)
	keys = slices.Insert(slices.CompactFunc(keys, bytes.Equal), 0, nil)
	f := &fixture{T: t, keys: keys, leaves: make([]Leaf, len(keys)), weights: make([]Weight, len(keys))}
	f.tree = New(&f.pool, f)
	f.view, f.counted = f.tree.Freeze(), make([]Leaf, len(keys))
	f.sums = NewSums(&f.pool, &f.view, scale{})
	t.Cleanup(f.pool.Free)
	return f
}

func (f *fixture) Place(slot uint32, leaf Leaf) { f.leaves[slot] = leaf }

func (*fixture) Summary(slot uint32) Summary { return Summary{Count{Regions: 1}, uint64(slot % 1000)} }

func (*fixture) Warm([]uint32) {}

type scale struct{}

func (scale) Weigh(slot uint32) Weight { return weightOf(slot) }

func (scale) Warm([Fanout]uint32, int) {}

// freeze makes the tree as it is the one that check reads, and frees what only earlier ones had.
func (f *fixture) freeze() {
	f.view = f.tree.Freeze()
	f.sums.Follow(&f.view)
	var want Summary
	for slot := range uint32(len(f.keys)) {
		if leaf := f.leaves[slot]; leaf != f.counted[slot] {
			f.sums.Add(f.counted[slot], Weight{}.Minus(weightOf(slot)))
			f.sums.Add(leaf, weightOf(slot))
			f.counted[slot] = leaf
		}
		if f.leaves[slot] != 0 {
			want = Summary{Count{Regions: want.Regions + 1}, max(want.Highest, f.Summary(slot).Highest)}
		}
	}
	require.Equal(f, want, f.tree.table.At(f.tree.root).Summary)
	require.Zero(f, f.tree.Reclaim(&f.view))
}

func weightOf(slot uint32) Weight { return Weight{Bytes: uint64(slot % 7), Regions: 1} }

// set puts a slot in the tree or takes it out.
func (f *fixture) set(slot uint32, present bool) {
	switch was := f.weights[slot].Regions == 1; {
	case present == was:
	case present:
		f.weights[slot] = weightOf(slot)
		var run Run
		run.Add(f.keys[slot], slot)
		f.tree.InsertRun(&run, f.leaves[slot-1-slot%3*slot/4])
	case was:
		f.tree.Remove(f.leaves[slot], slot)
		f.weights[slot], f.leaves[slot] = Weight{}, 0
	}
}

// check reads the last frozen view, which later changes must have left alone, and then a new one.
func (f *fixture) check() {
	f.checkView()
	f.freeze()
	f.checkView()
	var last uint32
	for slot, leaf := range f.leaves {
		if leaf == 0 {
			continue
		}
		before, _ := f.tree.Neighbours(leaf, uint32(slot))
		if require.Equal(f, last, before); last != 0 {
			_, after := f.tree.Neighbours(f.leaves[last], last)
			require.EqualValues(f, slot, after)
		}
		last = uint32(slot)
	}
}

// checkSummaries compares each node's with what is in it.
func (f *fixture) checkSummaries(id uint32) {
	require.Equal(f, f.tree.summarise(id), f.tree.table.At(id).Summary)
	for i := 0; i < len(f.tree.page(id).headers) && f.tree.table.At(id).level > 0; i++ {
		f.checkSummaries(f.tree.page(id).headers[i].slot)
	}
}

// checkView asks every question about every key, present or not.
func (f *fixture) checkView() {
	var walk, c Cursor
	var last uint32
	var total Weight
	walk.Below(&f.view, nil)
	must := func(ok bool, what string, slot uint32) {
		if !ok {
			f.Fatalf("%s is wrong at slot %d", what, slot)
		}
	}
	on := func(c *Cursor, slot uint32) bool {
		return c.Slot == slot && c.Leaf == f.counted[slot] && bytes.Equal(c.Key, f.keys[slot])
	}
	for slot := uint32(1); int(slot) < len(f.keys); slot++ {
		key, present := f.keys[slot], f.counted[slot] != 0
		must(c.Below(&f.view, key) == (last != 0) && (last == 0 || on(&c, last)), "Below", slot)
		if present {
			must(walk.Next() && on(&walk, slot), "Next", slot)
			must(c.Find(&f.view, f.counted[slot], slot) && on(&c, slot), "Find", slot)
			must(c.Select(f.sums, func(w Weight) uint64 { return w.Regions }, total.Regions) == total && on(&c, slot), "Select", slot)
			must(f.sums.AddsUp(f.counted[slot]) && f.sums.AddsUp(slot%f.sums.Nodes()), "AddsUp", slot)
			last, total = slot, total.Plus(weightOf(slot))
		}
		must(c.SeekLE(&f.view, key) == (last != 0) && (last == 0 || on(&c, last)), "SeekLE", slot)
		for _, near := range []Leaf{0, f.counted[last], walk.Leaf} {
			must(c.SeekLENear(&f.view, key, near) == (last != 0) && (last == 0 || on(&c, last)), "SeekLENear", slot)
		}
		if last != 0 {
			floor, before, exact := f.sums.Rank(key)
			must(floor == last && before == total.Minus(weightOf(last)) && exact == present, "Rank", slot)
		}
	}
	require.False(f, walk.Next())
	require.Equal(f, total, f.sums.Total())
}

func TestTreeMatchesASortedList(t *testing.T) {
	for name, style := range map[string]struct{ keys, prefix, letters, length int }{
		"prefixes of each other": {12_000, 0, 2, 20},
		"random":                 {12_000, 0, 256, 12},
		"long shared prefix":     {1_500, 16_000, 3, 12},
		"long and all different": {300, 0, 256, 16_384},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rng, keys := rand.New(rand.NewPCG(1, 1)), [][]byte{{}}
			for range style.keys {
				key := bytes.Repeat([]byte{1}, style.prefix)
				for range 1 + rng.IntN(style.length) {
					key = append(key, byte(rng.IntN(style.letters)))
				}
				keys = append(keys, key)
			}
			f := newFixture(t, keys)
			slots := uint32(len(f.keys) - 1)
			builder := NewBuilder(f.tree)
			for slot := uint32(1); slot <= slots; slot += 3 {
				f.weights[slot] = weightOf(slot)
				builder.Add(f.keys[slot], slot)
			}
			builder.Flush()
			f.check()
			for _, share := range []float64{0.9, 0.02} {
				for range 2 * slots {
					f.set(1+rng.Uint32N(slots), rng.Float64() < share)
				}
				f.check()
			}
			// Stretches are emptied, whose separators then lie among the keys that return.
			for slot := uint32(1); slot <= slots; slot++ {
				f.set(slot, f.weights[slot].Regions == 1 && slot/100%4 == 0)
			}
			var absent []uint32
			for slot := uint32(1); slot <= slots; slot++ {
				if f.weights[slot].Regions == 1 || slot == slots || rng.IntN(500) == 0 {
					f.tree.Splice(absent, func(i int) []byte { return f.keys[absent[i]] })
					absent = nil
				} else {
					f.weights[slot], absent = weightOf(slot), append(absent, slot)
				}
			}
			f.check()
			f.checkSummaries(f.tree.root)
			for range 2 * slots {
				f.set(1+rng.Uint32N(slots), rng.IntN(50) == 0)
			}
			var run Run
			for slot := uint32(1); slot <= slots; slot++ {
				if f.weights[slot].Regions == 1 || run.IsFull() {
					f.tree.InsertRun(&run, f.leaves[slot])
				}
				if f.weights[slot].Regions == 0 {
					f.weights[slot] = weightOf(slot)
					run.Add(f.keys[slot], slot)
				}
			}
			f.tree.InsertRun(&run, 0)
			f.check()
			for _, present := range []bool{false, true} {
				for slot := range slots {
					f.set(slots-slot, present)
				}
				f.check()
			}
		})
	}
}

func TestMemoryIsReusedAsKeysMoveOn(t *testing.T) {
	const keys, window = 300_000, 30_000
	all := make([][]byte, keys)
	for i := range all {
		all[i] = binary.BigEndian.AppendUint64(nil, uint64(i))
	}
	f, early := newFixture(t, all), 0
	for slot := uint32(1); slot <= keys; slot++ {
		f.set(slot, true)
		if slot > window {
			f.set(slot-window, false)
		}
		if slot%3000 == 0 {
			f.freeze()
		}
		if slot == 2*window {
			early = f.pool.Bytes()
		}
	}
	require.LessOrEqual(t, f.pool.Bytes(), early*5/4)
}

func TestADiscardedLeafMayStillBeWarmed(t *testing.T) {
	source, keys := rand.NewChaCha8([32]byte{}), make([][]byte, 200)
	for i := range keys {
		// Four of them are too long to share a page of the arena.
		keys[i] = make([]byte, 1<<16-1)
		_, _ = source.Read(keys[i])
	}
	f := newFixture(t, keys)
	last := uint32(len(f.keys) - 1)
	builder := NewBuilder(f.tree)
	for slot := range last {
		builder.Add(f.keys[slot+1], slot+1)
	}
	builder.Flush()
	full := f.pool.Bytes()
	for head, _ := f.tree.Detach(Entry{1, f.leaves[1]}, Entry{last, f.leaves[last]}, 1); head != 0; {
		head = f.tree.Discard(head)
	}
	require.Less(t, f.pool.Bytes(), full/2)
	require.NotPanics(t, func() { f.tree.Warm(f.leaves) })
}

func TestAPageLosesAnyStretchOfItsKeys(t *testing.T) {
	keys := []string{"a", "abcd", "abce", "abcef", "abd", "abdxyz", "abdxz", "b", "ba"}
	build := func(keys []string) (p page) {
		last := ""
		for _, key := range keys {
			shared := SharedPrefix([]byte(last), []byte(key))
			p.add(uint32(len(key)), shared, []byte(key[shared:]))
			last = key
		}
		return p
	}
	whole := build(keys)
	for from := range keys {
		for to := from + 1; to <= len(keys); to++ {
			var got page
			got.remove(&whole, from, to)
			require.Equal(t, build(slices.Concat(keys[:from], keys[to:])), got, "from %d to %d", from, to)
		}
	}
}
