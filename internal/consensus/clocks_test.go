package consensus

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/internal/consensus/disk"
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

// startClocks loads the leads of a folder, as a replica that starts does.
func startClocks(t *testing.T, dir string) *clocks {
	folder, err := disk.Lock(dir)
	require.NoError(t, err)
	c, err := loadClocks(folder)
	require.NoError(t, errors.Join(err, folder.Unlock()))
	return c
}

// afterRestart returns the clocks of a replica that heard members from 2 on, saved what it was told to, and started again.
func afterRestart(t *testing.T, heard ...time.Duration) *clocks {
	dir := t.TempDir()
	c := startClocks(t, dir)
	for i, lead := range heard {
		c.note(uint64(2+i), lead)
	}
	if len(c.changed) > 0 {
		folder, err := disk.Lock(dir)
		require.NoError(t, err)
		require.NoError(t, errors.Join(c.save(folder), folder.Unlock()))
	}
	return startClocks(t, dir)
}

func TestAClockThatAgreedBeforeARestartLeadsOnceTheOwnIsPutBack(t *testing.T) {
	t.Parallel()
	c := afterRestart(t, 0)
	c.stepOwn(-time.Hour)
	require.Equal(t, time.Hour, c.furthest())
}

func TestALeadOutlastsAStartWithAClockThatWasBehind(t *testing.T) {
	t.Parallel()
	c := afterRestart(t, time.Minute)
	c.stepOwn(time.Hour)
	require.Equal(t, time.Minute, c.furthest())
	c.note(2, 0)
	require.Zero(t, c.furthest())
}

func TestAPauseOfTheMachineShortensNoLead(t *testing.T) {
	t.Parallel()
	for _, pause := range []time.Duration{200 * time.Second, 48 * time.Hour} {
		c := startClocks(t, t.TempDir())
		c.note(2, 10*time.Minute)
		c.stepOwn(pause)
		require.Equal(t, 10*time.Minute, c.furthest())
		c.stepOwn(-time.Hour)
		c.stepOwn(pause)
		require.Equal(t, 70*time.Minute, c.furthest())
	}
}

func TestAPauseOfDaysIsNoCorrectionOfAClockThatIsDaysFast(t *testing.T) {
	t.Parallel()
	const day = 24 * time.Hour
	c := startClocks(t, t.TempDir())
	c.note(2, 2*day)
	c.stepOwn(3 * day)
	require.Equal(t, 2*day, c.furthest())
	c.stepOwn(-4 * day)
	require.Equal(t, 6*day, c.furthest())
}

func TestALeadOfDaysOutlastsAStartWithAnUnsetClock(t *testing.T) {
	t.Parallel()
	const day = 24 * time.Hour
	for _, lead := range []time.Duration{2 * day, 40 * day} {
		c := afterRestart(t, lead)
		c.stepOwn(700 * day)
		require.Equal(t, lead, c.furthest())
	}
}

func TestAReplicaThatCannotCatchUpLowersNoLead(t *testing.T) {
	t.Parallel()
	node, c := newReplica(t).start().node, &peerConn{}
	for _, lead := range []time.Duration{time.Minute, time.Hour, 0, 0, 0} {
		node.hearClock(c, 2, lead)
	}
	require.Equal(t, time.Hour, node.ClockLead())
}

func TestAClockThatStraysAheadAndReturnsLeavesTheLeadsAsTheyWere(t *testing.T) {
	t.Parallel()
	for _, stray := range []struct{ by, overshoot time.Duration }{{time.Hour, 0}, {1000 * time.Hour, 10 * time.Second}} {
		for _, heardMeanwhile := range []bool{false, true} {
			c := startClocks(t, t.TempDir())
			c.note(2, time.Minute)
			if c.stepOwn(stray.by); heardMeanwhile {
				c.note(2, time.Minute-stray.by)
			}
			c.stepOwn(-stray.by - stray.overshoot)
			require.Equal(t, time.Minute+stray.overshoot, c.furthest())
		}
	}
}

