//go:build known

package cases

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRT5_AKeyHasOneOwnerThoughTheOldClusterIsOutOfReach(t *testing.T) { leaveBehind(t, true) }
func TestRT5_Control(t *testing.T)                                        { leaveBehind(t, false) }

func leaveBehind(t *testing.T, alive bool) {
	s := newSite(t, 1, 2)
	old := s.Replicas[0]
	s.nodes[2].Kill()
	old.Stop()
	s.restore(2)
	s.quarry("survey", "--stores=2", "--give-up-keys")
	if s.put(2, "new"); alive {
		require.NoError(t, old.Start())
		t.Fatalf("store 1 was given up, and confirms a write at %d", s.put(1, "astray"))
	}
	status, _ := s.call(1, http.MethodPut, "astray")
	require.NotEqual(t, http.StatusOK, status)
}
