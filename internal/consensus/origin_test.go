package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAFoldersOriginHasTheMembersThatJoinedSinceItsSnapshot(t *testing.T) {
	t.Parallel()
	c, joiner := newCluster(t, 1), newReplica(t).start()
	_, err := c[0].node.AddMember(t.Context(), joiner.address, true)
	require.NoError(t, err)
	require.NoError(t, c[0].stop())
	origin, err := FolderOrigin(c[0].config.Dir)
	require.NoError(t, err)
	require.Subset(t, origin.Addresses, []string{c[0].address, joiner.address})
}
