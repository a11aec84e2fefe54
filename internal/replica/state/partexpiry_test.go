package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
)

func TestOnePartsExpiryCostsTheOthersNothing(t *testing.T) {
	const ttl = 20 * time.Minute
	l, w := newLog(t), &sharer{id: 1}
	require.NoError(t, l.createInParts("", "a", "a", ""))
	require.NoError(t, l.save(saving{ttl: ttl}))
	start := l.subscription("s").GetCheckpoint()
	l.serve(time.Minute)
	healthy := l.allocate(AllocateTimestamps, 1)
	expire := func() {
		w.renew(l)
		require.NoError(t, l.message(SaveSubscription, &quarryv1.SaveSubscriptionRequest{
			Release: true, Subscription: &quarryv1.Subscription{Name: "s", FencingToken: w.tokens[1], HistoryExpired: true},
		}))
	}
	expire()
	require.LessOrEqual(t, l.serve(9*time.Minute+30*time.Second), start, "for one window it can still be resumed")
	for range 3 {
		require.NoError(t, l.save(saving{token: w.tokens[0], checkpoint: healthy}))
		require.Equal(t, healthy, l.serve(ttl*3/4))
		require.True(t, l.subscription("s").GetHistoryExpired())
	}

	require.NoError(t, l.save(saving{token: w.tokens[1], checkpoint: healthy}))
	require.False(t, l.subscription("s").GetHistoryExpired())

	// A worker that only fails keeps nothing alive.
	for range 2 {
		expire()
		l.serve(ttl * 3 / 4)
	}
	require.Nil(t, l.subscription("s"))
}
