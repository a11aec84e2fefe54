package members

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
)

func TestABackupReplacesOnlyAnEarlierOneOfItsCluster(t *testing.T) {
	t.Parallel()
	lost, founded := harness.StartCluster(t, localcluster.Config{Replicas: 1}), harness.StartCluster(t, localcluster.Config{Replicas: 1})
	dir := t.TempDir()
	notes, backup := filepath.Join(dir, "notes.txt"), filepath.Join(dir, "map.backup")
	require.NoError(t, os.WriteFile(notes, []byte("mine"), 0o600))
	harness.Keeps(t, notes, func() { harness.Fails(t, "is not a backup", lost.Aimed("backup", notes)...) })
	lost.Quarry("backup", notes, "--overwrite")

	require.NoError(t, os.WriteFile(backup, nil, 0o600), "as mktemp leaves it")
	lost.Quarry("backup", backup)
	lost.Quarry("backup", backup)
	// A nightly job that finds a cluster founded anew must not cost the last backup of the lost one.
	harness.Keeps(t, backup, func() { harness.Fails(t, "another cluster", founded.Aimed("backup", backup)...) })
	founded.Quarry("backup", backup, "--overwrite")
}

func TestCertsReplacesOnlyTheSameHoldersCertificate(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	holder, ca, other := filepath.Join(dir, "meta1"), "--ca="+filepath.Join(dir, "ca"), filepath.Join(dir, "other")
	for range 2 {
		harness.Succeeds(t, "certs", "replica", holder, ca, "--hosts=127.0.0.1")
	}
	key := filepath.Join(holder, "tls.key")
	harness.Keeps(t, key, func() { harness.Fails(t, "the role replica", "certs", "admin", holder, ca) })
	// This is what a renewal from the wrong working folder does.
	harness.Keeps(t, key, func() {
		harness.Fails(t, "does not trust", "certs", "replica", holder, "--ca", other, "--hosts=127.0.0.1")
	})
	require.NoDirExists(t, other)
	require.NoError(t, os.WriteFile(key, []byte("a web server's"), 0o600))
	require.NoError(t, os.Remove(filepath.Join(holder, "tls.crt")))
	harness.Keeps(t, key, func() { harness.Fails(t, "--overwrite", "certs", "replica", holder, ca, "--hosts=127.0.0.1") })
	harness.Succeeds(t, "certs", "admin", holder, "--ca", other, "--overwrite")
}

func TestAReplicaDeletesOnlyItsOwnFiles(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	require.NoError(t, os.Mkdir(harness.FirstReplica(dir), 0o700))
	names := []string{"snapshot-monday.backup", "video.partial"}
	for _, name := range names {
		require.NoError(t, os.WriteFile(filepath.Join(harness.FirstReplica(dir), name), []byte("mine"), 0o600))
	}
	c := harness.StartCluster(t, localcluster.Config{Dir: dir, Replicas: 1})
	c.Replicas[0].Stop()
	require.NoError(t, c.Replicas[0].Start())
	c.WaitHealthy()
	for _, name := range names {
		require.FileExists(t, filepath.Join(harness.FirstReplica(dir), name))
	}
}

func TestAConfigFileConfirmsNothing(t *testing.T) {
	t.Parallel()
	config := filepath.Join(t.TempDir(), "quarry.toml")
	require.NoError(t, os.WriteFile(config, []byte("yes = true"), 0o600))
	harness.Fails(t, "only on the command line", "restore", "absent", "--data", t.TempDir(), "--config", config)
}