func TestAPingThatTheMachineSleptThroughMeasuresNoClock(t *testing.T) {
	t.Parallel()
	const usual, longest = 100 * time.Millisecond, time.Second
	for _, row := range []struct {
		waited, slept time.Duration
		fresh         bool
		err           error
	}{{usual, 0, true, nil}, {0, 0, false, nil}, {usual, 200 * time.Second, false, errSlept}} {
		fresh, err := judgePing(row.waited, row.waited+row.slept, longest)
		require.Equal(t, row.fresh, fresh)
		require.Equal(t, row.err, err)
	}
}

// sleeper sleeps through each deadline for reading, which then does not fire.
type sleeper struct{ net.Conn }

func (sleeper) SetReadDeadline(deadline time.Time) error {
	time.Sleep(time.Until(deadline))
	return nil
}

func TestAPingThatWasSleptThroughEndsItsConnection(t *testing.T) {
	t.Parallel()
	r := newReplica(t)
	r.config.ElectionTimeout = 100 * time.Millisecond // It only bounds the wait, as there is no cluster.
	node := r.start().node
	frame, err := appendJSON(nil, opPing, ping{Clock: time.Now().Add(time.Hour)})
	require.NoError(t, err)
	near, far := net.Pipe()
	go func() { _, _ = far.Write(frame) }()
	require.ErrorIs(t, node.awaitPing(newPeerConn(t.Context(), sleeper{near}), 2), errSlept)
	require.Zero(t, node.ClockLead())
}

func TestAPauseBeforeTheWaitForAPingEndsItsConnection(t *testing.T) {
	t.Parallel()
	node, pings := newReplica(t).start().node, fastPeer(t)
	defer pings.close()
	pings.looked = pings.looked.Add(-time.Hour)
	require.ErrorIs(t, node.awaitPing(pings, 2), errSlept)
}

func TestAnErrorOfMonthsEndsHoweverItCameAbout(t *testing.T) {
	t.Parallel()
	const months = 700 * 24 * time.Hour
	for heard, steps := range map[time.Duration][]time.Duration{months: {months}, 0: {months, time.Minute, -months - time.Minute}} {
		c := startClocks(t, t.TempDir())
		c.note(2, heard)
		for _, step := range steps {
			c.stepOwn(step)
		}
		require.Zero(t, c.furthest())
	}
}

func TestALeadOfYearsEndsWhenTheOwnClockIsSet(t *testing.T) {
	t.Parallel()
	const years = 50 * 365 * 24 * time.Hour
	c := afterRestart(t, years+time.Minute)
	c.stepOwn(years)
	require.Equal(t, time.Minute, c.furthest())
}

func TestALeadOutlastsTwoBootsWithAnUnsetClock(t *testing.T) {
	t.Parallel()
	const year, off = 365 * 24 * time.Hour, time.Hour
	const unset = 50 * year
	// One member is a minute fast and one right. The others say nothing of the own clock, as one is a year behind and one was last heard earlier.
	c := afterRestart(t, unset+time.Minute, unset, unset-year, 0)
	c.stepOwn(unset + off)
	require.Equal(t, time.Minute, c.furthest())

	// What this run has heard was measured against the very clock that is set.
	c = afterRestart(t, unset+time.Minute, unset)
	c.note(2, unset+off+time.Minute)
	c.stepOwn(unset + off)
	require.Equal(t, time.Minute, c.furthest())
}

func TestALeadThatWasTheOwnClocksErrorEndsWithIt(t *testing.T) {
	t.Parallel()
	c := startClocks(t, t.TempDir())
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
		c := startClocks(t, t.TempDir())
		c.note(2, heard)
		c.stepOwn(-time.Hour)
		require.Equal(t, time.Hour+heard, c.furthest())
	}
}

func TestALeadThatWasHeardWhileTheOwnClockWasUnsetEndsWhenItIsSet(t *testing.T) {
	t.Parallel()
	const day = 24 * time.Hour
	c := startClocks(t, t.TempDir())
	c.note(2, 300*day)
	c.stepOwn(700 * day)
	require.Zero(t, c.furthest())
}
