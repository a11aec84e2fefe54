package clocks

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/clockshim"
	"quarry.example/quarry/server/test/harness"
)

// clockedCluster has a clock for each of three replicas. The third survives a disaster.
type clockedCluster struct {
	*harness.Rig
	clocks []clockshim.Clock
}

func startClockedCluster(t *testing.T) clockedCluster {
	c := clockedCluster{harness.StartCluster(t, localcluster.Config{Unpinned: true}), clockshim.New(t, 3)}
	for i, p := range c.Replicas {
		p.AddEnv(c.clocks[i].Env...)
	}
	harness.RestartAfterACrash(t, c.Replicas...)
	c.WaitHealthy()
	return c
}

func (c clockedCluster) stepAll(by time.Duration) {
	for _, clock := range c.clocks {
		clock.Step(by)
	}
}

// timestampFrom takes one under a member's leadership.
func (c clockedCluster) timestampFrom(member int) region.Timestamp {
	c.Quarry("member", "transfer", fmt.Sprint(member))
	return c.Timestamp()
}

// awaitTime returns the first timestamp that has reached what a clock shows now.
func (c clockedCluster) awaitTime(of clockshim.Clock) (reached region.Timestamp) {
	wanted := of.Now()
	require.Eventually(c.T, func() bool {
		reached, _ = c.Client.Timestamp(c.T.Context())
		return reached.Time().After(wanted)
	}, harness.Patience, 10*time.Millisecond)
	return reached
}

// recoverThird founds a cluster on the third replica's machine, and returns its first timestamp.
// The one store has saved bound, which may be 0.
func (c clockedCluster) recoverThird(bound region.Timestamp, flags ...string) region.Timestamp {
	for _, p := range c.Replicas {
		p.Kill()
	}
	dir := c.T.TempDir()
	recovering := harness.Command(c.T, "", "quarry", "recover", c.Replicas[2].DataDir, "--may-be-behind", "--data", harness.FirstReplica(dir), "--yes")
	recovering.Args = append(recovering.Args, flags...)
	recovering.Env = append(recovering.Environ(), c.clocks[2].Env...)
	harness.Output(c.T, recovering)
	next := harness.StartCluster(c.T, localcluster.Config{Dir: dir, Replicas: 1, Unpinned: true})
	next.Replicas[0].AddEnv(c.clocks[2].Env...)
	harness.RestartAfterACrash(c.T, next.Replicas...)
	next.WaitHealthy()
	if len(flags) == 0 {
		require.NoError(c.T, next.Client.NameStores(c.T.Context(), []uint64{1}, false))
	}
	store := client.Store{ID: 1, Address: "store.invalid:7600", HighestTimestamp: bound}
	if err := next.Client.RegisterStore(c.T.Context(), store); err != nil {
		// A bound that is far ahead needs the operator's consent.
		require.ErrorContains(c.T, err, "raise-floors")
		next.Quarry("raise-floors", "--time-floor", bound.Time().Add(time.Second).Format(time.RFC3339))
		require.NoError(c.T, next.Client.RegisterStore(c.T.Context(), store))
	}
	return next.Timestamp()
}

func requireNear(t *testing.T, right clockshim.Clock, got region.Timestamp) {
	t.Helper()
	require.WithinDuration(t, right.Now(), got.Time(), time.Hour)
}

func TestOneWrongClockMovesNoTimestamp(t *testing.T) {
	t.Parallel()
	c := startClockedCluster(t)
	for _, oneIsDead := range []bool{false, true} {
		if oneIsDead {
			c.Replicas[1].Kill()
		}
		for _, wrong := range []time.Duration{harness.Years, -harness.Years} {
			c.clocks[2].Step(wrong)
			if !oneIsDead {
				harness.RestartAfterACrash(t, c.Replicas[2])
				c.WaitHealthy()
			}
			requireNear(t, c.clocks[0], c.timestampFrom(3))
			c.AwaitAdvice("The clock of replica " + c.Replicas[2].Addr + " is off by")
			c.awaitTime(c.clocks[1]) // Time does not stand still either.
			requireNear(t, c.clocks[0], c.timestampFrom(1))
			c.clocks[2].Step(-wrong)
		}
	}
}

