//go:build known

package cases

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/test/harness"
)

func TestGA4_ALiveCopyWithTheNewestNoteIsRefused(t *testing.T) {
	sendToACopy(t, func(_ *harness.Rig, dir, copied string) {
		require.NoError(t, os.CopyFS(filepath.Join(copied, ".marked"), os.DirFS(filepath.Join(dir, ".marked"))))
	})
}

// The copy's note is as old as its files.
func TestGA4_Control(t *testing.T) { sendToACopy(t, func(*harness.Rig, string, string) {}) }
