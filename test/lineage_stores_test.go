package test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/internal/ops/localcluster"
)

func TestALabelThatIsSetAfterAForcedRecoveryBringsNoPredecessorsBack(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{Unpinned: true})
	register := func(zone string) *client.Client {
		process := c.newClient(c.Endpoints()...)
		require.NoError(t, process.RegisterStore(t.Context(), client.Store{ID: 1, Address: "store.invalid:7600", Labels: map[string]string{"zone": zone}}))
		return process
	}
	register("old")
	var running *client.Client
	c.loseWrites(func() { running = register("new") })
	c.issue()
	c.quarry("store", "label", "1", "rack=1")
	_, err := running.Timestamp(t.Context())
	require.NoError(t, err)
	stores, err := running.Stores(t.Context())
	require.NoError(t, err)
	require.Equal(t, map[string]string{"zone": "new", "rack": "1"}, stores[0].Labels)
}
