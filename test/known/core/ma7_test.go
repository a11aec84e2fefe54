//go:build known

package cases

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/replica/slab"
)

// The map's memory is filled with the leaves of short keys, emptied, and filled with those of very long keys.
func TestMA7_FreedMemoryServesLongKeys(t *testing.T) { fillTwice(t, 80<<10) }

func TestMA7_Control(t *testing.T) { fillTwice(t, 8<<10) }

func fillTwice(t *testing.T, secondLeafBytes int) {
	const roundBytes = 64 << 20
	pool := new(slab.Pool)
	defer pool.Free()
	arena := slab.NewArena(pool)
	for _, length := range []int{16 << 10, secondLeafBytes} {
		blocks := make([]slab.Block, roundBytes/length)
		for i := range blocks {
			blocks[i] = arena.Alloc(length)
		}
		require.Less(t, pool.Bytes(), roundBytes*3/2, "with leaves of %d bytes", length)
		for _, block := range blocks {
			arena.Release(block)
		}
	}
}
