package feeds

import (
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/replica"
	"quarry.example/quarry/server/test/harness"
)

func TestRecoverRefusesALogThatIsCutShortOrGone(t *testing.T) {
	c := harness.StartCluster(t, localcluster.Config{Replicas: 1})
	c.StartLoad().Stop()
	p := c.Replicas[0]
	p.Stop()
	require.NoError(t, p.Start())
	c.WaitHealthy()
	p.Stop()
	for name, harm := range map[string]func(logs []string){
		"cut short":        func(logs []string) { require.NoError(t, os.Truncate(logs[1], 100)) },
		"the last is gone": func(logs []string) { require.NoError(t, os.Remove(logs[1])) },
		"all are gone": func(logs []string) {
			for _, log := range logs {
				require.NoError(t, os.Remove(log))
			}
		},
	} {
		survivor, data := t.TempDir(), harness.FirstReplica(t.TempDir())
		require.NoError(t, os.CopyFS(survivor, os.DirFS(p.DataDir)))
		logs, err := filepath.Glob(filepath.Join(survivor, "log-*"))
		require.NoError(t, err)
		harm(logs)
		harness.Fails(t, "--incomplete", "recover", survivor, "--data", data)
		require.NoDirExists(t, data, name)
		harness.Succeeds(t, "recover", survivor, "--data", data, "--incomplete")
	}
}

func TestNoReplicaStartsOnARestoreThatWasKilled(t *testing.T) {
	backup, _ := harness.SampleCopy(t)
	data, pipe := harness.FirstReplica(t.TempDir()), filepath.Join(t.TempDir(), "backup")
	require.NoError(t, syscall.Mkfifo(pipe, 0o600))
	restore := harness.Command(t, "", "sh", "-c", `exec quarry restore "$0" --data "$1"`, pipe, data)
	require.NoError(t, restore.Start())
	// This returns once the restore has opened its backup.
	writer, err := os.OpenFile(pipe, os.O_WRONLY, 0)
	require.NoError(t, err)
	require.NoError(t, restore.Process.Kill())
	require.Error(t, restore.Wait())
	require.NoError(t, writer.Close())

	_, err = replica.Open(replica.Config{Dir: data, Listen: "127.0.0.1:0", Logger: slog.New(slog.DiscardHandler)})
	require.ErrorContains(t, err, "has not finished")
	harness.Succeeds(t, "restore", backup, "--data", data, harness.Vouched())
	harness.RequireSample(t, filepath.Dir(data), true, harness.SampleRegions[:2])
}
