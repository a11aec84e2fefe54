//go:build known

package cases

import (
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNR1_ABackupThatWasTriedOutDoesNotBeatItsFolder(t *testing.T) { bothRejoin(t, true) }
func TestNR1_Control(t *testing.T)                                    { bothRejoin(t, false) }

func bothRejoin(t *testing.T, triedOut bool) {
	s := newSite(t, 1)
	s.nodes[1].Kill()
	s.dirs[2], s.dirs[3] = s.dirs[1], t.TempDir()
	require.NoError(t, os.CopyFS(s.dirs[3], os.DirFS(s.dirs[1])))
	if triedOut {
		trial := &site{Cluster: s.Cluster, t: t, backup: s.backup, dirs: [4]string{1: s.dirs[3]}}
		trial.restore(1)
		trial.quarry("survey", "--stores=1")
		trial.insist(1, http.MethodGet, "")
		trial.crash()
	}
	require.NoError(t, s.nodes[1].Start())
	s.put(1, "second")
	s.nodes[1].Kill()
	require.Eventually(t, func() bool { return s.Client.GiveUpStore(t.Context(), 1) == nil }, 3*patience, time.Second)
	s.spawn(2, "-rejoin")
	s.spawn(3, "-rejoin")
	require.Eventually(t, func() bool { return s.registered(2) && s.registered(3) }, patience, 20*time.Millisecond)
	printed, err := s.try("survey", "--give-up-keys")
	require.NoError(t, err, printed)
	require.Contains(t, printed, "goes to store 2", "only that one has the last write")
}
