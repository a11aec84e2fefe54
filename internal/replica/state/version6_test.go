package state

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/server/internal/replica/state/feeds"
)

func TestUnderVersion6NoPartRecoversFromExpiryByItself(t *testing.T) {
	for version, apart := range map[Version]bool{Version6: false, Version7: true} {
		l, w := newLogAt(t, version), &sharer{id: 1}
		require.NoError(t, l.createInParts("", "a", "a", ""))
		l.serve(time.Minute)
		w.renew(l)
		require.NoError(t, l.message(SaveSubscription, &quarryv1.SaveSubscriptionRequest{
			Release: true, Subscription: &quarryv1.Subscription{Name: "s", FencingToken: w.tokens[1], HistoryExpired: true},
		}))
		require.NoError(t, l.save(saving{token: w.tokens[1], checkpoint: l.allocate(AllocateTimestamps, 1)}))
		require.Equal(t, !apart, l.subscription("s").GetHistoryExpired(), "version %d", version)
	}
}

func TestUnderVersion6OneCallerMayHaveMostSubscriptions(t *testing.T) {
	l := newLogAt(t, Version6)
	for i := range feeds.MaxSubscriptions/2 + 2 {
		require.NoError(t, l.message(SaveSubscription, &quarryv1.SaveSubscriptionRequest{Caller: "ann", Subscription: &quarryv1.Subscription{Name: fmt.Sprint(i)}}))
	}
}
