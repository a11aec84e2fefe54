package test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/ops/localcluster"
)

func TestTheReplacementOfAVoterThatNeverCaughtUpVotes(t *testing.T) {
	c := startCluster(t, localcluster.Config{Replicas: 1})
	newcomer := c.startSpare()
	// Its first write fails.
	require.NoError(t, os.MkdirAll(filepath.Join(newcomer.DataDir, "identity.partial"), 0o700))
	id, err := c.newClient(c.Replicas[0].Addr).AddMember(t.Context(), newcomer.Addr, false)
	require.NoError(t, err)
	require.EqualValues(t, 2, id)
	newcomer.Kill()

	c.quarry("member", "replace", "2", c.startSpare().Addr)
	replacement, found := c.waitHealthy().Member(3)
	require.True(t, found)
	require.False(t, replacement.Learner)
}
