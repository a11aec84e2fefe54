package keymap

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
)

// cells is how many stretches the model tells apart: enough for a few dozen leaves.
const cells = 1500

func cellKey(i int) []byte {
	if i == 0 || i == cells {
		return nil
	}
	return fmt.Appendf(nil, "%04d%.*s", i, i%7, "padding")
}

func cellRange(from, to int) region.Range {
	return region.Range{Start: cellKey(from), End: cellKey(to)}
}

func randomCells(rng *rand.Rand, longest int) (from, to int) {
	from = rng.IntN(cells)
	return from, min(cells, from+1+rng.IntN(longest))
}

func TestMapMatchesAnArray(t *testing.T) {
	for seed := range uint64(20) {
		rng := rand.New(rand.NewPCG(seed, 0))
		var model [cells]int
		var observed, ends [4]int
		m := New(0, func(value, delta, _, grown int) {
			observed[value], ends[value] = observed[value]+delta, ends[value]+grown
		})
		for step := range 3000 {
			longest := 3
			if step%500 == 499 {
				longest = cells
			}
			from, to := randomCells(rng, longest)
			shift, values := rng.IntN(4), 1+rng.IntN(4)
			change := func(value int) int { return (value + shift) % values }
			m.Update(cellRange(from, to), change)
			for i := from; i < to; i++ {
				model[i] = change(model[i])
			}
			if step%50 == 49 {
				require.Equal(t, observed, checkPieces(t, m, &model, 0, cells), "seed %d", seed)
				left := ends
				for keys, value := range m.Pieces(region.Range{}) {
					left[value] -= len(keys.Start) + len(keys.End)
				}
				require.Zero(t, left, "seed %d", seed)
				from, to = randomCells(rng, cells)
				checkPieces(t, m, &model, from, to)
			}
		}
	}
}

// checkPieces compares a stretch of the map with the model, and counts its pieces by value.
func checkPieces(t *testing.T, m *Map[int], model *[cells]int, from, to int) (counts [4]int) {
	t.Helper()
	at, total := from, 0
	for keys, value := range m.Pieces(cellRange(from, to)) {
		start := at
		for at < to && model[at] == value {
			at++
		}
		if at == start || !keys.Equal(cellRange(start, at)) || m.At(append(cellKey(start), 0)) != value {
			t.Fatalf("piece %q = %d, but the model has cells %d to %d", keys, value, start, at)
		}
		counts[value]++
		total++
	}
	require.Equal(t, to, at)
	require.Equal(t, total, m.Count(cellRange(from, to)))
	return counts
}

func TestReturnedKeysOutliveChanges(t *testing.T) {
	m := New(false, nil)
	m.Set(cellRange(700, 701), true)
	var kept []region.Range
	for keys := range m.Pieces(region.Range{}) {
		kept = append(kept, keys)
	}
	m.Set(region.Range{}, false)
	for i := 0; i < cells; i += 2 {
		m.Set(cellRange(i, i+1), true)
	}
	require.Equal(t, []region.Range{cellRange(700, 701), cellRange(701, cells)}, kept[1:])
}

func TestPointHoldsOneKey(t *testing.T) {
	for _, key := range []string{"", "k", "k\x00", "k\xff"} {
		point := Point([]byte(key))
		require.True(t, point.Contains([]byte(key)))
		require.False(t, point.Contains([]byte(key+"\x00")))
	}
}

func TestSplitMapsEachKeepTheirOwnKeysAndJoinAgain(t *testing.T) {
	const keys = 1000
	rng, truth, counts := rand.New(rand.NewPCG(1, 2)), make([]int, keys), [2]int{}
	name := func(i int) []byte { return fmt.Appendf(nil, "%04d", i) }
	whole := New(0, func(_, delta, _, _ int) { counts[0] += delta })
	for range 200 {
		cut := 1 + rng.IntN(keys-1)
		halves := [2]*Map[int]{whole, whole.Split(name(cut), func(_, delta, _, _ int) { counts[1] += delta })}
		for side, bounds := range [2][2]int{{0, cut}, {cut, keys}} {
			for range 20 {
				from := bounds[0] + rng.IntN(bounds[1]-bounds[0])
				to, value := min(from+1+rng.IntN(3), bounds[1]), rng.IntN(3)
				halves[side].Set(region.Range{Start: name(from), End: name(to)}, value)
				copy(truth[from:to], []int{value, value, value})
			}
		}
		require.Equal(t, counts[0], whole.Count(region.Range{End: name(cut)}))
		require.Equal(t, counts[1], halves[1].Count(region.Range{Start: name(cut)}))
		whole.Join(halves[1])
		require.Equal(t, [2]int{whole.Count(region.Range{}), 0}, counts)
		for i, value := range truth {
			require.Equal(t, value, whole.At(name(i)))
		}
	}
}

func TestARefilledMapGoesOnAsAnyOther(t *testing.T) {
	var model [cells]int
	var starts [][]byte
	var values []int
	for i := range cells {
		if model[i] = i / 2 % 4; i%2 == 0 {
			starts, values = append(starts, cellKey(i)), append(values, model[i])
		}
	}
	taken := 0
	m := New(0, func(_, _, bytes, _ int) { taken += bytes })
	empty := taken
	m.Set(cellRange(5, 9), 1)
	taken += m.Refill(starts, values)
	checkPieces(t, m, &model, 0, cells)
	m.Set(cellRange(100, 900), 0)
	clear(model[100:900])
	checkPieces(t, m, &model, 0, cells)
	m.Set(region.Range{}, 0)
	require.Equal(t, empty, taken)
}

func TestAtEachIsAtForEachMapAndKey(t *testing.T) {
	rng, maps := rand.New(rand.NewPCG(1, 0)), make([]*Map[int], BatchKeys)
	for i := range maps {
		maps[i] = New(0, nil)
		for value := range i * i * i {
			maps[i].Set(cellRange(randomCells(rng, 2)), value)
		}
	}
	for range 1000 {
		var keys [][]byte
		var want [BatchKeys]int
		for i, m := range maps[:rng.IntN(len(maps)+1)] {
			key := cellKey(rng.IntN(cells))
			keys = append(keys, key[:rng.IntN(len(key)+1)])
			want[i] = m.At(keys[i])
		}
		require.Equal(t, want, AtEach(maps[:len(keys)], keys))
	}
}
