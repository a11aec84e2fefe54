//go:build known

package cases

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSM9_AClientWithNoGuideFindsTheMovedReplicas(t *testing.T) { restartOnlyReplica(t, true) }

func TestSM9_Control(t *testing.T) { restartOnlyReplica(t, false) }

func restartOnlyReplica(t *testing.T, moves bool) {
	k := newCluster(t, 1)
	c, r := k.connect(), k.replicas[0]
	_, err := c.Locate(t.Context(), nil)
	require.NoError(t, err)
	if r.Kill(); moves {
		r.address = k.newAddress()
	}
	k.mustServe("after a restart", r.start())
	_, err = c.Locate(t.Context(), nil)
	require.NoError(t, err)
}
