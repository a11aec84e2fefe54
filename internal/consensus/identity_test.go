package consensus

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/consensus/core"
)

func TestAnEmptyReplicaWithAnIDOnTrialCanBeAdded(t *testing.T) {
	t.Parallel()
	c, added := newCluster(t, 3), newReplica(t).start()
	leader, id := c.leader(), c.followers()[0].node.Status().ID
	var outdated core.Greeting
	leader.node.notify(func() { outdated = leader.node.core.Greeting(id) })
	outdated.Pulse, outdated.Heard = nil, nil // As from a new cluster of v0.8.0, whose first greeting is believed.
	var err error
	added.node.notify(func() { err = added.node.core.Handshake(outdated) })
	require.NoError(t, err)
	_, err = leader.node.AddMember(t.Context(), added.address, false)
	require.NoError(t, err)
	eventually(t, func() bool { return added.node.alive.Err() != nil })
	require.ErrorIs(t, added.stop(), ErrReopen)
	added.start().read()
}

func TestAMemberFileIsNeitherInTheFolderNorAnothersFile(t *testing.T) {
	t.Parallel()
	config, other := newReplica(t).config, filepath.Join(t.TempDir(), "notes")
	require.NoError(t, os.WriteFile(other, []byte("notes"), 0o600))
	for path, cause := range map[string]string{filepath.Join(config.Dir, "member"): "outside", other: "cannot be read"} {
		config.MemberFile = path
		_, err := Open(config, &counter{})
		require.ErrorContains(t, err, cause)
	}
}
