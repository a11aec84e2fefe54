package regiontree

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/replica/regionmodel"
)

func TestARestoreFilesIDsThatShareAHash(t *testing.T) {
	const regions = 3 * batchSpans
	tree := gridTree(regionmodel.Grid{Regions: regions})
	defer tree.Free()
	r, err := NewRestorer(1, bytes.NewReader(finish(tree.NewSnapshotter())))
	require.NoError(t, err)
	// These seeds make the two factors of the hash change places, for an ID and its neighbour.
	r.tree.ids.seeds = [2]uint64{0x9e3779b97f4a7c14, 0x9e3779b97f4a7c15}
	restored, err := restoreWith(r)
	require.NoError(t, err)
	defer restored.Free()
	require.Greater(t, len(r.unfiled), regions/3)
	for id := uint64(1); id <= regions; id++ {
		require.Equal(t, id, restored.records.At(restored.ids.find(id)).id)
	}
	require.Equal(t, [2]uint64{tree.ids.count, tree.ids.sum}, [2]uint64{restored.ids.count, restored.ids.sum})
}

func TestARestoreRefusesAnIDThatAppearsTwice(t *testing.T) {
	tree := gridTree(regionmodel.Grid{Regions: 2 * batchSpans})
	defer tree.Free()
	tree.records.At(tree.ids.find(batchSpans + 300)).id = 2
	_, err := restore(1, bytes.NewReader(finish(tree.NewSnapshotter())))
	require.ErrorContains(t, err, "region 2 appears twice")
}
