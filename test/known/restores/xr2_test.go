//go:build known

package cases

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestXR2_NoKeysAreMadeAnewBesideAnotherRestoreOfTheBackup(t *testing.T) { restoreBeside(t, true) }
func TestXR2_Control(t *testing.T)                                          { restoreBeside(t, false) }

// The replica that runs on is at the address that the backup has for it.
func restoreBeside(t *testing.T, restored bool) {
	s := newSite(t, 1, 2)
	old := s.Replicas[0]
	if restored {
		s.crash()
		require.NoError(t, old.Wipe())
		s.quarry("restore", s.backup, "--data", old.DataDir)
		require.NoError(t, old.Start())
		s.quarry("init", old.Addr, "--timeout", patience.String())
		require.NoError(t, s.nodes[1].Start())
		require.NoError(t, s.nodes[2].Start())
		s.quarry("survey", "--stores=1-2", "--wait", patience.String())
	}
	s.put(1, "confirmed")
	s.nodes[2].Kill()
	s.restore(2)
	printed, err := s.try("survey", "--stores=2", "--give-up-keys")
	if err == nil {
		s.put(2, "new")
		t.Fatalf("store 1 was given up, and confirms a write at %d", s.put(1, "astray"))
	}
	require.Contains(t, printed, old.Addr)
}
