package disk

import (
	"bytes"
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/simpb"
)

var discard = slog.New(slog.DiscardHandler)

func TestRecordsSurviveARestartOfTheSameHostOnly(t *testing.T) {
	dir := t.TempDir()
	d, host, err := Open(dir, "host 1", discard)
	require.NoError(t, err)
	require.Zero(t, host.GetIncarnation())
	batch := d.NewBatch()
	batch.SetRegion(7, &simpb.SimRegionRecord{Incarnation: 3})
	batch.SetRegion(8, &simpb.SimRegionRecord{})
	batch.DeleteRegion(8)
	host.Batch = 41
	require.NoError(t, batch.Commit(host))
	require.NoError(t, d.Close())

	_, _, err = Open(dir, "host 2", discard)
	require.ErrorContains(t, err, "belongs to host 1, not to host 2")

	d, host, err = Open(dir, "host 1", discard)
	require.NoError(t, err)
	require.Equal(t, []uint64{1, 41}, []uint64{host.GetIncarnation(), host.GetBatch()})
	incarnations := map[uint64]uint64{}
	require.NoError(t, d.Regions(func(id uint64, r *simpb.SimRegionRecord) { incarnations[id] = r.GetIncarnation() }))
	require.Equal(t, map[uint64]uint64{7: 3}, incarnations)

	host.Format++
	require.NoError(t, d.NewBatch().Commit(host))
	require.NoError(t, d.Close())
	_, _, err = Open(dir, "host 1", discard)
	require.ErrorContains(t, err, "has format 2")
}

func show(c region.Change) string {
	return fmt.Sprintf("%x@%d=%x deleted=%t", c.Key, c.Timestamp, c.Value, c.Deleted)
}

func collect(into *[]string) func(region.Change) error {
	return func(c region.Change) error {
		*into = append(*into, show(c))
		return nil
	}
}

func TestReadsAgreeWithASortedListAsHistoryIsTrimmed(t *testing.T) {
	const versions = 400
	rng := rand.New(rand.NewPCG(3, 4))
	randomKey := func() (key []byte) {
		for range rng.IntN(4) {
			key = append(key, []byte{0, terminator, escape}[rng.IntN(3)])
		}
		return key
	}
	d, host, err := Open(t.TempDir(), "host", discard)
	require.NoError(t, err)
	defer d.Close()
	batch := d.NewBatch()
	var all []region.Change
	for ts := range region.Timestamp(versions) {
		change := region.Change{Key: randomKey(), Timestamp: ts + 1, Deleted: rng.IntN(4) == 0}
		if !change.Deleted {
			change.Value = randomKey()
		}
		all = append(all, change)
		batch.AddVersion(&change)
	}
	require.NoError(t, batch.Commit(host))
	slices.SortFunc(all, func(a, b region.Change) int {
		return cmp.Or(bytes.Compare(a.Key, b.Key), cmp.Compare(a.Timestamp, b.Timestamp))
	})

	for trimmed := range region.Timestamp(versions + 1) {
		require.NoError(t, d.Trim(t.Context(), trimmed))
		keys := region.Range{Start: randomKey(), End: randomKey()}
		if keys.Validate() != nil {
			keys = region.Range{}
		}
		after := trimmed + region.Timestamp(rng.IntN(50))
		upTo := after + region.Timestamp(rng.IntN(200))
		var wantHistory, wantContents, history, contents []string
		for i, c := range all {
			replaced := i+1 < len(all) && bytes.Equal(all[i+1].Key, c.Key) && all[i+1].Timestamp <= after
			switch {
			case !keys.Contains(c.Key) || c.Timestamp > upTo:
			case c.Timestamp > after:
				wantHistory = append(wantHistory, show(c))
			case !replaced && !c.Deleted:
				wantContents = append(wantContents, show(c))
			}
		}
		require.NoError(t, d.History(keys, after, upTo, collect(&history)))
		require.NoError(t, d.Contents(keys, after, collect(&contents)))
		require.Equal(t, wantHistory, history)
		require.Equal(t, wantContents, contents)
	}
	var left []string
	require.NoError(t, d.History(region.Range{}, 0, Newest, collect(&left)))
	keys := slices.CompactFunc(all, func(a, b region.Change) bool { return bytes.Equal(a.Key, b.Key) })
	require.Len(t, left, len(keys), "one version of each key is left")
}

func FuzzDecodeVersion(f *testing.F) {
	f.Add(appendVersionKey(nil, []byte("a\x00b"), 9), []byte("pvalue"))
	f.Add(appendVersionKey(nil, nil, Newest), []byte{})
	f.Fuzz(func(t *testing.T, key, value []byte) {
		var change region.Change
		if decodeVersion(&change, key, value) == nil {
			require.Equal(t, key, appendVersionKey(nil, change.Key, change.Timestamp))
		}
	})
}

// BenchmarkHistoryOfAQuietRegion is what a feed server asks for, region by region, when it connects.
func BenchmarkHistoryOfAQuietRegion(b *testing.B) {
	const regions, versions = 250_000, 1_000_000
	key := func(n int) []byte { return fmt.Appendf(nil, "a table's prefix/%012d", n) }
	d, host, err := Open(b.TempDir(), "host", discard)
	require.NoError(b, err)
	defer d.Close()
	rng, batch := rand.New(rand.NewPCG(7, 8)), d.NewBatch()
	for ts := range region.Timestamp(versions) {
		batch.AddVersion(&region.Change{Key: key(rng.IntN(regions)), Value: make([]byte, 200), Timestamp: ts + 1})
		if ts%10_000 == 9_999 {
			require.NoError(b, batch.Commit(host))
			batch = d.NewBatch()
		}
	}
	for b.Loop() {
		n := rng.IntN(regions)
		require.NoError(b, d.History(region.Range{Start: key(n), End: key(n + 1)}, versions, Newest, nil))
	}
}
