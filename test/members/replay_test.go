package members

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
)

func TestAReplayOfTheLogPrintsNoOldEvent(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{Replicas: 1})
	events := []string{"membership changed", "evicted many regions"}
	count := func(p *localcluster.Process, event string) int {
		log, err := os.ReadFile(p.LogPath)
		require.NoError(t, err)
		return strings.Count(string(log), event)
	}
	harness.Announce(t, c.Client, harness.RegionOf(1, "", "b", 1, 1), harness.RegionOf(2, "b", "c", 1, 1), harness.RegionOf(3, "c", "", 1, 1))
	wrong := harness.RegionOf(9, "", "", 2, 1)
	wrong.Epoch.Version = 100
	harness.Announce(t, c.Client, wrong)
	first, learner := c.Replicas[0], c.StartSpare()
	c.Quarry("member", "add", "--learner", learner.Addr)
	c.WaitHealthy()
	for _, event := range events {
		require.Eventually(t, func() bool { return count(first, event) == 1 }, harness.Patience, 10*time.Millisecond, event)
	}

	first.Kill()
	_, _, said := harness.Run(t, "recover", first.DataDir, "--may-be-behind", "--data", t.TempDir())
	require.NoError(t, first.Start())
	c.WaitHealthy()
	// A server's last lines are written by the time that it has stopped.
	first.Stop()
	learner.Stop()
	for _, event := range events {
		require.Equal(t, 1, count(first, event), event)
		require.Zero(t, count(learner, event), event)
		require.NotContains(t, said, event)
	}
}
