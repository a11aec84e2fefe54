package test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/server/internal/ops/localcluster"
)

func TestAfterAResetTheOwnerGetsInAndTheWrongReportStaysOut(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{TLS: true, Replicas: 1})
	store := c.holder(security.Store)
	old, owner, wrong := regionOf(1, "a", "b", 1, 10), regionOf(2, "a", "b", 1, 10), regionOf(3, "a", "b", 1, 10)
	owner.Epoch.Version, wrong.Epoch.Version = 3, 99
	announce(t, c.holder(security.Admin).Client, owner)
	require.NoError(t, store.report(wrong))
	c.quarry("reset-range", "--prefix", "a", "--yes")

	require.NoError(t, store.report(old))
	require.NoError(t, store.report(old))
	require.NoError(t, store.report(owner))
	require.ErrorIs(t, store.report(wrong), client.ErrOutdated)
}
