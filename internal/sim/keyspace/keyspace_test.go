package keyspace_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/keyspace"
	"quarry.example/quarry/server/internal/sim/workload"
)

func parse(t *testing.T, format string, args ...any) *workload.Workload {
	t.Helper()
	w, err := workload.Parse(fmt.Appendf(nil, format, args...))
	require.NoError(t, err)
	return w
}

// eachShape runs test on maps with all kinds of keys, down to those too short to tell regions apart.
func eachShape(t *testing.T, test func(*testing.T, *workload.Workload, *keyspace.Map)) {
	for _, suffix := range []string{"random", "counter", "text"} {
		for _, shape := range []string{
			`"shared_prefix_bytes":2,"groups":50,"group_skew":1,"group_prefix_bytes":9,"suffix_bytes":{"min":12,"max":30}`,
			`"groups":1,"group_prefix_bytes":0,"suffix_bytes":0`,
			`"groups":300,"group_skew":3,"group_prefix_bytes":{"min":0,"max":3},"suffix_bytes":{"min":0,"max":2}`,
			`"groups":600,"group_prefix_bytes":1,"suffix_bytes":0`,
			`"shared_prefix_bytes":500,"groups":3,"suffix_bytes":{"median":8,"p99":200}`,
		} {
			t.Run(suffix+shape, func(t *testing.T) {
				w := parse(t, `{"cluster":{"regions":600,"stores":7,"store_skew":0.7},"keys":{"suffix":%q,%s}}`, suffix, shape)
				test(t, w, keyspace.New(w, 100))
			})
		}
	}
}

func TestInitialRegionsTileTheKeyspace(t *testing.T) {
	eachShape(t, func(t *testing.T, w *workload.Workload, m *keyspace.Map) {
		rng := w.Rand("test")
		var end []byte
		for slot := range m.Regions() {
			var r region.Report
			m.Fill(&r.Region, slot)
			require.NoError(t, r.Validate())
			require.True(t, bytes.Equal(end, r.Range.Start))
			require.Equal(t, slot == m.Regions()-1, len(r.Range.End) == 0)
			end = r.Range.End

			key := m.AppendKeyIn(nil, rng, slot)
			require.True(t, r.Range.Contains(key) && !bytes.Equal(key, r.Range.Start))
			first, last := m.Touched(r.Range)
			initial, _ := m.InitialSlot(&r.Region)
			require.Equal(t, []int{slot, slot, slot, slot}, []int{m.SlotOf(key), first, last, initial})
			require.Contains(t, slices.Collect(m.LedBy(r.Leader)), slot)
		}
	})
}

func TestRangesCanBeSplitAgainAndAgain(t *testing.T) {
	eachShape(t, func(t *testing.T, w *workload.Workload, m *keyspace.Map) {
		rng := w.Rand("test")
		for round := range 30 {
			r := region.Range{}
			for range 100 {
				key, ok := m.AppendBetween(nil, rng, r)
				require.True(t, ok, "%q", r)
				require.True(t, r.Contains(key) && !bytes.Equal(key, r.Start), "%q is not inside %q", key, r)
				if round == 0 || round > 1 && rng.IntN(2) == 0 {
					r.Start = key
				} else {
					r.End = key
				}
			}
		}
		_, ok := m.AppendBetween(nil, rng, region.Range{Start: []byte("a"), End: []byte("a\x00")})
		require.False(t, ok)
	})
}

func TestPicksStayInTheirSpan(t *testing.T) {
	eachShape(t, func(t *testing.T, w *workload.Workload, m *keyspace.Map) {
		for _, pick := range []string{"uniform", "zipf", "tail", "sweep"} {
			where := &parse(t, `{"load":[{"kind":"size","span":[0.2,0.3],"pick":%q,"width":{"min":1,"max":20}}]}`, pick).Load[0].Where
			picker, rng, span := m.NewPicker(where), w.Rand("test"), m.SpanRange(where.Span)
			var previous []byte
			for i := range 200 {
				p := picker.Next(rng, time.Duration(i/2))
				key := picker.AppendKey(nil, p)
				require.True(t, span.Contains(key))
				require.Equal(t, p.Slot, m.SlotOf(key))
				require.True(t, pick != "tail" || bytes.Compare(key, previous) > 0, "a tail's keys grow")
				previous = key

				r := picker.NextRange(rng, 0)
				require.NoError(t, r.Validate())
				first, last := m.Touched(r)
				require.True(t, first >= 120 && last < 180 && last-first < 20)
			}
		}
	})
}

func TestStoresLeadTheirZipfShare(t *testing.T) {
	m := keyspace.New(parse(t, `{"cluster":{"regions":1100,"stores":3,"store_skew":1}}`), 1)
	led := map[uint64]int{}
	for slot := range m.Regions() {
		led[m.Leader(slot)]++
	}
	require.Equal(t, map[uint64]int{1: 600, 2: 300, 3: 200}, led)
}

func TestSlotOfTakesKeysOfAnyShape(t *testing.T) {
	for _, keys := range []string{`"suffix": "text"`, `"suffix": "random", "suffix_bytes": 1`, `"suffix": "counter", "suffix_bytes": 20`} {
		w, err := workload.Parse([]byte(`{"cluster": {"regions": 3000}, "keys": {"groups": 7, ` + keys + `}}`))
		require.NoError(t, err)
		m, rng := keyspace.New(w, 1), w.Rand("test")
		for range 5000 {
			key := m.AppendKeyIn(nil, rng, rng.IntN(m.Regions()))
			key[rng.IntN(len(key))] = byte(rng.Uint32())
			key = key[:rng.IntN(len(key)+1)]
			slot := m.SlotOf(key)
			require.True(t, m.Range(slot, slot+1).Contains(key), "%s: %q", keys, key)
		}
	}
}
