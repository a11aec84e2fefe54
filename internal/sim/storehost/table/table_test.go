package table

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
)

const cells = 200

// cell is one of a row of ranges that tile the keyspace, with keys of many lengths.
func cell(n int) region.Range {
	boundary := func(n int) []byte {
		if n%cells == 0 {
			return nil
		}
		return bytes.Repeat([]byte{byte(n)}, 1+n*n%region.MaxKeyBytes)
	}
	return region.Range{Start: boundary(n), End: boundary(n + 1)}
}

func TestAgreesWithAnArrayOfCells(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	table := New(func(key []byte) int { return int(append(slices.Clip(key), 0)[0]) / 8 })
	var model [cells]*Row
	var hints [cells]Handle
	for id := range uint64(3000) {
		if n := rng.IntN(cells); model[n] == nil {
			model[n] = table.Add(Row{ID: id + 1}, cell(n))
		} else {
			require.True(t, cell(n).Equal(table.Range(model[n])))
			table.Remove(model[n])
			model[n] = nil
		}
		low := rng.IntN(cells)
		high := low + rng.IntN(cells-low)
		inside := slices.Concat(cell(low).Start, []byte{0})
		require.Same(t, model[low], table.Find(inside))
		require.Same(t, model[low], table.FindNear(inside, &hints[low]))

		held := func(rows []*Row) []*Row {
			return slices.DeleteFunc(slices.Clone(rows), func(r *Row) bool { return r == nil })
		}
		require.True(t, slices.Equal(held(model[low:]), slices.Collect(table.From(cell(low).Start))))
		if table.Len() > 0 {
			require.True(t, slices.Contains(model[:], table.Random(rng)))
		}
		first, end := table.Ranks(region.Range{Start: inside, End: cell(high).End})
		require.Len(t, held(model[:low]), first)
		require.Len(t, held(model[:high+1]), end)
	}
	require.LessOrEqual(t, int(table.handles), cells, "handles are reused")
	require.Less(t, len(table.keys.chunks), cells, "chunks are let go")
}
