package backups

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/consensus"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
)

func TestRecoverHeedsAMemberFileThatOnlyTheSettingsName(t *testing.T) {
	c := harness.StartCluster(t, localcluster.Config{Replicas: 1})
	replica, copied, elsewhere := c.Replicas[0], t.TempDir(), filepath.Join(t.TempDir(), "member")
	replica.Stop()
	require.NoError(t, os.CopyFS(copied, os.DirFS(replica.DataDir)))
	require.NoError(t, replica.Start())
	c.WaitHealthy()
	replica.Stop()
	require.NoError(t, os.Rename(replica.DataDir+consensus.MemberFileSuffix, elsewhere))
	require.NoError(t, os.WriteFile(elsewhere+".toml", []byte("member-file = '"+elsewhere+"'"), 0o600))
	harness.Fails(t, "--incomplete", "recover", copied, "--data", t.TempDir(), "--config", elsewhere+".toml")
}
