package members

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
)

func TestTheReplacementOfAVoterThatNeverCaughtUpVotes(t *testing.T) {
	c := harness.StartCluster(t, localcluster.Config{Replicas: 2})
	// The newcomer's first write fails, which ends it. So it runs where that counts as no crash.
	apart, err := localcluster.New(t.Context(), localcluster.Config{Dir: t.TempDir(), Binary: harness.Binary})
	require.NoError(t, err)
	defer apart.Close()
	newcomer, err := apart.StartSpareReplica()
	require.NoError(t, err)
	require.Eventually(t, func() bool { return harness.ErrorOf(c.Client.Status(t.Context(), newcomer.Addr)) == nil }, harness.Patience, 10*time.Millisecond)
	require.NoError(t, os.MkdirAll(filepath.Join(newcomer.DataDir, "identity.partial"), 0o700))
	id, err := c.NewClient(c.Endpoints()...).AddMember(t.Context(), newcomer.Addr, false)
	require.NoError(t, err)
	require.EqualValues(t, 3, id)
	newcomer.Kill()

	c.Quarry("member", "replace", "3", c.StartSpare().Addr)
	replacement, found := c.WaitHealthy().Member(4)
	require.True(t, found)
	require.False(t, replacement.Learner)
}
