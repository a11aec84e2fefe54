package slab

import (
	"bytes"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func newPool(t *testing.T) *Pool {
	pool := &Pool{}
	t.Cleanup(pool.Free)
	return pool
}

func TestItemsKeepTheirPlaceAsAnArrayOutgrowsTheHeap(t *testing.T) {
	pool := newPool(t)
	array := NewArray[[5]uint64](pool)
	array.Push([5]uint64{})
	first := array.At(0)
	for i := uint64(1); pool.Bytes() < 3*heapBytes; i++ {
		array.Push([5]uint64{i, 4: i})
	}
	require.Same(t, first, array.At(0))
	for i := uint64(array.Len()); i > 0; i-- {
		if item := array.Pop(); item != [5]uint64{i - 1, 4: i - 1} {
			t.Fatalf("item %d is %v", i-1, item)
		}
	}
}

func TestARecycledPoolGivesZeroedMemoryAndKeepsOnlyWhatItLastUsed(t *testing.T) {
	pool := newPool(t)
	fill := func(total int) (last *byte) {
		for pool.Bytes() < total {
			memory := pool.take(chunkBytes)
			require.Equal(t, len(memory), bytes.Count(memory, []byte{0}))
			memory[0], memory[len(memory)-1], last = 1, 1, &memory[0]
		}
		pool.Recycle()
		return last
	}
	require.Same(t, fill(3*heapBytes), fill(3*heapBytes))
	fill(heapBytes + chunkBytes)
	require.Len(t, pool.kept, 1)
}

func TestTableReusesNumbersButNeverZero(t *testing.T) {
	table := NewVersioned[int](newPool(t))
	first, _ := table.Alloc()
	second, _ := table.Alloc()
	table.Release(first)
	again, _ := table.Alloc()
	third, _ := table.Alloc()
	require.Equal(t, []uint32{1, 2, 1, 3}, []uint32{first, second, again, third})
}

func TestEachSizeClassHasOneSizeAndWastesLittle(t *testing.T) {
	sizes := map[int]int{}
	for length := 1; length <= 1<<20; length++ {
		class, size := classOf(length)
		if known, seen := sizes[class]; seen && known != size || size < length || size > length+max(unit, length/8) {
			t.Fatalf("%d bytes get class %d of %d bytes, known as %d", length, class, size, known)
		}
		sizes[class] = size
	}
}

func put(arena *Arena, data []byte) Block {
	block := arena.Alloc(len(data))
	copy(arena.Bytes(block), data)
	return block
}

func TestBlocksKeepTheirBytesAndAreReused(t *testing.T) {
	source, pool := rand.NewChaCha8([32]byte{}), newPool(t)
	rng, arena := rand.New(source), NewArena(pool)
	blocks, want := make([]Block, 50), make([][]byte, 50)
	written := 0
	for range 10_000 {
		i, data := rng.IntN(len(blocks)), make([]byte, rng.IntN(1<<rng.IntN(18)))
		_, _ = source.Read(data)
		written += len(data)
		require.True(t, bytes.Equal(want[i], arena.Bytes(blocks[i])))
		if before := arena.Blocks; rng.IntN(2) == 0 {
			arena.Retire(blocks[i])
			require.EqualValues(t, len(want[i]), arena.Reclaim(&before))
			arena.Release(put(arena, make([]byte, len(want[i]))))
			require.True(t, bytes.Equal(want[i], before.Bytes(blocks[i])))
		} else {
			arena.Release(blocks[i])
		}
		blocks[i], want[i] = put(arena, data), data
	}
	require.Less(t, pool.Bytes(), written/8)
}

func TestListsHoldAnyNumbers(t *testing.T) {
	arena := NewArena(newPool(t))
	for _, items := range [][]uint64{nil, {1}, {7, packedMask, 1}, {packedMask + 1}, {5, 0}, {1, 2, 3, 4}, {math.MaxUint64, 2}} {
		list := arena.PutList(items, 0)
		require.Equal(t, items, arena.AppendList(nil, list))
		for i, item := range items {
			require.Equal(t, item, arena.Item(list, i))
		}
		arena.RetireList(list)
	}
}

func TestAListKeepsItsNoteAndTakesTwoBytesForASmallNumber(t *testing.T) {
	arena := NewArena(newPool(t))
	for bytes, items := range map[int][]uint64{0: nil, 2: {1}, 8: {1 << 16, 1, 2, 3}, 16: {1<<16 + 1, 1}} {
		list := arena.PutList(items, noteMask)
		require.Equal(t, items, arena.AppendList(nil, list))
		require.EqualValues(t, noteMask, list.Note())
		require.Equal(t, bytes, list.block().Len())
	}
}
