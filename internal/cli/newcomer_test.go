package cli

import (
	"bytes"
	"context"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHelpAndVersionInTheirUsualSpellings(t *testing.T) {
	for wanted, args := range map[string][]string{"Operate:": {"help"}, "--learner": {"help", "member", "add"}, "quarry v0.": {"--version"}} {
		code, output := run(t, args...)
		require.Zero(t, code, output)
		require.Contains(t, output, wanted)
	}
}

func TestTheReleaseRequiresTheSDKOfItsOwnVersion(t *testing.T) {
	for _, file := range []string{"../../go.mod", "../../go.work"} {
		text, err := os.ReadFile(file)
		require.NoError(t, err)
		require.Contains(t, string(text), "quarry.example/quarry "+release)
	}
}

func TestDays(t *testing.T) {
	for typed, wanted := range map[string]time.Duration{"7d": 168 * time.Hour, "1.5d": 36 * time.Hour, "1d30m": 1470 * time.Minute, "90s": 90 * time.Second} {
		got, err := parseDuration(typed)
		require.NoError(t, err)
		require.Equal(t, wanted, got)
	}
	for _, typed := range []string{"d", "7days", "1.2.3d", "999999d", "1d5"} {
		_, err := parseDuration(typed)
		require.Error(t, err, typed)
	}
}

func TestCertsMakesTheFolderThatTheEnvironmentNames(t *testing.T) {
	t.Chdir(t.TempDir())
	t.Setenv("QUARRY_TLS", "certs/admin")
	code, output := run(t, "certs", "admin", "certs/admin")
	require.Zero(t, code, output)
}

func TestARefusedConnectionIsNotRetriedUnlessAsked(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	require.NoError(t, listener.Close())
	locate := []string{"locate", "a", "--endpoints", listener.Addr().String()}
	_, output := run(t, locate...)
	require.Contains(t, output, "give --timeout to keep trying")
	code, output := run(t, append(locate, "--timeout=50ms")...)
	require.Equal(t, exitFailure, code)
	require.NotContains(t, output, "give --timeout")
}

func TestAPlannerThatKeepsRunningWaitsForReplicasThatAreLate(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	require.NoError(t, listener.Close())
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	var output bytes.Buffer
	Run(ctx, []string{"rebalance", "--apply", "--keep-running", "--endpoints", listener.Addr().String()}, io.Discard, &output)
	require.Error(t, ctx.Err(), output.String())
	require.NotContains(t, output.String(), "give --timeout")
}

func TestASimulationRefusesACertificateThatItsProcessesCannotShare(t *testing.T) {
	t.Chdir(t.TempDir())
	code, output := run(t, "certs", "admin", "admin")
	require.Zero(t, code, output)
	for workload, wanted := range map[string]string{"map": "--hosts 127.0.0.1", "rated": "Leave the subscribers out"} {
		code, output = run(t, "sim", "run", workload, "--tls", "admin", "--endpoints", "127.0.0.1:1")
		require.Equal(t, exitFailure, code)
		require.Contains(t, output, wanted)
	}
}
