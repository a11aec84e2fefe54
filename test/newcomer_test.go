package test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/ops/localcluster"
)

func TestTheReplacementOfAVoterThatNeverCaughtUpVotes(t *testing.T) {
	c := startCluster(t, localcluster.Config{Replicas: 1})
	// The newcomer's first write fails, which ends it. So it runs where that counts as no crash.
	apart, err := localcluster.New(t.Context(), localcluster.Config{Dir: t.TempDir()})
	require.NoError(t, err)
	defer apart.Close()
	newcomer, err := apart.StartSpareReplica()
	require.NoError(t, err)
	require.Eventually(t, func() bool { return errorOf(c.Client.Status(t.Context(), newcomer.Addr)) == nil }, patience, 10*time.Millisecond)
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
