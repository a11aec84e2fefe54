package members

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
)

// startLoggingTo founds a cluster of one replica, which logs to a pipe. prepare is given the pipe's ends first.
func startLoggingTo(t *testing.T, prepare func(reader, writer *os.File)) {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = reader.Close(), writer.Close() })
	prepare(reader, writer)
	address := harness.OwnLoopback() + ":7400"
	replica := harness.Command(t, "", "quarry", "meta", "--listen", address, "--http=", "--data", t.TempDir())
	replica.Stderr = writer
	require.NoError(t, replica.Start())
	require.Eventually(t, func() bool { code, _, _ := harness.Run(t, "init", address); return code == 0 }, harness.Patience, 10*time.Millisecond)
	harness.Succeeds(t, "subscription", "create", "audit", "--endpoints", address)
	require.NoError(t, replica.Process.Signal(syscall.SIGTERM))
	require.NoError(t, replica.Wait())
}

func TestAServerGoesOnWhenItsLogIsNotRead(t *testing.T) {
	t.Parallel()
	startLoggingTo(t, func(_, writer *os.File) {
		require.NoError(t, writer.SetWriteDeadline(time.Now().Add(100*time.Millisecond)))
		_, err := writer.Write(make([]byte, 16<<20))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	})
}

func TestAServerOutlivesTheReaderOfItsLog(t *testing.T) {
	t.Parallel()
	startLoggingTo(t, func(reader, _ *os.File) { require.NoError(t, reader.Close()) })
}

func TestAServerThatIsStartingOutlivesAHangUp(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{Replicas: 1, TLS: true})
	// The server waits at this pipe, as it would for a long log.
	certificates := t.TempDir()
	require.NoError(t, os.CopyFS(certificates, os.DirFS(c.Holder("replica").Dir)))
	authority := filepath.Join(certificates, "ca.crt")
	require.NoError(t, os.Remove(authority))
	require.NoError(t, syscall.Mkfifo(authority, 0o600))
	replica := harness.Command(t, "", "quarry", "meta", "--listen=127.0.0.1:0", "--http=", "--data", t.TempDir(), "--tls", certificates)
	require.NoError(t, replica.Start())
	pipe, err := os.OpenFile(authority, os.O_WRONLY, 0)
	require.NoError(t, err)
	require.NoError(t, replica.Process.Signal(syscall.SIGHUP))
	require.NoError(t, pipe.Close())
	require.Equal(t, "exit status 1", fmt.Sprint(replica.Wait()), "it gets as far as finding no authority")
}
