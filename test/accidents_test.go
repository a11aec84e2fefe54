package test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/ops/localcluster"
)

// keeps requires that a file is the same after something has been tried.
func keeps(t *testing.T, path string, try func()) {
	t.Helper()
	before, err := os.ReadFile(path)
	require.NoError(t, err)
	try()
	after, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, before, after)
}

func TestABackupReplacesOnlyAnEarlierOneOfItsCluster(t *testing.T) {
	t.Parallel()
	lost, founded := startCluster(t, localcluster.Config{Replicas: 1}), startCluster(t, localcluster.Config{Replicas: 1})
	dir := t.TempDir()
	notes, backup := filepath.Join(dir, "notes.txt"), filepath.Join(dir, "map.backup")
	require.NoError(t, os.WriteFile(notes, []byte("mine"), 0o600))
	keeps(t, notes, func() { fails(t, "is not a backup", lost.aimed("backup", notes)...) })
	lost.quarry("backup", notes, "--overwrite")

	require.NoError(t, os.WriteFile(backup, nil, 0o600), "as mktemp leaves it")
	lost.quarry("backup", backup)
	lost.quarry("backup", backup)
	// A nightly job that finds a cluster founded anew must not cost the last backup of the lost one.
	keeps(t, backup, func() { fails(t, "another cluster", founded.aimed("backup", backup)...) })
	founded.quarry("backup", backup, "--overwrite")
}

func TestCertsReplacesOnlyTheSameHoldersCertificate(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	holder, ca, other := filepath.Join(dir, "meta1"), "--ca="+filepath.Join(dir, "ca"), filepath.Join(dir, "other")
	for range 2 {
		succeeds(t, "certs", "replica", holder, ca, "--hosts=127.0.0.1")
	}
	key := filepath.Join(holder, "tls.key")
	keeps(t, key, func() { fails(t, "the role replica", "certs", "admin", holder, ca) })
	// This is what a renewal from the wrong working folder does.
	keeps(t, key, func() { fails(t, "does not trust", "certs", "replica", holder, "--ca", other, "--hosts=127.0.0.1") })
	require.NoDirExists(t, other)
	require.NoError(t, os.WriteFile(key, []byte("a web server's"), 0o600))
	require.NoError(t, os.Remove(filepath.Join(holder, "tls.crt")))
	keeps(t, key, func() { fails(t, "--overwrite", "certs", "replica", holder, ca, "--hosts=127.0.0.1") })
	succeeds(t, "certs", "admin", holder, "--ca", other, "--overwrite")
}

func TestAReplicaDeletesOnlyItsOwnFiles(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	require.NoError(t, os.Mkdir(firstReplica(dir), 0o700))
	names := []string{"snapshot-monday.backup", "video.partial"}
	for _, name := range names {
		require.NoError(t, os.WriteFile(filepath.Join(firstReplica(dir), name), []byte("mine"), 0o600))
	}
	c := startCluster(t, localcluster.Config{Dir: dir, Replicas: 1})
	c.Replicas[0].Stop()
	require.NoError(t, c.Replicas[0].Start())
	c.waitHealthy()
	for _, name := range names {
		require.FileExists(t, filepath.Join(firstReplica(dir), name))
	}
}

func TestAConfigFileConfirmsNothing(t *testing.T) {
	t.Parallel()
	config := filepath.Join(t.TempDir(), "quarry.toml")
	require.NoError(t, os.WriteFile(config, []byte("yes = true"), 0o600))
	fails(t, "only on the command line", "restore", "absent", "--data", t.TempDir(), "--config", config)
}
