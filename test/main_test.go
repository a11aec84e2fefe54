// Package test runs the whole product as real processes. The test binary stands in for quarry, so
// under -race the servers are checked too.
package test

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/cli"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/ops/survey"
)

// patience bounds every wait. It is far above what any should take, on a busy machine too.
const patience = 2 * time.Minute

func TestMain(m *testing.M) {
	switch {
	case os.Getenv(inDocs) != "":
		os.Exit(runFromDocs(os.Args[1:]))
	case localcluster.IsChild() || filepath.Base(os.Args[0]) == "quarry":
		os.Exit(cli.Main(os.Args[1:]))
	default:
		os.Exit(m.Run())
	}
}

type cluster struct {
	*localcluster.Cluster
	t *testing.T
}

func startCluster(t *testing.T, config localcluster.Config) *cluster {
	t.Helper()
	if config.Dir == "" {
		config.Dir = t.TempDir()
	}
	started, err := localcluster.Start(context.Background(), config)
	require.NoError(t, err)
	return watchOver(t, started)
}

// watchOver ends a cluster with the test, and fails the test if one of its processes crashed.
func watchOver(t *testing.T, started *localcluster.Cluster) *cluster {
	t.Cleanup(func() {
		if err := context.Cause(started.Context()); err != nil {
			t.Error(err)
		}
		started.Close()
		for _, p := range started.Processes() {
			if t.Failed() {
				t.Logf("%s:\n%s", p.Name, p.LogTail())
			}
		}
	})
	return &cluster{Cluster: started, t: t}
}

func (c *cluster) leader() *localcluster.Process {
	c.t.Helper()
	leader, err := c.Leader()
	require.NoError(c.t, err)
	return leader
}

func (c *cluster) waitHealthy() survey.Replicas {
	c.t.Helper()
	replicas, err := c.WaitUntil(survey.Replicas.Healthy)
	require.NoError(c.t, err)
	return replicas
}

// quarry runs a command against the cluster, as an administrator, and returns what it printed.
func (c *cluster) quarry(args ...string) string {
	c.t.Helper()
	return succeeds(c.t, c.aimed(args...)...)
}

func (c *cluster) aimed(args ...string) []string {
	return append(args, "--tls="+c.TLSDir, "--endpoints="+strings.Join(c.Endpoints(), ","))
}

func run(t *testing.T, args ...string) (code int, stdout, stderr string) {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	var out, errs bytes.Buffer
	code = cli.Run(ctx, args, &out, &errs)
	return code, out.String(), errs.String()
}

func succeeds(t *testing.T, args ...string) (stdout string) {
	t.Helper()
	code, stdout, stderr := run(t, args...)
	require.Zero(t, code, "quarry %q:\n%s%s", args, stdout, stderr)
	return stdout
}

func fails(t *testing.T, cause string, args ...string) {
	t.Helper()
	code, stdout, stderr := run(t, args...)
	require.NotZero(t, code, "quarry %q:\n%s%s", args, stdout, stderr)
	require.Contains(t, stderr, cause)
}
