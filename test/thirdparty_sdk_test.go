//go:build thirdparty

package test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// outsideModule makes a copy of a program a module of its own, which depends on Quarry as
// docs/api.md says to.
func outsideModule(t *testing.T, program string, requirements ...string) (dir string) {
	sdk, err := filepath.Abs("../sdk")
	require.NoError(t, err)
	dir = t.TempDir()
	require.NoError(t, os.CopyFS(dir, os.DirFS(program)))
	output(t, command(t, dir, "go", "mod", "init", "example.com/outside"))
	output(t, command(t, dir, "go", "mod", "edit", "-replace", "quarry.example/quarry="+sdk))
	for _, requirement := range requirements {
		output(t, command(t, dir, "go", "mod", "edit", "-require", requirement))
	}
	output(t, command(t, dir, "go", "mod", "tidy"))
	return dir
}

func buildForLinuxAndWindows(t *testing.T, module string) {
	for _, system := range []string{"linux", "windows"} {
		build := command(t, module, "go", "build", "-o", "program")
		build.Env = append(build.Env, "GOOS="+system)
		output(t, build)
	}
}

func TestThirdPartyProgramKeepsItsOwnRaft(t *testing.T) {
	module := outsideModule(t, "testdata/programs/raft36", "go.etcd.io/raft/v3@v3.6.0")
	buildForLinuxAndWindows(t, module)
	modules := output(t, command(t, module, "go", "list", "-m", "all"))
	require.Contains(t, modules, "go.etcd.io/raft/v3 v3.6.0")
	require.NotContains(t, modules, "pebble")
	require.NotContains(t, modules, "prometheus/client_golang")
}
