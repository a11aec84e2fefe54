//go:build upgrade

package test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/replica/state"
)

func TestUpgradedStorenodeTakesARegionBackOnTheLastRelease(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{Replicas: 1, Binary: buildRelease(t, state.Version4)})
	disk := leavingFor(1, 2, 1)
	n, _ := c.startStorenode(disk)
	c.withRemovedStore(2)
	require.Never(t, disk.tookBack.Load, timeToErr, 10*time.Millisecond, "nothing shows that the cluster ever knew its taker")
	before := disk.leaving[0]
	before.Leader, before.Term = 1, before.Term-1
	reporter := c.Client.NewReporter(client.ReporterConfig{})
	defer reporter.Close()
	require.NoError(t, reporter.Announce([]region.Report{{Region: before}}, 0))
	awaitWrite(t, n)
}
