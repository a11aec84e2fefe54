package hostdisk

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/simpb"
)

var discard = slog.New(slog.DiscardHandler)

// slotOf puts several keys in a slot, and some slots far apart.
func slotOf(key []byte) int {
	var start [2]byte
	copy(start[:], key)
	return int(start[0])<<10 + int(start[1])/2
}

func appendVersionKey(out, key []byte, ts region.Timestamp) []byte {
	out = append(append(out, versionPrefix), bytes.ReplaceAll(key, []byte{0}, []byte{0, escape})...)
	return binary.BigEndian.AppendUint64(append(out, 0, terminator), uint64(ts))
}

func TestRecordsSurviveARestartOfTheSameHostOnly(t *testing.T) {
	dir := t.TempDir()
	d, host, err := Open(dir, "host 1", slotOf, discard)
	require.NoError(t, err)
	require.Zero(t, host.GetIncarnation())
	batch := d.NewBatch()
	batch.SetRegion(7, &simpb.SimRegionRecord{Incarnation: 3})
	batch.SetRegion(8, &simpb.SimRegionRecord{})
	batch.DeleteRegion(8)
	host.Batch = 41
	require.NoError(t, batch.Commit(host))
	require.NoError(t, d.Close())

	_, _, err = Open(dir, "host 2", slotOf, discard)
	require.ErrorContains(t, err, "belongs to host 1, not to host 2")

	d, host, err = Open(dir, "host 1", slotOf, discard)
	require.NoError(t, err)
	require.Equal(t, []uint64{1, 41}, []uint64{host.GetIncarnation(), host.GetBatch()})
	incarnations := map[uint64]uint64{}
	require.NoError(t, d.Regions(func(id uint64, r *simpb.SimRegionRecord) { incarnations[id] = r.GetIncarnation() }))
	require.Equal(t, map[uint64]uint64{7: 3}, incarnations)

	host.Format++
	require.NoError(t, d.NewBatch().Commit(host))
	require.NoError(t, d.Close())
	_, _, err = Open(dir, "host 1", slotOf, discard)
	require.ErrorContains(t, err, "has format 3")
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
	d, host, err := Open(t.TempDir(), "host", slotOf, discard)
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
		batch.AddVersion(&change, slotOf(change.Key))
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

func TestVersionsSurviveSealingMergingCopiesAndRestarts(t *testing.T) {
	rng, dir := rand.New(rand.NewPCG(5, 6)), t.TempDir()
	d, host, err := Open(dir, "host", slotOf, discard)
	require.NoError(t, err)
	var all []region.Change
	for round := range 2*smallRuns + 3 {
		batch := d.NewBatch()
		for range 20 {
			change := region.Change{Key: []byte{byte(rng.IntN(70)), byte(rng.IntN(4))}, Timestamp: region.Timestamp(len(all) + 1)}
			change.Value = bytes.Repeat([]byte("abcdefghi")[:8+rng.IntN(2)], 5)[:rng.IntN(40)]
			all = append(all, change)
			again := &all[rng.IntN(len(all))]
			batch.AddVersion(&change, slotOf(change.Key))
			batch.AddVersion(again, slotOf(again.Key))
		}
		require.NoError(t, batch.Commit(host))
		if d.closeYoung(func(*young) bool { return round%2 == 1 }) {
			require.NoError(t, d.seal())
		}
		if round%5 == 4 {
			require.NoError(t, d.Close())
			d, host, err = Open(dir, "host", slotOf, discard)
			require.NoError(t, err)
		}
		slices.SortStableFunc(all, func(a, b region.Change) int { return bytes.Compare(a.Key, b.Key) })
		start := byte(rng.IntN(68))
		for _, keys := range []region.Range{{}, {Start: []byte{start, 1}, End: []byte{start, 3}}, {Start: []byte{start, 1}, End: []byte{start + 2, 1}}} {
			var want, got []string
			for _, c := range all {
				if keys.Contains(c.Key) {
					want = append(want, show(c))
				}
			}
			require.NoError(t, d.History(keys, 0, Newest, collect(&got)))
			require.Equal(t, want, got)
		}
	}
	require.NoError(t, d.Close())
	files, _ := filepath.Glob(filepath.Join(dir, "*"+runSuffix))
	require.Len(t, files, 2, "the small runs were merged")

	require.NoError(t, os.Truncate(files[0], 100))
	_, _, err = Open(dir, "host", slotOf, discard)
	require.ErrorContains(t, err, "fails its checksum")
}

func TestAFolderOfFormat1KeepsItsVersions(t *testing.T) {
	dir := t.TempDir()
	d, host, err := Open(dir, "host", slotOf, discard)
	require.NoError(t, err)
	batch := d.NewBatch()
	require.NoError(t, batch.batch.Set(appendVersionKey(nil, []byte("a\x00"), 7), []byte("pA"), nil))
	require.NoError(t, batch.batch.Set(appendVersionKey(nil, []byte("b"), 5), nil, nil))
	host.Format = 1
	require.NoError(t, batch.Commit(host))
	for range 2 {
		require.NoError(t, d.Close())
		d, _, err = Open(dir, "host", slotOf, discard)
		require.NoError(t, err)
		var got []string
		require.NoError(t, d.History(region.Range{}, 0, Newest, collect(&got)))
		require.Equal(t, []string{"6100@7=41 deleted=false", "62@5= deleted=true"}, got)
	}
	require.NoError(t, d.Close())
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
	slotOf := func(key []byte) int {
		n, _ := strconv.Atoi(string(key[len(key)-12:]))
		return n
	}
	d, host, err := Open(b.TempDir(), "host", slotOf, discard)
	require.NoError(b, err)
	defer d.Close()
	rng, batch := rand.New(rand.NewPCG(7, 8)), d.NewBatch()
	for ts := range region.Timestamp(versions) {
		n := rng.IntN(regions)
		batch.AddVersion(&region.Change{Key: key(n), Value: make([]byte, 200), Timestamp: ts + 1}, n)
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
