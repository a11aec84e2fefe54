package restores

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
)

func TestAfterAResetTheOwnerGetsInAndTheWrongReportStaysOut(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{TLS: true, Replicas: 1})
	store := c.Holder(security.Store)
	old, owner, wrong := harness.RegionOf(1, "a", "b", 1, 10), harness.RegionOf(2, "a", "b", 1, 10), harness.RegionOf(3, "a", "b", 1, 10)
	owner.Epoch.Version, wrong.Epoch.Version = 3, 99
	harness.Announce(t, c.Holder(security.Admin).Client, owner)
	require.NoError(t, store.Report(wrong))
	c.Quarry("reset-range", "--prefix", "a", "--yes")

	require.NoError(t, store.Report(old))
	require.NoError(t, store.Report(old))
	require.NoError(t, store.Report(owner))
	require.ErrorIs(t, store.Report(wrong), client.ErrOutdated)
}
