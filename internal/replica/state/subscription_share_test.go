package state

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/server/internal/replica/state/feeds"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

func TestOneSubscriberLeavesNamesForOthers(t *testing.T) {
	l := newLogAt(t, rules.Version7)
	create := func(caller string, name any) error {
		return l.message(SaveSubscription, &quarryv1.SaveSubscriptionRequest{Caller: caller, Subscription: &quarryv1.Subscription{Name: fmt.Sprint(name)}})
	}
	for i := range feeds.MaxSubscriptions / 2 {
		require.NoError(t, create("greedy", i))
	}
	require.ErrorContains(t, create("greedy", "more"), "left for others")
	require.NoError(t, create("greedy", 0))
	require.NoError(t, create("modest", "one"))
	require.NoError(t, create("", "another"))
}

func TestASubscriptionKeepsItsIDAndPassesItToNoOther(t *testing.T) {
	l := newLogAt(t, rules.Version6)
	save := func() uint64 {
		require.NoError(t, l.message(SaveSubscription, &quarryv1.SaveSubscriptionRequest{Subscription: &quarryv1.Subscription{Name: "s"}}))
		l.reload()
		page, _ := l.Subscriptions("", 1, l.now)
		return page[0].GetId()
	}
	ids := []uint64{save()}
	l.version = rules.Version7
	require.Equal(t, []uint64{0, 0}, append(ids, save()))
	for range 2 {
		require.NoError(t, l.message(DropSubscription, &quarryv1.DropSubscriptionRequest{Name: "s"}))
		id := save()
		require.NotContains(t, ids, id)
		require.Equal(t, id, save())
		ids = append(ids, id)
	}
}
