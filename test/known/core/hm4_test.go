//go:build known

package cases

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/regiontree"
)

// A store at its limit merges a million regions, and then tries for 40 s of the log's time to add some, ten times a second.
func TestHM4_AStoreThatHasMergedMayAddAgain(t *testing.T) { addAfterMerging(t, 1000) }

func TestHM4_Control(t *testing.T) { addAfterMerging(t, 10) }

func addAfterMerging(t *testing.T, group int) {
	const perEntry, merged = 500, 1_000_000
	tree, position, millis := regiontree.New(), uint64(0), int64(0)
	defer tree.Free()
	tree.Upgrade(regiontree.NewestRules)
	tree.Pace()
	tree.KeepTurns()
	tree.BoundMemory()
	key := func(n int) []byte { return binary.BigEndian.AppendUint32([]byte("user/0000000000000000"), uint32(n)) }
	// save applies one entry of regions that are each so many keys wide, and reports whether all were saved.
	save := func(first, width int, version uint64) bool {
		reports, verdicts := make([]region.Report, perEntry), make([]region.Verdict, perEntry)
		for i := range reports {
			n := first + i*width
			reports[i].Region = region.Region{ID: uint64(n + 1), Range: region.Range{Start: key(n), End: key(n + width)}, Epoch: region.Epoch{Version: version}, Leader: 1, Peers: []uint64{1}}
		}
		position, millis = position+1, millis+100
		tree.Begin(position, millis)
		tree.Heartbeats(reports, verdicts)
		for tree.End(); tree.Sweeping(); {
			tree.Sweep()
		}
		tree.Reclaim(new(tree.Freeze()))
		return verdicts[0] == region.Saved && verdicts[perEntry-1] == region.Saved
	}
	held := 0
	for ; save(held, 1, 1); held += perEntry {
		require.Less(t, held, 1<<23, "the store has no limit")
	}
	for n := 0; n < merged; n += group * perEntry {
		require.True(t, save(n, group, 2))
	}
	added := 0
	for range 400 {
		if save(held+added, 1, 1) {
			added += perEntry
		}
	}
	require.Greater(t, added, 17_000, "after it merged %d of its %d regions", merged, held)
}
