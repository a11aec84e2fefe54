package placement

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/region"
)

func walkOf(sorted [][]byte) Walk {
	return func(keys region.Range, yield func([]byte) error) error {
		first, _ := slices.BinarySearchFunc(sorted, keys.Start, bytes.Compare)
		for _, key := range sorted[first:] {
			if !keys.Contains(key) {
				break
			}
			if err := yield(key); err != nil {
				return err
			}
		}
		return nil
	}
}

// splitFully splits as a planner and its stores would, and returns the pieces and how many rounds that took.
func splitFully(t *testing.T, tenants Tenants, keys region.Range, walk Walk) (pieces []region.Range, rounds int) {
	borders, err := tenants.Borders(keys, walk)
	require.NoError(t, err)
	require.LessOrEqual(t, len(borders), 2*tenantsPerSplit)
	if len(borders) == 0 {
		return []region.Range{keys}, 0
	}
	for _, end := range append(borders, keys.End) {
		piece := region.Range{Start: keys.Start, End: end}
		require.NoError(t, piece.Validate())
		more, deeper := splitFully(t, tenants, piece, walk)
		pieces, rounds, keys.Start = append(pieces, more...), max(rounds, deeper+1), end
	}
	return pieces, rounds
}

func TestSplitsAtBordersGiveEveryTenantItsOwnRegions(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		tenants := Tenants{[]byte([]string{"", "a", "a/", "\xff"}[rng.IntN(4)]), []byte([]string{"/", "\xff", "a/", "//"}[rng.IntN(4)])}
		var keys [][]byte
		for range rng.IntN(60) {
			key := bytes.Clone(tenants.Prefix)
			for range rng.IntN(6) {
				key = append(key, "\x00/0a\xff"[rng.IntN(5)])
			}
			keys = append(keys, key)
		}
		slices.SortFunc(keys, bytes.Compare)
		pieces, _ := splitFully(t, tenants, keymap.Prefix(tenants.Prefix), walkOf(keys))
		for _, key := range keys {
			at := slices.IndexFunc(pieces, func(piece region.Range) bool { return piece.Contains(key) })
			name, _, named := bytes.Cut(key[len(tenants.Prefix):], tenants.Separator)
			if require.Equal(t, named, tenants.OneHas(pieces[at]), "%q of %q", key, tenants); named {
				require.Equal(t, keymap.Prefix(slices.Concat(tenants.Prefix, name, tenants.Separator)), pieces[at])
			}
		}
	}
}

func TestManyTenantsTakeFewRoundsOfSplits(t *testing.T) {
	for _, c := range []struct{ tenants, nameBytes, rounds int }{{10_000, 8, 2}, {40, 16_000, 6}} {
		var keys [][]byte
		for i := range c.tenants {
			keys = append(keys, fmt.Appendf(nil, "t/%05d%s/k", i, strings.Repeat("x", c.nameBytes)))
		}
		pieces, rounds := splitFully(t, Tenants{[]byte("t/"), []byte("/")}, keymap.Prefix([]byte("t/")), walkOf(keys))
		require.Len(t, pieces, 2*c.tenants+1)
		require.LessOrEqual(t, rounds, c.rounds)
	}
}

func TestRulesOfTenantsAreForPrefixesAndDoNotOverlap(t *testing.T) {
	wide := Rule{Name: "wide", Range: keymap.Prefix([]byte("t/")), SplitAfter: []byte("/"), MaxBytes: 5}
	narrow := Rule{Name: "narrow", Range: keymap.Prefix([]byte("t/a/")), Peers: 5, MaxBytes: 9}
	require.NoError(t, wide.Validate())
	require.NoError(t, wide.CheckBeside(&narrow))
	require.ErrorContains(t, narrow.CheckBeside(&narrow), `"peers"`)
	index := NewIndex([]Rule{wide, narrow})
	piece, _ := index.Find(narrow.Range)
	require.Equal(t, wide.Tenants(), index[piece].Tenants())

	narrow.SplitAfter = []byte(":")
	require.ErrorContains(t, wide.CheckBeside(&narrow), "already divides")
	wide.Range.End = []byte("u")
	require.ErrorContains(t, wide.Validate(), "some prefix")
}
