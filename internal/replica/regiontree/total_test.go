package regiontree

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/regionmodel"
)

func TestLargeRegionsLeaveRoomForEveryOtherToGrow(t *testing.T) {
	const large, perStore = 1 << 14, 16
	for rules, answer := range map[Rules]string{Rules6: "overflow", Rules7: "saved"} {
		s, grid := newLegacyScene(t), regionmodel.Grid{Regions: large + 1}
		s.tree.Upgrade(rules)
		for i := range large {
			r, store := grid.Report(i), uint64(1+i/perStore)
			r.Leader, r.Peers, r.Bytes = store, []uint64{store}, region.MaxRegionSize-1
			s.tree.Begin(s.tree.Position()+1, s.now)
			s.tree.Hinted([]region.Report{r}, []Hint{0}, make([]region.Verdict, 1))
			s.tree.End()
		}
		require.Contains(t, s.send(grid.Report(large)), answer)
	}
}
