package manual

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
)

func TestTheMapAloneTakesFortyLines(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Config{Replicas: 3, Unpinned: true})
	block := func(path, language, replicas string) string {
		page, err := os.ReadFile(path)
		require.NoError(t, err)
		text := string(regexp.MustCompile("(?s)```" + language + "\n(.*?)```").FindSubmatch(page)[1])
		require.LessOrEqual(t, strings.Count(text, "\n"), 40)
		return strings.ReplaceAll(text, "127.0.0.1:7400", replicas)
	}
	routes := c.Client.NewRouteCache(t.Context(), 10)
	awaitRoute := func(key, want string) {
		require.Eventually(t, func() bool {
			r, err := routes.Locate(t.Context(), []byte(key))
			if err != nil {
				return false
			}
			address, _ := routes.Address(t.Context(), r.Leader)
			return address == want
		}, harness.Patience, 10*time.Millisecond)
	}
	dir := t.TempDir()
	source, program := filepath.Join(dir, "main.go"), filepath.Join(dir, "store")
	require.NoError(t, os.WriteFile(source, []byte(block("../../docs/map-only.md", "go", c.Endpoints()[0])), 0o600))
	harness.Output(t, exec.CommandContext(t.Context(), "go", "build", "-o", program, source))
	harness.StartProgram(t, program)
	awaitRoute("apple", "127.0.0.1:9001")

	script := block("../../proto/README.md", "bash", strings.Join(c.Endpoints(), " "))
	for _, tool := range []string{"grpcurl", "jq"} {
		if _, err := exec.LookPath(tool); err != nil {
			t.Skipf("leaving out the gRPC calls: %v", err)
		}
	}
	shell := harness.Command(t, dir, "bash", "-c", script)
	shell.Stderr = t.Output()
	require.NoError(t, shell.Start())
	defer func() { _, _ = shell.Cancel(), shell.Wait() }()
	awaitRoute("zebra", "127.0.0.1:9002")
	size, err := c.Client.Size(t.Context(), region.Range{})
	require.NoError(t, err)
	require.EqualValues(t, 4096+1024, size.Bytes)
	require.Regexp(t, `5(\.0)? KiB`, c.Quarry("size"))
}
