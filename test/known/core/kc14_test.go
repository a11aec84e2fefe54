//go:build known

package cases

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// A live region is evicted and stays silent, while 80,000 others leave the map.
func TestKC14_ALiveRegionsNewestReportIsSaved(t *testing.T) { silentRegion(t, 80_000) }

func TestKC14_Control(t *testing.T) { silentRegion(t, 60_000) }

func silentRegion(t *testing.T, departures uint64) {
	const keys = 1000
	k := newCluster(t, 1)
	c := k.connect()
	require.NoError(t, c.RegisterStore(t.Context(), client.Store{ID: 1, Address: k.newAddress()}))
	k.save(c, report(1, "a", 1), report(2, "b", 1))
	// Region 2 takes in region 1, and splits again. Only the new half is heard of.
	k.save(c, report(3, "b", 3))
	var others []region.Report
	for i := range departures + keys {
		others = append(others, report(4+i, string(rune(0x1000+i%keys)), 1+i/keys))
	}
	for round := range slices.Chunk(others, keys) {
		k.save(c, round...)
	}
	k.save(c, report(2, "a", 3))
}
