//go:build upgrade

package test

import (
	"math"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/replica/state"
)

func TestUpgradeThenResetAMapThatWasWrecked(t *testing.T) {
	current, err := os.Executable()
	require.NoError(t, err)
	c := startCluster(t, localcluster.Config{Binary: buildRelease(t, state.Version1)})
	store := c.newClient(c.Endpoints()...)
	owners := []region.Region{regionOf(1, "", "m", 1, 10), regionOf(2, "m", "", 1, 10)}
	wrong := regionOf(9, "", "", 1, math.MaxUint64)
	wrong.Epoch.Version = math.MaxUint64
	announce(t, store, owners...)
	announce(t, store, wrong)

	for _, p := range c.Replicas {
		p.Stop()
		p.SetBinary(current)
		require.NoError(t, p.Start())
		c.waitHealthy()
	}
	c.quarry("reset-range", "--all", "--yes")
	announce(t, store, owners...)
	require.Len(t, wholeMap(t, store), len(owners))
}
