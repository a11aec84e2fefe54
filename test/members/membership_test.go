package members

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
)

func TestRollingRestartReachesNoClient(t *testing.T) {
	c := harness.StartCluster(t, localcluster.Config{TLS: true})
	load := c.StartLoad()
	for i, p := range c.Replicas {
		// Each is stopped while it leads.
		for leads := false; !leads; {
			before, _ := c.WaitHealthy().Leader()
			term := before.Status.GetTerm()
			if before.Address != p.Addr {
				term++
			}
			c.Quarry("member", "transfer", fmt.Sprint(i+1))
			leader, _ := c.WaitHealthy().Leader()
			leads = leader.Address == p.Addr
			require.True(t, leads || leader.Status.GetTerm() > term, "another replica leads, though there was no other election")
		}
		p.Stop()
		load.WaitForProgress()
		require.NoError(t, p.Start())
		c.Quarry("status", "--wait", harness.Patience.String())
	}
	load.Finish(c, c.Endpoints()...)
}

func TestReplacingReplicasUnderLoad(t *testing.T) {
	c := harness.StartCluster(t, localcluster.Config{TLS: true})
	load := c.StartLoad()

	c.Replicas[2].Kill()
	forTheDead := c.StartSpare()
	c.Quarry("member", "replace", "3", forTheDead.Addr)

	c.Quarry("member", "transfer", "1")
	forTheLeader := c.StartSpare()
	c.Quarry("member", "replace", "1", forTheLeader.Addr)
	c.Replicas[0].Kill()

	members := c.MemberAddresses()
	require.Equal(t, []string{c.Replicas[1].Addr, forTheDead.Addr, forTheLeader.Addr}, members)
	// The two newcomers must be a majority by themselves.
	c.Replicas[1].Kill()
	load.WaitForProgress()
	load.Finish(c, members[1:]...)
}

func TestALearnerAnswersReads(t *testing.T) {
	c := harness.StartCluster(t, localcluster.Config{})
	load := c.StartLoad()
	learner := c.StartSpare()
	c.Quarry("member", "add", "--learner", learner.Addr)
	c.AwaitStatus(`(?m)^4 +\S+ +learner`)
	load.Finish(c, learner.Addr)

	c.Refuses("no member 9", "member", "replace", "9", learner.Addr)
	c.Refuses("already a member", "member", "replace", "1", c.Replicas[1].Addr)
	c.Quarry("member", "remove", "4")
	require.False(t, slices.Contains(c.MemberAddresses(), learner.Addr))
}

func TestAClusterIsFoundedOnce(t *testing.T) {
	c := harness.StartCluster(t, localcluster.Config{})
	id := c.WaitHealthy().Newest().GetClusterId()
	spare := c.StartSpare()
	harness.Fails(t, "cluster", "init", spare.Addr, c.Replicas[0].Addr, c.Replicas[1].Addr)
	require.Equal(t, id, c.WaitHealthy().Newest().GetClusterId())

	other := harness.StartCluster(t, localcluster.Config{Replicas: 1})
	harness.Fails(t, "cluster", c.Aimed("member", "add", other.Replicas[0].Addr)...)
	require.Len(t, c.MemberAddresses(), 3)
	_, table, _ := harness.Run(t, "status", "--endpoints", c.Replicas[0].Addr+","+other.Replicas[0].Addr)
	require.Contains(t, table, "of another cluster")
}

func TestADataFolderInUseIsRefused(t *testing.T) {
	c := harness.StartCluster(t, localcluster.Config{Replicas: 1})
	harness.Fails(t, "in use", "meta", "--listen=127.0.0.1:0", "--http=", "--data", c.Replicas[0].DataDir)
}
