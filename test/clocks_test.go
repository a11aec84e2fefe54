package test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/clockshim"
)

const (
	day   = 24 * time.Hour
	years = 5 * 365 * day
)

// clockedCluster has a clock for each of three replicas. The third survives a disaster.
type clockedCluster struct {
	*cluster
	clocks []clockshim.Clock
}

func startClockedCluster(t *testing.T) clockedCluster {
	c := clockedCluster{startCluster(t, localcluster.Config{Unpinned: true}), clockshim.New(t, 3)}
	for i, p := range c.Replicas {
		p.AddEnv(c.clocks[i].Env...)
	}
	restartAfterACrash(t, c.Replicas...)
	c.waitHealthy()
	return c
}

func (c clockedCluster) stepAll(by time.Duration) {
	for _, clock := range c.clocks {
		clock.Step(by)
	}
}

func (c *cluster) timestamp() region.Timestamp {
	_, timestamp := c.issue()
	return timestamp
}

// timestampFrom takes one under a member's leadership.
func (c clockedCluster) timestampFrom(member int) region.Timestamp {
	c.quarry("member", "transfer", fmt.Sprint(member))
	return c.timestamp()
}

// awaitTime returns the first timestamp that has reached what a clock shows now.
func (c clockedCluster) awaitTime(of clockshim.Clock) (reached region.Timestamp) {
	wanted := of.Now()
	require.Eventually(c.t, func() bool {
		reached, _ = c.Client.Timestamp(c.t.Context())
		return reached.Time().After(wanted)
	}, patience, 10*time.Millisecond)
	return reached
}

// recoverThird founds a cluster on the third replica's machine, and returns its first timestamp.
// The one store has saved bound, which may be 0.
func (c clockedCluster) recoverThird(bound region.Timestamp, flags ...string) region.Timestamp {
	for _, p := range c.Replicas {
		p.Kill()
	}
	dir := c.t.TempDir()
	recovering := command(c.t, "", "quarry", "recover", c.Replicas[2].DataDir, "--data", firstReplica(dir), "--yes")
	recovering.Args = append(recovering.Args, flags...)
	recovering.Env = append(recovering.Environ(), c.clocks[2].Env...)
	output(c.t, recovering)
	next := startCluster(c.t, localcluster.Config{Dir: dir, Replicas: 1, Unpinned: true})
	next.Replicas[0].AddEnv(c.clocks[2].Env...)
	restartAfterACrash(c.t, next.Replicas...)
	next.waitHealthy()
	if len(flags) == 0 {
		require.NoError(c.t, next.Client.NameStores(c.t.Context(), []uint64{1}, false))
	}
	store := client.Store{ID: 1, Address: "store.invalid:7600", HighestTimestamp: bound}
	if err := next.Client.RegisterStore(c.t.Context(), store); err != nil {
		// A bound that is far ahead needs the operator's consent.
		require.ErrorContains(c.t, err, "raise-floors")
		next.quarry("raise-floors", "--time-floor", bound.Time().Add(time.Second).Format(time.RFC3339))
		require.NoError(c.t, next.Client.RegisterStore(c.t.Context(), store))
	}
	return next.timestamp()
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
		for _, wrong := range []time.Duration{years, -years} {
			c.clocks[2].Step(wrong)
			if !oneIsDead {
				restartAfterACrash(t, c.Replicas[2])
				c.waitHealthy()
			}
			requireNear(t, c.clocks[0], c.timestampFrom(3))
			c.awaitAdvice("The clock of replica " + c.Replicas[2].Addr + " is off by")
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
	c.clocks[0].Step(day)
	c.clocks[1].Step(day)
	requireNear(t, c.clocks[0], c.awaitTime(c.clocks[0]))
}

func TestASurvivorsWrongClockLeavesNoMarkOnceItIsSet(t *testing.T) {
	t.Parallel()
	for _, wrong := range []time.Duration{years, -700 * day} {
		t.Run(fmt.Sprint(wrong), func(t *testing.T) {
			t.Parallel()
			c := startClockedCluster(t)
			c.clocks[2].Step(wrong)
			restartAfterACrash(t, c.Replicas[2])
			c.waitHealthy()
			last := c.timestampFrom(3)
			restartAfterACrash(t, c.Replicas[2])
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
	c.clocks[0].Step(40 * day)
	c.Replicas[2].Kill()
	last := c.timestampFrom(1)
	c.Replicas[0].Kill()
	c.clocks[2].Step(-60 * day)
	require.NoError(t, c.Replicas[2].Start())
	require.NoError(t, c.Replicas[2].WaitListening(t.Context()))
	c.clocks[2].Step(60 * day)
	require.Greater(t, c.recoverThird(0), last)
}

// Most clocks were fast, and the survivor missed some time. Only the store's bound shows how far timestamps went.
func TestARecoveryStartsAboveAStoresBoundThoughMostClocksWereFast(t *testing.T) {
	t.Parallel()
	for name, row := range map[string]struct{ fast, missed, survivorsError time.Duration }{
		"a pause as long as the correction": {time.Hour, time.Hour, time.Hour},
		"a pause of months":                 {60 * day, 90 * day, 60 * day},
		"a survivor with an unset clock":    {2 * time.Hour, time.Hour, -years},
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
	c.stepAll(day)
	last := c.awaitTime(c.clocks[0])
	c.clocks[2].Step(-day)
	require.Less(t, c.recoverThird(0), last, "the limit in docs/recovery.md is gone")
	require.Greater(t, c.recoverThird(0, "--time-floor", last.Time().Add(time.Second).Format(time.RFC3339)), last)
}
