// Package test runs the whole product as real processes. The test binary stands in for quarry, so
// under -race the servers are checked too.
package test

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"regexp"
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

// notNow matches what "quarry status" and "quarry member" rightly say, having changed nothing, during an election or a slow sync.
var notNow = regexp.MustCompile(`no replica (leads|answers)|is not answering|no other voter is answering|is still catching up|is under way|member \d+ is [a-z ]+:`)

// refusedForNow is false for a replacement that is half done, which cannot be given again.
func refusedForNow(args []string, stderr string) bool {
	return (args[0] == "status" || args[0] == "member") && notNow.MatchString(stderr) && !strings.Contains(stderr, "is added")
}

// settled runs a command until its outcome no longer depends on an election.
func settled(t *testing.T, args ...string) (code int, stdout, stderr string) {
	for deadline := time.Now().Add(patience); ; time.Sleep(50 * time.Millisecond) {
		if code, stdout, stderr = run(t, args...); code == 0 || !refusedForNow(args, stderr) || time.Now().After(deadline) {
			return code, stdout, stderr
		}
	}
}

// quarry runs a command against the cluster, as an administrator, and returns what it printed. It outlasts a stall or an election.
func (c *cluster) quarry(args ...string) string {
	c.t.Helper()
	code, stdout, stderr := settled(c.t, append(c.aimed(args...), "--timeout="+patience.String())...)
	require.Zero(c.t, code, "quarry %q:\n%s%s", args, stdout, stderr)
	return stdout
}

// refuses is fails for a command that needs a leader to find the cause.
func (c *cluster) refuses(cause string, args ...string) {
	c.t.Helper()
	code, stdout, stderr := settled(c.t, c.aimed(args...)...)
	require.NotZero(c.t, code, "quarry %q:\n%s%s", args, stdout, stderr)
	require.Regexp(c.t, cause, stderr)
}

// awaitStatus waits for a status that has a leader and matches. Any one may lack what a server was slow to say.
func (c *cluster) awaitStatus(pattern string) {
	c.t.Helper()
	c.repeatUntil("status", regexp.MustCompile(pattern).MatchString)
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
