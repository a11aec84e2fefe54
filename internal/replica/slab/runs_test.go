package slab

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachClassKnowsItsSize(t *testing.T) {
	for length := unit; length <= 2<<20; length += unit {
		if class, size := classOf(length); sizeOf(class) != size {
			t.Fatalf("class %d has %d bytes, not %d", class, size, sizeOf(class))
		}
	}
}

// Each round fills the arena with blocks of another length, and releases all but a few.
func TestReleasedMemoryServesBlocksOfOtherLengths(t *testing.T) {
	const roundBytes = 4 << 20
	for name, lengths := range map[string]struct{ first, percent int }{"shorter": {400 << 10, 70}, "longer": {100, 140}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source, pool := rand.NewChaCha8([32]byte{}), newPool(t)
			rng, arena, kept := rand.New(source), NewArena(pool), map[Block][]byte{}
			for round, length := 0, lengths.first; round < 24; round, length = round+1, length*lengths.percent/100 {
				data, blocks := make([]byte, roundBytes), make([]Block, roundBytes/length)
				_, _ = source.Read(data)
				for i := range blocks {
					blocks[i] = put(arena, data[i*length:][:length])
				}
				for n, i := range rng.Perm(len(blocks)) {
					want := data[i*length:][:length]
					if !bytes.Equal(want, arena.Bytes(blocks[i])) {
						t.Fatalf("block %d of %d bytes was overwritten", i, length)
					}
					if n < 2 && length < pageBytes {
						kept[blocks[i]] = bytes.Clone(want)
					} else {
						arena.Release(blocks[i])
					}
				}
				require.Less(t, pool.Bytes(), 3*roundBytes, "in round %d", round)
			}
			for block, want := range kept {
				require.Equal(t, want, arena.Bytes(block))
			}
		})
	}
}

// These are the lengths of leaves with keys of 2,000 bytes to 16 KiB.
func TestLongBlocksFillTheSamePagesWhateverTheirLength(t *testing.T) {
	const roundBytes = 32 << 20
	for _, second := range []int{34_000, 48<<10 + 24, 64<<10 + 32, 80 << 10} {
		pool := newPool(t)
		arena := NewArena(pool)
		for _, length := range []int{16 << 10, second} {
			blocks := make([]Block, roundBytes/length)
			for i := range blocks {
				blocks[i] = arena.Alloc(length)
			}
			require.Less(t, pool.Bytes(), roundBytes*3/2, "with blocks of %d bytes", length)
			for _, block := range blocks {
				arena.Release(block)
			}
		}
	}
}
