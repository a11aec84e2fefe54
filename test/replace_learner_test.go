package test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/ops/localcluster"
)

// An interrupted replacement leaves two learners.
func TestTheReplacementOfALearnerCanBeRepeated(t *testing.T) {
	c := startCluster(t, localcluster.Config{Replicas: 1})
	old, spare := c.startSpare(), c.startSpare()
	c.quarry("member", "add", "--learner", old.Addr)
	c.quarry("member", "add", "--learner", spare.Addr)
	c.quarry("member", "replace", "2", spare.Addr)
	old.Kill()
	require.Equal(t, []string{c.Replicas[0].Addr, spare.Addr}, c.memberAddresses())
	added, _ := c.waitHealthy().Member(3)
	require.True(t, added.Learner && !added.Joining)
	c.refuses("member remove 3", "member", "replace", "3", c.Replicas[0].Addr)
}
