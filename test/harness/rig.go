// Package harness runs the whole product as real processes, for the tests of each area in the folders beside it.
//
// A package that starts a cluster calls Main from its TestMain. Its test binary then stands in for quarry, so under -race the
// servers are checked too. Paths are relative to such a folder.
package harness

import (
	"bytes"
	"cmp"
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
	"quarry.example/quarry/server/internal/ops/probe"
)

// Patience bounds every wait. It is far above what any should take, on a busy machine too.
const Patience = 2 * time.Minute

// Binary is the program that stands in for quarry. Only Main sets it, so that no test binary can start copies of its own tests.
var Binary string

// Main runs a package's tests, or else quarry if this process was started as that or given a command.
func Main(m *testing.M) {
	var err error
	if Binary, err = os.Executable(); err != nil {
		panic(err)
	}
	switch {
	case os.Getenv(InDocs) != "":
		os.Exit(runFromDocs(os.Args[1:]))
	case localcluster.IsChild() || filepath.Base(os.Args[0]) == "quarry" || len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-"):
		os.Exit(cli.Main(os.Args[1:]))
	default:
		os.Exit(runTests(m))
	}
}

func runTests(m *testing.M) int {
	var err error
	if sharedDir, err = os.MkdirTemp("", "shared"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(sharedDir)
	// Replicas that tests start by hand must leave nothing in the machine's memory.
	memos, removeMemos, err := localcluster.NewMemoDir()
	if err = cmp.Or(err, os.Setenv(localcluster.MemoVariable, cmp.Or(memos, "off"))); err != nil {
		panic(err)
	}
	defer removeMemos()
	return m.Run()
}

// Rig is a cluster that ends with its test.
type Rig struct {
	*localcluster.Cluster
	T *testing.T
}

// StartCluster founds or restarts a cluster, by default in a temporary folder and from Binary.
func StartCluster(t *testing.T, config localcluster.Config) *Rig {
	t.Helper()
	if config.Dir == "" {
		config.Dir = t.TempDir()
	}
	config.Binary = cmp.Or(config.Binary, Binary)
	started, err := localcluster.Start(context.Background(), config)
	require.NoError(t, err)
	return watchOver(t, started)
}

// watchOver ends a cluster with the test, and fails the test if one of its processes crashed.
func watchOver(t *testing.T, started *localcluster.Cluster) *Rig {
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
	return &Rig{Cluster: started, T: t}
}

func (c *Rig) AwaitLeader() *localcluster.Process {
	c.T.Helper()
	leader, err := c.Leader()
	require.NoError(c.T, err)
	return leader
}

func (c *Rig) WaitHealthy() probe.Replicas {
	c.T.Helper()
	replicas, err := c.WaitUntil(probe.Replicas.Healthy)
	require.NoError(c.T, err)
	return replicas
}

// NotNow matches what "quarry status" and "quarry member" rightly say, having changed nothing, during an election or a slow sync.
var NotNow = regexp.MustCompile(`no replica (leads|answers)|is not answering|no other voter is answering|is still catching up|is under way|member \d+ is [a-z ]+:`)

// refusedForNow is false for a replacement that is half done, which cannot be given again.
func refusedForNow(args []string, stderr string) bool {
	return (args[0] == "status" || args[0] == "member") && NotNow.MatchString(stderr) && !strings.Contains(stderr, "is added")
}

// settled runs a command until its outcome no longer depends on an election.
func settled(t *testing.T, args ...string) (code int, stdout, stderr string) {
	for deadline := time.Now().Add(Patience); ; time.Sleep(50 * time.Millisecond) {
		if code, stdout, stderr = Run(t, args...); code == 0 || !refusedForNow(args, stderr) || time.Now().After(deadline) {
			return code, stdout, stderr
		}
	}
}

// Quarry runs a command against the cluster, as an administrator, and returns what it printed. It outlasts a stall or an election.
func (c *Rig) Quarry(args ...string) string {
	c.T.Helper()
	code, stdout, stderr := settled(c.T, append(c.Aimed(args...), "--timeout="+Patience.String())...)
	require.Zero(c.T, code, "quarry %q:\n%s%s", args, stdout, stderr)
	return stdout
}

// Refuses is fails for a command that needs a leader to find the cause.
func (c *Rig) Refuses(cause string, args ...string) {
	c.T.Helper()
	code, stdout, stderr := settled(c.T, c.Aimed(args...)...)
	require.NotZero(c.T, code, "quarry %q:\n%s%s", args, stdout, stderr)
	require.Regexp(c.T, cause, stderr)
}

// AwaitStatus waits for a status that has a leader and matches. Any one may lack what a server was slow to say.
func (c *Rig) AwaitStatus(pattern string) {
	c.T.Helper()
	c.RepeatUntil("status", regexp.MustCompile(pattern).MatchString)
}

func (c *Rig) Aimed(args ...string) []string {
	return append(args, "--tls="+c.TLSDir, "--endpoints="+strings.Join(c.Endpoints(), ","))
}

func Run(t *testing.T, args ...string) (code int, stdout, stderr string) {
	ctx, cancel := context.WithTimeout(t.Context(), Patience)
	defer cancel()
	var out, errs bytes.Buffer
	code = cli.Run(ctx, args, &out, &errs)
	return code, out.String(), errs.String()
}

func Succeeds(t *testing.T, args ...string) (stdout string) {
	t.Helper()
	code, stdout, stderr := Run(t, args...)
	require.Zero(t, code, "quarry %q:\n%s%s", args, stdout, stderr)
	return stdout
}

func Fails(t *testing.T, cause string, args ...string) {
	t.Helper()
	code, stdout, stderr := Run(t, args...)
	require.NotZero(t, code, "quarry %q:\n%s%s", args, stdout, stderr)
	require.Contains(t, stderr, cause)
}
