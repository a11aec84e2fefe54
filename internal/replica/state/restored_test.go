package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/server/internal/replica/state/counters"
)

// newRestoredLog has a subscription with a TTL of 100 s, which got as far as consumed in a life that is lost.
func newRestoredLog(t *testing.T) (l *log, checkpoint, consumed uint64) {
	l = newLog(t)
	require.NoError(t, l.message(SetRetention, &quarryv1.SetRetentionRequest{WindowMillis: 10_000}))
	require.NoError(t, l.save(saving{ttl: 100 * time.Second}))
	l.now += time.Hour.Milliseconds()
	consumed = uint64(counters.TimestampAt(l.now))
	l.now += time.Hour.Milliseconds()
	l.Refound(Floors{Timestamp: counters.TimestampAt(l.now)}, Founding{Vouched: true, KeepFeeds: true}, time.UnixMilli(l.now))
	l.reload()
	require.Greater(t, l.DescribeRetention().GetRestoredAt(), consumed)
	return l, l.subscription("s").GetCheckpoint(), consumed
}

// fail is one run of a subscriber whose feed ends at once.
func (l *log) fail(reportsExpiry bool) {
	require.NoError(l, l.save(saving{}))
	require.NoError(l, l.save(saving{resume: 1}))
	require.NoError(l, l.message(SaveSubscription, &quarryv1.SaveSubscriptionRequest{
		Subscription: &quarryv1.Subscription{Name: "s", FencingToken: 1, HistoryExpired: reportsExpiry}, Release: true,
	}))
}

func TestARestartingSubscriberRenewsNothingAfterARestore(t *testing.T) {
	for _, reportsExpiry := range []bool{false, true} {
		l, checkpoint, consumed := newRestoredLog(t)
		for second := range 100 {
			l.fail(reportsExpiry)
			if point := l.serve(time.Second); reportsExpiry && second >= 10 {
				require.Greater(t, point, consumed)
			} else {
				require.LessOrEqual(t, point, checkpoint)
			}
		}
		l.serve(2 * time.Second)
		require.Nil(t, l.subscription("s"))
		require.Zero(t, l.DescribeRetention().GetRestoredAt())
	}
}

func TestASubscriberThatGotFurtherGoesOnAfterARestore(t *testing.T) {
	l, _, consumed := newRestoredLog(t)
	l.serve(90 * time.Second)
	l.fail(true)
	require.True(t, l.subscription("s").GetHistoryExpired())
	l.serve(9 * time.Second)
	require.NoError(t, l.save(saving{token: 1, checkpoint: consumed}))
	require.False(t, l.subscription("s").GetHistoryExpired())
	require.Equal(t, consumed, l.serve(99*time.Second))
}

func TestACheckpointThatRetentionHasPassedNeverHoldsItAgain(t *testing.T) {
	l, _, consumed := newRestoredLog(t)
	l.fail(true)
	point := l.serve(20 * time.Second)
	require.NoError(t, l.save(saving{token: 1, checkpoint: consumed}))
	require.Greater(t, l.serve(5*time.Second), point)
}

func TestHistoryFromBeforeARestoreIsInDoubtUntilSomeoneVouches(t *testing.T) {
	l, _, consumed := newRestoredLog(t)
	doubt := func() uint64 {
		l.reload()
		return l.DescribeRetention().GetDoubtfulUntil()
	}
	require.Equal(t, l.DescribeRetention().GetRestoredAt(), doubt())
	require.NoError(t, l.message(SetRetention, &quarryv1.SetRetentionRequest{LostPoint: consumed}))
	require.Equal(t, consumed, doubt())
	l.Refound(Floors{}, Founding{Vouched: true, KeepFeeds: true}, time.UnixMilli(l.now))
	require.Greater(t, doubt(), consumed, "the word was given for another loss")
	require.Error(t, newLog(t).message(SetRetention, &quarryv1.SetRetentionRequest{LostPoint: consumed}))
}

func TestVersion9TakesBackAnEarlierWordOnALostPoint(t *testing.T) {
	l := newLogAt(t, Version8)
	l.serve(time.Second)
	l.feeds.NoteLoss(l.counters.LastTimestamp + 1000)
	require.NoError(t, l.message(SetRetention, &quarryv1.SetRetentionRequest{LostPoint: 1}))
	require.Less(t, l.DescribeRetention().GetDoubtfulUntil(), l.DescribeRetention().GetRestoredAt())
	l.version = Version9
	l.allocate(AllocateIDs, 1)
	require.Equal(t, l.DescribeRetention().GetRestoredAt(), l.DescribeRetention().GetDoubtfulUntil())
}
