package surveying

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/plan"
	"quarry.example/quarry/server/internal/replica/plan/plantest"
)

// leaderlessCopy is a store's answer with region 1 over all keys.
func leaderlessCopy(store, confVer uint64, peers ...uint64) plantest.Answer {
	claim := plan.Claim{ID: 1, Epoch: region.Epoch{Version: 1, ConfVer: confVer}, Doubted: true}
	return plantest.Answer{Store: store, Claims: []plan.Claim{claim}, Leaderless: map[uint64][]uint64{1: peers}}
}

func (c *cluster) superseded(answers ...plantest.Answer) (stores []uint64) {
	for h := range markSuperseded(plantest.Claims(answers), c.Map) {
		if h.Superseded {
			stores = append(stores, h.Store)
		}
	}
	return stores
}

func TestFormerPeersAreSupersededUnlessTheyCanElect(t *testing.T) {
	c := newCluster(t, 6)
	require.True(t, c.report(region.Region{ID: 1, Epoch: region.Epoch{Version: 1, ConfVer: 9}, Leader: 6}))
	require.Equal(t, []uint64{2, 3}, c.superseded(leaderlessCopy(2, 1, 2, 3, 4), leaderlessCopy(3, 3, 3, 4, 5)))
	require.Empty(t, c.superseded(leaderlessCopy(2, 1, 2, 3, 4), leaderlessCopy(3, 1, 2, 3, 4)))
	require.NotContains(t, c.superseded(leaderlessCopy(2, 1, 2, 3, 4), leaderlessCopy(3, 3, 2, 3, 5)), uint64(3))
}

func TestACopyStaysWhileItsStoreIsAPeerOfAnyPiece(t *testing.T) {
	c := newCluster(t, 2, 5)
	split := region.Epoch{Version: 2, ConfVer: 9}
	require.True(t, c.report(region.Region{ID: 1, Range: region.Range{End: []byte("m")}, Epoch: split, Leader: 5}))
	require.Empty(t, c.superseded(leaderlessCopy(2, 1, 1, 2, 3)), "the map has no later word on the other keys")
	require.True(t, c.report(region.Region{ID: 2, Range: region.Range{Start: []byte("m")}, Epoch: split, Leader: 2}))
	require.Equal(t, []uint64{3}, c.superseded(leaderlessCopy(3, 1, 1, 2, 3)))
	require.Empty(t, c.superseded(leaderlessCopy(2, 1, 1, 2, 3)))
	require.Empty(t, c.superseded(leaderlessCopy(5, 1, 1, 5, 3)))
}

func TestACopyThatHasNoVoteNeedsNoWordFromTheMap(t *testing.T) {
	c := newCluster(t, 1, 2)
	require.Equal(t, []uint64{1}, c.superseded(leaderlessCopy(1, 4, 2)))
	require.Empty(t, c.superseded(leaderlessCopy(1, 4, 2), leaderlessCopy(2, 4, 2)))
	require.True(t, c.report(region.Region{ID: 1, Epoch: region.Epoch{Version: 1, ConfVer: 4}, Leader: 2}))
	require.Equal(t, []uint64{1}, c.superseded(leaderlessCopy(1, 4, 2)))
	require.True(t, c.report(region.Region{ID: 1, Epoch: region.Epoch{Version: 1, ConfVer: 6}, Leader: 1}))
	require.Empty(t, c.superseded(leaderlessCopy(1, 4, 2)), "it was a learner, and has got its vote since it answered")
}
