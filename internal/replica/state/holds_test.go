package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/server/internal/replica/state/feeds"
)

const tenYears = 3650 * 24 * time.Hour

func (l *log) setMaxHold(limit time.Duration, expire bool) error {
	l.reload()
	return l.message(SetMaxHold, &quarryv1.SetMaxHoldRequest{MaxHoldMillis: limit.Milliseconds(), Expire: expire})
}

// newHeldLog has a subscription "s" that nobody reads, and nothing else that holds the retention point back for long.
func newHeldLog(t *testing.T, version Version) (l *log, checkpoint uint64) {
	l = newLogAt(t, version)
	require.NoError(t, l.message(SetRetention, &quarryv1.SetRetentionRequest{WindowMillis: 10_000, MaxWaitMillis: new(int64(0))}))
	l.serve(time.Minute)
	require.NoError(t, l.subscribe("s", 0, tenYears))
	return l, l.subscription("s").GetCheckpoint()
}

func TestACheckpointHoldsHistoryOnlyUntilItIsTooOld(t *testing.T) {
	l, checkpoint := newHeldLog(t, Newest)
	require.Equal(t, feeds.DefaultMaxHold.Milliseconds(), l.DescribeRetention().GetMaxHoldMillis())
	require.NoError(t, l.setMaxHold(time.Hour, false))
	l.serve(30 * time.Minute)
	require.NoError(t, l.subscribe("younger", 0, tenYears))
	l.now += tenYears.Milliseconds() // An outage, or a wrong clock.
	require.Equal(t, checkpoint, l.serve(30*time.Minute))
	require.InEpsilon(t, time.Hour.Milliseconds(), l.subscription("s").GetHeldMillis(), 0.01)
	require.False(t, l.subscription("s").GetHistoryExpired())
	require.Less(t, len(l.snapshot()), 16<<10, "old samples are thinned out")

	l.reload()
	require.Equal(t, l.subscription("younger").GetCheckpoint(), l.serve(time.Minute))
	require.True(t, l.subscription("s").GetHistoryExpired())
	require.False(t, l.subscription("younger").GetHistoryExpired())

	require.NoError(t, l.setMaxHold(0, false))
	require.NoError(t, l.message(DropSubscription, &quarryv1.DropSubscriptionRequest{Name: "younger"}))
	require.Less(t, l.allocate(AllocateTimestamps, 1), l.serve(time.Minute), "one that has lost its history holds nothing again")
}

func TestOnlyThePartThatIsTooOldLosesItsHistory(t *testing.T) {
	l, w := newLog(t), &sharer{id: 1}
	require.NoError(t, l.createInParts("", "a", "a", ""))
	require.NoError(t, l.setMaxHold(3*time.Hour, false))
	l.serve(time.Hour)
	w.renew(l)
	later := l.allocate(AllocateTimestamps, 1)
	require.NoError(t, l.save(saving{token: w.tokens[0], checkpoint: later}))
	require.Equal(t, later, l.serve(150*time.Minute))
}

func TestNoSettingExpiresASubscriptionUnasked(t *testing.T) {
	l, checkpoint := newHeldLog(t, Newest)
	window := func(d time.Duration) error {
		return l.message(SetRetention, &quarryv1.SetRetentionRequest{WindowMillis: d.Milliseconds()})
	}
	l.serve(10 * time.Minute)
	require.ErrorContains(t, l.setMaxHold(time.Minute, false), `at once: "s"`)
	for _, wrong := range []time.Duration{-time.Hour, time.Millisecond, 2 * tenYears} {
		require.ErrorIs(t, l.setMaxHold(wrong, true), refusal.Invalid)
	}

	require.NoError(t, window(time.Hour))
	require.NoError(t, l.setMaxHold(time.Minute, false), "a longer window takes the limit's place")
	require.ErrorContains(t, window(time.Minute), `at once: "s"`)
	require.Equal(t, checkpoint, l.serve(time.Minute))

	require.NoError(t, l.setMaxHold(time.Hour, false))
	require.NoError(t, window(time.Minute))
	require.NoError(t, l.setMaxHold(time.Minute, true))
	require.Greater(t, l.serve(time.Minute), checkpoint)
}

func TestAnUpgradeExpiresNoSubscription(t *testing.T) {
	l, checkpoint := newHeldLog(t, Version7)
	require.False(t, KnownAt(SetMaxHold, Version7))
	l.serve(2 * time.Hour)
	l.version = Version8
	require.Equal(t, checkpoint, l.serve(time.Minute))
	require.Zero(t, l.DescribeRetention().GetMaxHoldMillis())

	require.NoError(t, l.setMaxHold(time.Hour, false))
	require.Equal(t, checkpoint, l.serve(58*time.Minute), "its age counts from the upgrade")
	require.Greater(t, l.serve(3*time.Minute), checkpoint)
}

func TestAClusterWithNoLimitGetsOneThatGivesEverySubscriptionThreeDays(t *testing.T) {
	l, checkpoint := newHeldLog(t, Version8)
	require.NoError(t, l.setMaxHold(0, false))
	l.serve(2 * time.Hour)
	l.version = Version9
	require.Equal(t, checkpoint, l.serve(time.Minute))
	require.Equal(t, (feeds.DefaultMaxHold + 2*time.Hour).Milliseconds(), l.DescribeRetention().GetMaxHoldMillis())

	l, _ = newHeldLog(t, Version8)
	require.NoError(t, l.setMaxHold(time.Hour, false))
	l.version = Version9
	l.serve(time.Minute)
	require.Equal(t, time.Hour.Milliseconds(), l.DescribeRetention().GetMaxHoldMillis(), "one that was set stays")
}

func TestANewClusterThatBeganAtVersion7HasTheLimit(t *testing.T) {
	l := newLogAt(t, Version7)
	l.serve(time.Second)
	l.version = Version8
	l.serve(time.Second)
	require.Equal(t, feeds.DefaultMaxHold.Milliseconds(), l.DescribeRetention().GetMaxHoldMillis())
}

func TestAClosedClusterAgesNoCheckpoint(t *testing.T) {
	l, _ := newHeldLog(t, Newest)
	l.serve(time.Minute)
	held := l.subscription("s").GetHeldMillis()
	l.Refound(l.SafeFloors(Floors{}, time.UnixMilli(l.now)), Founding{}, time.UnixMilli(l.now))
	l.serve(time.Hour)
	require.Equal(t, held, l.subscription("s").GetHeldMillis())
}
