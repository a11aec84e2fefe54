package test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/ops/localcluster"
)

func (c *cluster) startSpare() *localcluster.Process {
	c.t.Helper()
	spare, err := c.StartSpareReplica()
	require.NoError(c.t, err)
	return spare
}

func (c *cluster) memberAddresses() (addresses []string) {
	for _, replica := range c.waitHealthy() {
		if replica.ID != 0 {
			addresses = append(addresses, replica.Address)
		}
	}
	return addresses
}

func TestRollingRestartReachesNoClient(t *testing.T) {
	c := startCluster(t, localcluster.Config{TLS: true})
	load := c.startLoad()
	for i, p := range c.Replicas {
		// Each is stopped while it leads.
		for leads := false; !leads; {
			before, _ := c.waitHealthy().Leader()
			term := before.Status.GetTerm()
			if before.Address != p.Addr {
				term++
			}
			c.quarry("member", "transfer", fmt.Sprint(i+1))
			leader, _ := c.waitHealthy().Leader()
			leads = leader.Address == p.Addr
			require.True(t, leads || leader.Status.GetTerm() > term, "another replica leads, though there was no other election")
		}
		p.Stop()
		load.waitForProgress()
		require.NoError(t, p.Start())
		c.quarry("status", "--wait", patience.String())
	}
	load.finish(c, c.Endpoints()...)
}

func TestReplacingReplicasUnderLoad(t *testing.T) {
	c := startCluster(t, localcluster.Config{TLS: true})
	load := c.startLoad()

	c.Replicas[2].Kill()
	forTheDead := c.startSpare()
	c.quarry("member", "replace", "3", forTheDead.Addr)

	c.quarry("member", "transfer", "1")
	forTheLeader := c.startSpare()
	c.quarry("member", "replace", "1", forTheLeader.Addr)
	c.Replicas[0].Kill()

	members := c.memberAddresses()
	require.Equal(t, []string{c.Replicas[1].Addr, forTheDead.Addr, forTheLeader.Addr}, members)
	// The two newcomers must be a majority by themselves.
	c.Replicas[1].Kill()
	load.waitForProgress()
	load.finish(c, members[1:]...)
}

func TestALearnerAnswersReads(t *testing.T) {
	c := startCluster(t, localcluster.Config{})
	load := c.startLoad()
	learner := c.startSpare()
	c.quarry("member", "add", "--learner", learner.Addr)
	c.awaitStatus(`(?m)^4 +\S+ +learner`)
	load.finish(c, learner.Addr)

	c.refuses("no member 9", "member", "replace", "9", learner.Addr)
	c.refuses("already a member", "member", "replace", "1", c.Replicas[1].Addr)
	c.quarry("member", "remove", "4")
	require.False(t, slices.Contains(c.memberAddresses(), learner.Addr))
}

func TestAClusterIsFoundedOnce(t *testing.T) {
	c := startCluster(t, localcluster.Config{})
	id := c.waitHealthy().Newest().GetClusterId()
	spare := c.startSpare()
	fails(t, "cluster", "init", spare.Addr, c.Replicas[0].Addr, c.Replicas[1].Addr)
	require.Equal(t, id, c.waitHealthy().Newest().GetClusterId())

	other := startCluster(t, localcluster.Config{Replicas: 1})
	fails(t, "cluster", c.aimed("member", "add", other.Replicas[0].Addr)...)
	require.Len(t, c.memberAddresses(), 3)
	_, table, _ := run(t, "status", "--endpoints", c.Replicas[0].Addr+","+other.Replicas[0].Addr)
	require.Contains(t, table, "of another cluster")
}

func TestADataFolderInUseIsRefused(t *testing.T) {
	c := startCluster(t, localcluster.Config{Replicas: 1})
	fails(t, "in use", "meta", "--listen=127.0.0.1:0", "--http=", "--data", c.Replicas[0].DataDir)
}
