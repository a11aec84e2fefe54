package members

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
)

// An interrupted replacement leaves two learners.
func TestTheReplacementOfALearnerCanBeRepeated(t *testing.T) {
	c := harness.StartCluster(t, localcluster.Config{Replicas: 1})
	old, spare := c.StartSpare(), c.StartSpare()
	c.Quarry("member", "add", "--learner", old.Addr)
	c.Quarry("member", "add", "--learner", spare.Addr)
	c.Quarry("member", "replace", "2", spare.Addr)
	old.Kill()
	require.Equal(t, []string{c.Replicas[0].Addr, spare.Addr}, c.MemberAddresses())
	added, _ := c.WaitHealthy().Member(3)
	require.True(t, added.Learner && !added.Joining)
	c.Refuses("member remove 3", "member", "replace", "3", c.Replicas[0].Addr)
}
