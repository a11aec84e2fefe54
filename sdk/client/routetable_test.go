package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
)

func tableWith(r region.Region) *routeTable {
	routes := newRouteTable(10)
	routes.fill(func() []*region.Region { return []*region.Region{&r} })
	return routes
}

func TestARouteThatLeftTheMapIsDroppedAndNotFilledInAgain(t *testing.T) {
	for _, update := range []MapUpdate{{Removed: []uint64{1}}, {Clear: true}} {
		routes := tableWith(region.Region{ID: 1})
		require.NotNil(t, routes.locate(nil))
		routes.fill(func() []*region.Region {
			routes.apply(update)
			require.Nil(t, routes.locate(nil))
			return []*region.Region{{ID: 1}}
		})
		require.Nil(t, routes.locate(nil))
	}
}

func TestACachedRouteTakesANewLeaderButNeverAnOldOne(t *testing.T) {
	routes := tableWith(region.Region{ID: 1, Leader: 1, Term: 2})
	routes.apply(MapUpdate{Regions: []region.Region{{ID: 1, Leader: 2, Term: 3}}})
	require.EqualValues(t, 2, routes.locate(nil).Leader)
	routes.apply(MapUpdate{Regions: []region.Region{{ID: 1, Leader: 1, Term: 2}}})
	require.Nil(t, routes.locate(nil))
}

func TestACachedRouteIsGivenWhileTheTableIsBeingChanged(t *testing.T) {
	routes := tableWith(region.Region{ID: 1})
	routes.mu.Lock()
	routes.drop(1)
	require.NotNil(t, routes.locate(nil))
	routes.publishAndUnlock()
	require.Nil(t, routes.locate(nil))
}
