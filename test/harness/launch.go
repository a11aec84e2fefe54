package harness

import (
	"context"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/ops/localcluster"
)

// Launch starts a command line on two cores, and adds its output to a log. It belongs to no Rig, and so may end by itself.
func Launch(t *testing.T, log string, line ...string) *localcluster.Process {
	t.Helper()
	alone, err := localcluster.New(context.Background(), localcluster.Config{Dir: t.TempDir(), Binary: line[0]})
	require.NoError(t, err)
	t.Cleanup(alone.Close)
	p, err := alone.Spawn(localcluster.Spec{Role: localcluster.RoleLoad, Args: func(p *localcluster.Process) []string {
		p.LogPath = log
		p.AddEnv("GOMAXPROCS=2")
		return line[1:]
	}})
	require.NoError(t, err)
	return p
}

// Try runs quarry once, as a process with no other settings than these endpoints, and returns all that it printed.
func Try(t *testing.T, limit time.Duration, endpoints []string, args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	defer cancel()
	cmd := exec.CommandContext(ctx, Binary, args...)
	cmd.Env = []string{"GOMAXPROCS=2", "QUARRY_ENDPOINTS=" + strings.Join(endpoints, ",")}
	printed, err := cmd.CombinedOutput()
	return string(printed), err
}

// Within reports whether done comes true before the limit.
func Within(limit time.Duration, done func() bool) bool {
	for end := time.Now().Add(limit); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(end) {
			return false
		}
	}
	return true
}
