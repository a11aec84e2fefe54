package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/consensus/core"
)

// Its member file has the removal only if it heard of that before it was stopped. It can be added either way.
func TestARemovedReplicaThatIsEmptiedButKeepsItsMemberFileCanBeAdded(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	leader, reused := c.leader(), c.followers()[0]
	var outdated core.Greeting
	leader.node.notify(func() { outdated = leader.node.core.Greeting(reused.node.Status().ID) })
	require.NoError(t, leader.node.RemoveMember(t.Context(), outdated.To))

	reused.wipe()
	reused.start()
	var refusal error
	require.NoError(t, reused.node.do(func() { refusal = reused.node.core.Handshake(outdated) }))
	written := cluster{leader}.fill()
	id, err := leader.node.AddMember(t.Context(), reused.address, false)
	require.NoError(t, err)
	if refusal != nil {
		require.ErrorContains(t, refusal, "not the removed replica")
	} else {
		eventually(t, func() bool { return reused.node.alive.Err() != nil })
		require.ErrorIs(t, reused.stop(), ErrReopen)
		reused.start()
	}
	require.Equal(t, written, reused.read())
	require.Equal(t, id, reused.node.Status().ID)
}
