package clocks

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/test/harness"
)

// One voter is down, and the others restart after an outage of an hour, which one's clock has not noticed.
func TestNoFeedStartsFromATimeAtWhichTimestampsWereBehind(t *testing.T) {
	t.Parallel()
	c := startClockedCluster(t)
	c.Replicas[2].Stop()
	before := c.awaitTime(c.clocks[0])
	c.Replicas[0].Stop()
	c.Replicas[1].Stop()
	c.clocks[1].Step(time.Hour)
	c.clocks[2].Step(time.Hour)
	require.NoError(t, c.Replicas[0].Start())
	require.NoError(t, c.Replicas[1].Start())
	c.VouchFor(c.Replicas[:2]...)
	await := func(seen func(client.RetentionLimits) bool) (limits client.RetentionLimits) {
		require.Eventually(t, func() bool {
			limits, _ = c.Client.RetentionLimits(t.Context())
			return seen(limits)
		}, harness.Patience, 10*time.Millisecond)
		return limits
	}
	await(func(l client.RetentionLimits) bool { return l.BehindFrom != 0 })
	then, written := c.clocks[1].Now(), c.Timestamp()
	require.Less(t, written.Time(), then.Add(-time.Minute))

	require.NoError(t, c.Replicas[2].Start())
	limits := await(func(l client.RetentionLimits) bool { return l.BehindUntil != 0 })
	require.Less(t, limits.BehindFrom, written)
	for _, start := range []string{then.Format(time.RFC3339Nano), "30m"} {
		harness.Fails(t, fmt.Sprint("give a timestamp instead, such as ", uint64(limits.BehindFrom)), c.Aimed("subscription", "create", "late", "--after", start)...)
	}
	c.Quarry("subscription", "create", "advised", fmt.Sprint("--after=", limits.BehindFrom))
	c.Quarry("subscription", "create", "earlier", "--after", before.Time().Add(-time.Minute).Format(time.RFC3339))
	c.Quarry("subscription", "create", "since", "--after=0s")
}

func TestNoFeedStartsFromATimeAtWhichMostClocksWereSetBack(t *testing.T) {
	t.Parallel()
	c := startClockedCluster(t)
	c.awaitTime(c.clocks[0])
	for _, clock := range c.clocks {
		clock.Step(-time.Minute)
	}
	require.Eventually(t, func() bool {
		offset, err := c.Client.ClockOffset(t.Context())
		return err == nil && offset < -30*time.Second
	}, harness.Patience, 10*time.Millisecond)
	then, resolved := time.Now(), c.Timestamp()
	for _, p := range c.Replicas {
		p.Stop()
		require.NoError(t, p.Start())
		c.WaitHealthy()
	}
	for _, clock := range c.clocks {
		clock.Step(time.Minute)
	}
	require.Eventually(t, func() bool {
		limits, _ := c.Client.RetentionLimits(t.Context())
		return limits.BehindUntil.Time().After(then)
	}, harness.Patience, 10*time.Millisecond)

	harness.Fails(t, "clocks have jumped ahead", c.Aimed("subscription", "create", "late", "--after", then.Format(time.RFC3339Nano))...)
	c.Quarry("subscription", "create", "advised", fmt.Sprint("--after=", uint64(resolved)))
}

// The leader stamps an entry after the jump, and as a rule dies before its next tick.
func TestNoFeedStartsFromATimeAtWhichClocksWereSlowThoughTheLeaderDies(t *testing.T) {
	t.Parallel()
	c := startClockedCluster(t)
	c.stepAll(-time.Minute)
	require.Eventually(t, func() bool {
		offset, err := c.Client.ClockOffset(t.Context())
		return err == nil && offset < -30*time.Second
	}, harness.Patience, 10*time.Millisecond)
	c.timestampFrom(1)
	// A store's silence counts only the time in which the replicas run, and so hear each other's clocks.
	c.Registered(client.Store{ID: 1, Address: "store.invalid:7600"})
	require.Eventually(t, func() bool {
		stores, err := c.Client.Stores(t.Context())
		return err == nil && stores[0].Silent >= 4*time.Second
	}, harness.Patience, 10*time.Millisecond)
	then := time.Now()
	c.stepAll(time.Minute)
	c.awaitTime(c.clocks[0])
	c.Replicas[0].Kill()
	require.Eventually(t, func() bool {
		limits, _ := c.Client.RetentionLimits(t.Context())
		return limits.BehindUntil.Time().After(then)
	}, harness.Patience, 10*time.Millisecond)
}
