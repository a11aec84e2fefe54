//go:build known

package cases

import (
	"net/http"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRT3_AnOldFolderThatNoStoreCanTellLosesNoWrite(t *testing.T) { returnOnACopy(t, true) }
func TestRT3_Control(t *testing.T)                                   { returnOnACopy(t, false) }

func returnOnACopy(t *testing.T, old bool) {
	s, copied := newSite(t, 1, 2), t.TempDir()
	s.nodes[2].Kill()
	s.nodes[1].Kill()
	require.NoError(t, os.CopyFS(copied, os.DirFS(s.dirs[1])))
	require.NoError(t, s.nodes[1].Start())
	s.put(1, "confirmed")
	if s.crash(); old {
		s.dirs[1] = copied
	}
	s.restore(1, 2)
	s.quarry("survey", "--stores=1-2")
	require.Equal(t, "confirmed", s.insist(1, http.MethodGet, ""))
}
