//go:build known

package cases

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/test/harness"
)

func TestJU7_RestoreNamesTheNewestOfAFolderOfBackups(t *testing.T) {
	restoreAFolder(t, "2027-01-10.backup", "2027-01-10.backup")
}
func TestJU7_Control(t *testing.T) { restoreAFolder(t, "identity", "quarry recover") }

func restoreAFolder(t *testing.T, file, advice string) {
	dir := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(dir, file), nil, 0o600))
	harness.Fails(t, advice, "restore", dir, "--data", t.TempDir())
}
