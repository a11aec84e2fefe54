package test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/ops/survey"
)

func TestOneReplicaIsLostAndTheOthersRestartCleanly(t *testing.T) {
	c := startCluster(t, localcluster.Config{TLS: true})
	load := c.startLoad()
	c.Replicas[2].Kill()
	for _, p := range c.Replicas[:2] {
		load.waitForProgress()
		p.Stop()
		require.NoError(t, p.Start())
	}
	load.waitForProgress()
	load.finish(c, c.Endpoints()[:2]...)
}

func TestFourOfFiveComeBackAfterACleanStop(t *testing.T) {
	c := startCluster(t, localcluster.Config{Replicas: 5})
	load := c.startLoad()
	load.stop()
	for _, p := range c.Replicas {
		p.Stop()
	}
	for _, p := range c.Replicas[:4] {
		require.NoError(t, p.Start())
	}
	load.finish(c, c.Endpoints()[:4]...)
}

func TestInitCanBeRepeated(t *testing.T) {
	c := startCluster(t, localcluster.Config{})
	id := c.waitHealthy().Newest().GetClusterId()
	require.Contains(t, succeeds(t, append([]string{"init"}, c.Endpoints()...)...), "already")
	fails(t, "already initialised", "init", c.Replicas[0].Addr, c.Replicas[1].Addr)
	require.Equal(t, id, c.waitHealthy().Newest().GetClusterId())
}

func TestAStartThatFailsKeepsTheSeal(t *testing.T) {
	c := startCluster(t, localcluster.Config{})
	c.Replicas[2].Kill()
	p, taken := c.Replicas[1], c.Replicas[0]
	p.Stop()
	for _, slip := range [][]string{{"--listen", taken.Addr}, {"--listen", p.Addr, "--http", taken.HTTPAddr}} {
		printed, err := command(t, "", "quarry", append([]string{"meta", "--data", p.DataDir}, slip...)...).CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(printed), "in use")
	}
	require.NoError(t, p.Start())
	_, err := c.WaitUntil(func(replicas survey.Replicas) bool {
		member, _ := replicas.Member(2)
		return member.Status.GetServing()
	})
	require.NoError(t, err)
}
