package manual

import (
	"io/fs"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/test/harness"
)

// "go test ./..." stops at the edge of a module, so this takes it into sdk/.
func TestThePublicModule(t *testing.T) {
	t.Parallel()
	// Go's test cache follows the folders that a test lists, but not what a child process reads.
	require.NoError(t, fs.WalkDir(os.DirFS("../../sdk"), ".", func(_ string, _ fs.DirEntry, err error) error { return err }))
	harness.Output(t, exec.CommandContext(t.Context(), "go", "test", "-C", "../../sdk", "./..."))
}
