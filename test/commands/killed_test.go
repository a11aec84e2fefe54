package commands

import (
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
)

func namesIn(t *testing.T, dir string) (names []string) {
	entries, err := os.ReadDir(dir)
	require.NoError(t, err)
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names
}

func TestTheNextBackupRemovesWhatAKilledOneLeft(t *testing.T) {
	t.Parallel()
	c, dir := harness.StartCluster(t, localcluster.Config{Replicas: 1}), t.TempDir()
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer silent.Close()
	stuck := harness.Command(t, dir, "quarry", "backup", "monday", "--timeout=1h", "--endpoints", silent.Addr().String())
	require.NoError(t, stuck.Start())
	// It dials once it has begun its file.
	conn, err := silent.Accept()
	require.NoError(t, err)
	defer conn.Close()

	c.Quarry("backup", filepath.Join(dir, "tuesday"))
	require.Len(t, namesIn(t, dir), 2, "a backup that is still running keeps its file")
	require.NoError(t, stuck.Process.Kill())
	require.Error(t, stuck.Wait())
	c.Quarry("backup", filepath.Join(dir, "wednesday"))
	require.Equal(t, []string{"tuesday", "wednesday"}, namesIn(t, dir))
}

func TestTheNextLocalClusterRemovesWhatAKilledOneLeft(t *testing.T) {
	t.Parallel()
	tmp := t.TempDir()
	up := func() (kill func(os.Signal)) {
		cmd := harness.Command(t, tmp, "quarry", "up", "--replicas=1", "--feed-servers=0", "--planners=0", "--host", harness.OwnLoopback())
		cmd.Env = append(cmd.Env, "TMPDIR="+tmp, "GOMAXPROCS=2")
		harness.Follow(t, cmd)("The cluster is up")
		return func(signal os.Signal) {
			require.NoError(t, cmd.Process.Signal(signal))
			_ = cmd.Wait()
		}
	}
	up()(os.Kill)
	require.NotEmpty(t, namesIn(t, tmp))
	// The killed one's servers may write for a moment more, and the run after the next then finishes the job.
	for deadline := time.Now().Add(harness.Patience); len(namesIn(t, tmp)) > 0; up()(os.Interrupt) {
		require.True(t, time.Now().Before(deadline), namesIn(t, tmp))
	}
}

func TestARenewalRemovesTheKeyThatAKilledOneLeft(t *testing.T) {
	t.Parallel()
	dir, ca := t.TempDir(), t.TempDir()
	left := filepath.Join(dir, ".tls.key1234567890123")
	require.NoError(t, os.WriteFile(left, []byte("a key"), 0o600))
	require.NoError(t, os.Chtimes(left, time.Time{}, time.Now().Add(-time.Hour)))
	harness.Succeeds(t, "certs", "reader", dir, "--ca", ca)
	require.Equal(t, []string{"ca.crt", "tls.crt", "tls.key"}, namesIn(t, dir))
}
