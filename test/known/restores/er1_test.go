//go:build known

package cases

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestER1_ARestoreStaysClosedBesideAnEmptiedMember(t *testing.T) { besideAMember(t, true) }
func TestER1_Control(t *testing.T)                                  { besideAMember(t, false) }

func besideAMember(t *testing.T, emptied bool) {
	s := newSite(t, 1)
	s.crash()
	old := s.Replicas[0]
	if emptied {
		require.NoError(t, os.RemoveAll(old.DataDir)) // Its member file stays, and names the cluster.
	}
	require.NoError(t, old.Start())
	require.NoError(t, old.WaitListening(t.Context()))
	s.restore(1)
	printed, _ := s.try("survey", "--stores=1")
	require.Contains(t, printed, "still runs at "+old.Addr)
}
