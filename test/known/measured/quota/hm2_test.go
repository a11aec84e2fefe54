//go:build known

package cases

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/regiontree"
)

func TestHM2_AStoreBelowItsLimitCanAddAShortKey(t *testing.T) { addBelowTheLimit(t, 8) }

func TestHM2_Control(t *testing.T) { addBelowTheLimit(t, 30) }

// addBelowTheLimit gives a store 5.3 million regions with keys of 30 bytes, and then one whose keys have this length.
func addBelowTheLimit(t *testing.T, keyBytes int) {
	tree, id := regiontree.New(), uint64(0)
	defer tree.Free()
	tree.Upgrade(regiontree.NewestRules)
	report := func(start, end string) region.Verdict {
		id++
		keys := region.Range{Start: []byte(start), End: []byte(end)}
		r := region.Region{ID: id, Range: keys, Epoch: region.Epoch{Version: 1}, Leader: 1, Peers: []uint64{1}}
		verdicts := make([]region.Verdict, 1)
		tree.Begin(id, int64(id))
		tree.BoundMemory()
		tree.Heartbeats([]region.Report{{Region: r}}, verdicts)
		tree.End()
		return verdicts[0]
	}
	usualKey := func(n int) string { return fmt.Sprintf("user/%025d", n) }
	for n := range 5_300_000 {
		require.Equal(t, region.Saved, report(usualKey(n), usualKey(n+1)))
	}
	require.Equal(t, region.Saved, report(strings.Repeat("y", keyBytes), strings.Repeat("z", keyBytes)))
}
