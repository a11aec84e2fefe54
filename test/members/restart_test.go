package members

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
)

func TestOneReplicaIsLostAndTheOthersRestartCleanly(t *testing.T) {
	c := harness.StartCluster(t, localcluster.Config{TLS: true})
	load := c.StartLoad()
	c.WaitHealthy()
	c.Replicas[2].Kill()
	for _, p := range c.Replicas[:2] {
		load.WaitForProgress()
		p.Stop()
		require.NoError(t, p.Start())
		c.VouchFor(p)
	}
	load.WaitForProgress()
	load.Finish(c, c.Endpoints()[:2]...)
}

func TestFourOfFiveComeBackAfterACleanStop(t *testing.T) {
	c := harness.StartCluster(t, localcluster.Config{Replicas: 5})
	load := c.StartLoad()
	load.Stop()
	c.WaitHealthy()
	for _, p := range c.Replicas {
		p.Stop()
	}
	for _, p := range c.Replicas[:4] {
		require.NoError(t, p.Start())
	}
	c.VouchFor(c.Replicas[:3]...)
	load.Finish(c, c.Endpoints()[:4]...)
}

func TestInitCanBeRepeated(t *testing.T) {
	c := harness.StartCluster(t, localcluster.Config{})
	id := c.WaitHealthy().Newest().GetClusterId()
	said := harness.Succeeds(t, append([]string{"init"}, c.Endpoints()...)...)
	require.Contains(t, said, "already")
	require.Contains(t, said, "With three voters, the cluster stops if")
	harness.Fails(t, "already initialised", "init", c.Replicas[0].Addr, c.Replicas[1].Addr)
	require.Equal(t, id, c.WaitHealthy().Newest().GetClusterId())
}

func TestAStartThatFailsLeavesTheFolderSound(t *testing.T) {
	c := harness.StartCluster(t, localcluster.Config{})
	c.WaitHealthy()
	c.Replicas[2].Kill()
	p, taken := c.Replicas[1], c.Replicas[0]
	p.Stop()
	for _, slip := range [][]string{{"--listen", taken.Addr}, {"--listen", p.Addr, "--http", taken.HTTPAddr}} {
		printed, err := harness.Command(t, "", "quarry", append([]string{"meta", "--data", p.DataDir}, slip...)...).CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(printed), "in use")
	}
	require.NoError(t, p.Start())
	c.VouchFor(p)
}
