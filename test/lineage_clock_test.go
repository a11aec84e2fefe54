package test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/consensus/blockfile"
	"quarry.example/quarry/server/internal/consensus/core"
	"quarry.example/quarry/server/internal/ops/localcluster"
)

func TestAForcedRecoveryAllowsForAClockThatTheSurvivorHeard(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{Unpinned: true})
	absent, ahead := c.waitHealthy().IDAt(c.Replicas[0].Addr), time.Now().Add(time.Hour)
	c.loseWrites(func() {
		// Processes share the machine's clock, so the survivor is given the file that pings would have left.
		var heard bytes.Buffer
		require.NoError(t, blockfile.Write(&heard, struct{ Leads map[uint64]time.Duration }{map[uint64]time.Duration{absent: time.Hour}}, nil))
		require.NoError(t, os.WriteFile(filepath.Join(c.Replicas[2].DataDir, core.ClocksFile), heard.Bytes(), 0o600))
		c.issue()
	})
	_, timestamp := c.issue()
	require.Greater(t, timestamp.Time(), ahead)
}
