//go:build known

package cases

import (
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
)

func TestXR4_AnAbandonedRestoreMakesNoOldFolderNew(t *testing.T) { restoreOnACopy(t, true) }
func TestXR4_Control(t *testing.T)                               { restoreOnACopy(t, false) }

// Store 1 runs while store 2 restarts, so its roll shows that the copy is old.
func restoreOnACopy(t *testing.T, twice bool) {
	const refusal = "start it on its newest folder"
	s, copied := newSite(t, 1, 2), t.TempDir()
	require.Eventually(t, func() bool {
		span, err := s.Client.Locate(t.Context(), []byte("x"))
		if err != nil || span.Region.Leader == 2 {
			return err == nil && len(span.Region.Peers) == 1
		}
		order := client.Order{Region: span.Region, Steps: client.MoveSteps(&span.Region, []uint64{2}, 2)}
		if len(span.Region.Range.Start) == 0 {
			order.Steps = []client.Step{{Kind: client.Split, Keys: [][]byte{[]byte("m")}}}
		}
		_, _ = s.Client.AddOrder(t.Context(), order)
		return false
	}, patience, 100*time.Millisecond)
	s.put(2, "moved")
	s.nodes[2].Kill()
	require.NoError(t, os.CopyFS(copied, os.DirFS(s.dirs[2])))
	require.NoError(t, s.nodes[2].Start())
	s.put(2, "confirmed")
	s.crash()
	if s.dirs[2] = copied; twice {
		s.restore(2)
		printed, err := s.try("survey", "--stores=2", "--yes")
		require.Error(t, err, printed)
		s.start(1)
		s.nodes[2].Kill()
		require.False(t, s.admits(2, refusal), "the first restore lets the copy in")
		s.crash()
	}
	if s.restore(1); s.admits(2, refusal) {
		s.quarry("survey", "--stores=1-2")
		require.Equal(t, "confirmed", s.insist(2, http.MethodGet, ""))
	}
}
