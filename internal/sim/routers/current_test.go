package routers

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/sim/keyspace"
	"quarry.example/quarry/server/internal/sim/truth"
	"quarry.example/quarry/server/internal/sim/workload"
)

func TestLookupsPickAmongCurrentRegions(t *testing.T) {
	w, err := workload.Parse([]byte(`{"cluster":{"regions":4},"load":[{"kind":"lookup","pick":"sweep"}]}`))
	require.NoError(t, err)
	keys, rng := keyspace.New(w, 1), w.Rand("test")
	// Slot 1 is split in three, and slots 2 and 3 are merged.
	first := keys.AppendStart(nil, 1)
	starts := []string{"", string(first), string(first) + "a", string(first) + "b", string(keys.AppendStart(nil, 2))}
	news := []truth.News{{Slot: 1}, {Slot: 2}, {Slot: 3}}
	for i, start := range starts[1:] {
		news = append(news, truth.News{Slot: truth.NoSlot, Print: uint64(i + 1), Start: []byte(start), End: truth.Unsent})
	}
	current := newCurrentRegions(w, keys)
	current.learn(truth.Bulletin{}.With(news...))

	e, s := &entry{Load: &w.Load[0]}, &sweep{stride: 1}
	for i := range 2 * len(starts) {
		require.Equal(t, starts[i%len(starts)], string(current.appendSwept(nil, rng, e, keys.NewPicker(&e.Where), s)))
	}
	inSlot := map[int]int{}
	for range 5000 {
		inSlot[keys.SlotOf(current.appendUniform(nil, rng, 0))]++
	}
	require.InDeltaMapValues(t, map[int]int{0: 1000, 1: 3000, 2: 1000}, inSlot, 100)
}
