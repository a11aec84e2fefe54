package replica_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/placement"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/replicatest"
)

func TestARuleIsCheckedWithWhatItInheritsAndPassesOn(t *testing.T) {
	cluster, ctx := replicatest.Start(t, 1), t.Context()
	for i, disk := range []string{"ssd", "hdd", "hdd"} {
		require.NoError(t, cluster.Client().RegisterStore(ctx, client.Store{ID: uint64(i + 1), Address: "s:1", Labels: map[string]string{"disk": disk}}))
	}
	c := cluster.Client()
	fast := placement.Rule{Name: "fast", Range: region.Range{Start: []byte("f"), End: []byte("g")}, Require: placement.Selector{"disk": {"ssd"}}}
	require.NoError(t, c.SaveRule(ctx, placement.Rule{Name: "all", Peers: 3}))
	require.ErrorContains(t, c.SaveRule(ctx, fast), "3 peers need as many stores")

	require.NoError(t, c.SaveRule(ctx, placement.Rule{Name: "all", Peers: 1}))
	require.NoError(t, c.SaveRule(ctx, fast))
	require.ErrorContains(t, c.SaveRule(ctx, placement.Rule{Name: "all", Peers: 2}), "2 peers need as many stores")
	require.ErrorContains(t, c.SaveRule(ctx, placement.Rule{Name: "led", Leaders: placement.Selector{"disk": {"hdd"}}}), "leaders' labels")

	require.NoError(t, c.ChangeStoreLabels(ctx, 1, map[string]string{"disk": "hdd"}))
	require.NoError(t, c.SaveRule(ctx, placement.Rule{Name: "import", NoMerge: true}), "it makes nothing worse")
}
