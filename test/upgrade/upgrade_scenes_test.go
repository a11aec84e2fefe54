//go:build upgrade

package upgrade

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// lastReleaseOverlay has Go see the last release's core beside today's, and the simulation able to run it.
func lastReleaseOverlay(t *testing.T, project string) (path string) {
	const consensus = "internal/consensus"
	packages, dir := []string{"core", "wal", "blockfile"}, t.TempDir()
	var renames []string
	for _, name := range packages {
		renames = append(renames, consensus+"/"+name+`"`, consensus+"/lastrelease/"+name+`"`)
	}
	added := map[string]string{
		filepath.Join(project, consensus, "raftsim/lastrelease_test.go"): filepath.Join(project, "test/upgrade/testdata/lastrelease_test.go"),
	}
	for _, name := range packages {
		files, err := filepath.Glob(filepath.Join(lastRelease.source(t), consensus, name, "*.go"))
		require.NoError(t, err)
		for _, file := range files {
			text, err := os.ReadFile(file)
			require.NoError(t, err)
			renamed := filepath.Join(dir, name+"-"+filepath.Base(file))
			require.NoError(t, os.WriteFile(renamed, []byte(strings.NewReplacer(renames...).Replace(string(text))), 0o600))
			added[filepath.Join(project, consensus, "lastrelease", name, filepath.Base(file))] = renamed
		}
	}
	overlay, err := json.Marshal(map[string]any{"Replace": added})
	require.NoError(t, err)
	path = filepath.Join(dir, "overlay.json")
	require.NoError(t, os.WriteFile(path, overlay, 0o600))
	return path
}

// The search for lost writes runs with both releases' code. Flags for it may be given in SCENES, such as "-first 1000 -stories 500".
func TestUpgradeLosesNothingInAnyScenes(t *testing.T) {
	t.Parallel()
	project, err := filepath.Abs("../..")
	require.NoError(t, err)
	search := exec.CommandContext(t.Context(), "nice", "go", "test", "-C", project, "-overlay", lastReleaseOverlay(t, project), "-vet=off", "-timeout=0",
		"./internal/consensus/raftsim", "-v", "-parallel=2", "-run=^TestScenesWithTheLastRelease$")
	search.Args = append(search.Args, strings.Fields(os.Getenv("SCENES"))...)
	output, err := search.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "--- PASS: TestScenesWithTheLastRelease ")
	t.Logf("%s", output)
}
