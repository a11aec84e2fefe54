//go:build known

package cases

import (
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/test/clockshim"
	"quarry.example/quarry/server/test/harness"
)

func TestZR14_ARestoreOnASlowClockDoesNotDoubleTheIDs(t *testing.T) { restoreAgain(t, 20*time.Minute) }
func TestZR14_Control(t *testing.T)                                 { restoreAgain(t, 0) }

func restoreAgain(t *testing.T, slowBy time.Duration) {
	s, clock, dir := newSite(t, 1), clockshim.New(t, 1)[0], t.TempDir()
	open := func() uint64 {
		s.quarry("survey", "--stores=1")
		id, err := s.Client.AllocateIDs(t.Context(), 1)
		require.NoError(t, err)
		return id
	}
	s.crash()
	s.restore(1)
	before := open()
	s.put(1, "second")
	s.quarry("backup", s.backup, "--overwrite")
	s.crash()
	clock.Step(-slowBy)
	restore := exec.CommandContext(t.Context(), harness.Binary, "restore", s.backup, "--data", filepath.Join(dir, "meta-1"))
	restore.Env = clock.Env
	printed, err := restore.CombinedOutput()
	require.NoError(t, err, "%s", printed)
	s.found(dir, 1)
	require.InEpsilon(t, before, open(), 0.01)
}
