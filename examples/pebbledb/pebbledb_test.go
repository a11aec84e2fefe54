package pebbledb

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
)

// The test runs again in a process in which Pebble's log can be written, and its tables cannot.
func TestAFailedFlushEndsTheProcess(t *testing.T) {
	const variable = "FOLDER_WITHOUT_TABLES"
	if dir := os.Getenv(variable); dir != "" {
		db, err := Open(dir)
		require.NoError(t, err)
		for i := range 100 {
			require.NoError(t, os.MkdirAll(filepath.Join(dir, fmt.Sprintf("%06d.sst", i), "in the way"), 0o700))
		}
		require.NoError(t, db.Set([]byte("k"), nil, pebble.Sync))
		require.NoError(t, db.Flush())
		return
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	process := exec.CommandContext(ctx, os.Args[0], "-test.run=^"+t.Name()+"$")
	process.Env = append(os.Environ(), variable+"="+t.TempDir())
	output, err := process.CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "the disk has failed")
}
