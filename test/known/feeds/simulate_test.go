//go:build known

package cases

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/test/harness"
)

// simulate runs a workload under the command in prefix, if any. No change may be missing.
func simulate(t *testing.T, workload string, prefix ...string) (report string) {
	return simulateWith(t, workload, prefix)
}

// simulateWith is simulate with flags.
func simulateWith(t *testing.T, workload string, prefix []string, flags ...string) (report string) {
	dir := t.TempDir()
	file := filepath.Join(dir, "workload.json")
	require.NoError(t, os.WriteFile(file, []byte(workload), 0o600))
	prefix = append(append(prefix, harness.Binary, "sim", "run", file), flags...)
	run := exec.CommandContext(t.Context(), prefix[0], prefix[1:]...)
	run.Env = append(os.Environ(), "TMPDIR="+dir)
	printed, _ := run.CombinedOutput() // A run on busy cores is void, and so ends with an error.
	require.Regexp(t, `feed_missing .* held`, string(printed))
	return string(printed)
}

func onOneCore(t *testing.T) (prefix []string) {
	process, err := os.ReadFile("/proc/self/status")
	require.NoError(t, err)
	return []string{"taskset", "-c", string(regexp.MustCompile(`Cpus_allowed_list:\s*(\d+)`).FindSubmatch(process)[1])}
}

// feedsOnOneCore returns the flag that runs the feed servers so.
func feedsOnOneCore(t *testing.T) string {
	server := filepath.Join(t.TempDir(), "server")
	script := fmt.Sprintf("#!/bin/sh\n[ \"$1\" = feed ] && exec %s %q \"$@\"\nexec %[2]q \"$@\"\n", strings.Join(onOneCore(t), " "), harness.Binary)
	require.NoError(t, os.WriteFile(server, []byte(script), 0o700)) //nolint:gosec // It is run.
	return "--server-binary=" + server
}