func TestTimestampsFollowAMajorityOfClocks(t *testing.T) {
	t.Parallel()
	c := startClockedCluster(t)
	c.timestampFrom(3)
	c.clocks[0].Step(harness.Day)
	c.clocks[1].Step(harness.Day)
	requireNear(t, c.clocks[0], c.awaitTime(c.clocks[0]))
}

func TestASurvivorsWrongClockLeavesNoMarkOnceItIsSet(t *testing.T) {
	t.Parallel()
	for _, wrong := range []time.Duration{harness.Years, -700 * harness.Day} {
		t.Run(fmt.Sprint(wrong), func(t *testing.T) {
			t.Parallel()
			c := startClockedCluster(t)
			c.clocks[2].Step(wrong)
			harness.RestartAfterACrash(t, c.Replicas[2])
			c.WaitHealthy()
			last := c.timestampFrom(3)
			harness.RestartAfterACrash(t, c.Replicas[2])
			c.Replicas[2].Kill()
			c.clocks[2].Step(-wrong)
			first := c.recoverThird(0)
			require.Greater(t, first, last)
			requireNear(t, c.clocks[2], first)
		})
	}
}

func TestALostLeaderWithAFastClockHasHandedOutNothingThatARecoveryRepeats(t *testing.T) {
	t.Parallel()
	c := startClockedCluster(t)
	c.timestampFrom(2)
	c.clocks[0].Step(40 * harness.Day)
	c.Replicas[2].Kill()
	last := c.timestampFrom(1)
	c.Replicas[0].Kill()
	c.clocks[2].Step(-60 * harness.Day)
	require.NoError(t, c.Replicas[2].Start())
	require.NoError(t, c.Replicas[2].WaitListening(t.Context()))
	c.clocks[2].Step(60 * harness.Day)
	require.Greater(t, c.recoverThird(0), last)
}

// Most clocks were fast, and the survivor missed some time. Only the store's bound shows how far timestamps went.
func TestARecoveryStartsAboveAStoresBoundThoughMostClocksWereFast(t *testing.T) {
	t.Parallel()
	for name, row := range map[string]struct{ fast, missed, survivorsError time.Duration }{
		"a pause as long as the correction": {time.Hour, time.Hour, time.Hour},
		"a pause of months":                 {60 * harness.Day, 90 * harness.Day, 60 * harness.Day},
		"a survivor with an unset clock":    {2 * time.Hour, time.Hour, -harness.Years},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startClockedCluster(t)
			c.stepAll(row.fast)
			c.clocks[2].Step(row.survivorsError - row.fast)
			c.timestampFrom(1)
			c.awaitTime(c.clocks[0])
			c.Replicas[2].Kill()
			c.stepAll(row.missed)
			last := c.awaitTime(c.clocks[0])
			c.clocks[2].Step(-row.survivorsError)
			require.Greater(t, c.recoverThird(last), last)
		})
	}
}

// Neither the survivor nor a store knows that most clocks jumped. Whoever holds the timestamp must say so.
func TestARecoveryStartsAboveTheGivenFloorWhereNothingShowsThatClocksJumped(t *testing.T) {
	t.Parallel()
	c := startClockedCluster(t)
	c.timestampFrom(1)
	c.Replicas[2].Kill()
	c.stepAll(harness.Day)
	last := c.awaitTime(c.clocks[0])
	c.clocks[2].Step(-harness.Day)
	require.Less(t, c.recoverThird(0), last, "the limit in docs/recovery.md is gone")
	require.Greater(t, c.recoverThird(0, "--time-floor", last.Time().Add(time.Second).Format(time.RFC3339)), last)
}
