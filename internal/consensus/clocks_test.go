package consensus

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/wake"
)

// fastPeer returns a connection on which a member whose clock is an hour ahead pings.
func fastPeer(t *testing.T) *peerConn {
	near, far := net.Pipe()
	go func() {
		for c := newPeerConn(t.Context(), far); c.say(opPing, ping{Clock: time.Now().Add(time.Hour)}) == nil; {
			time.Sleep(50 * time.Millisecond)
		}
	}()
	return newPeerConn(context.WithoutCancel(t.Context()), near)
}

func TestALeadThatWasTheOwnClocksErrorEndsWithIt(t *testing.T) {
	t.Parallel()
	c := &clocks{leads: map[uint64]time.Duration{}, changed: wake.NewSignal(), read: time.Now()}
	c.note(2, time.Minute)
	c.stepOwn(-time.Hour)
	c.note(3, time.Hour)
	c.stepOwn(time.Hour)
	require.Equal(t, time.Minute, c.furthest())
}

func TestAMembersLeadOutlastsARestartUntilItsClockIsSeenToBeRight(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.leader()
	survivor, lost, id := c[0], c[1], c[1].node.Status().ID
	require.NoError(t, lost.stop())
	pings := fastPeer(t)
	defer pings.close()
	eventually(t, func() bool {
		_ = survivor.node.awaitPing(pings, id) // A stalled machine can make it time out.
		return survivor.node.ClockLead() > 0
	})
	require.NoError(t, survivor.stop())

	saved, err := FolderClockLead(survivor.config.Dir)
	require.NoError(t, err)
	require.InDelta(t, time.Hour, saved, float64(time.Minute))
	require.Equal(t, saved, survivor.start().node.ClockLead())

	lost.start()
	eventually(t, func() bool { return survivor.node.ClockLead() == 0 })
}

func TestClocksThatWereFastTogetherLeadOnceTheOwnIsPutRight(t *testing.T) {
	t.Parallel()
	for _, heard := range []time.Duration{0, -time.Minute} {
		c := &clocks{leads: map[uint64]time.Duration{}, changed: wake.NewSignal(), read: time.Now()}
		c.note(2, heard)
		c.stepOwn(-time.Hour)
		require.Equal(t, time.Hour+heard, c.furthest())
	}
}
