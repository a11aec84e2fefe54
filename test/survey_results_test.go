package test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
)

func TestASurveyThatAnotherFinishesShowsItsLosses(t *testing.T) {
	t.Parallel()
	c, store := startCluster(t, alone), new(copies)
	c.runHolder(1, store)
	store.joining.Lock()
	overtake := sync.OnceFunc(func() {
		store.joining.Unlock()
		c.quarry("survey", "--give-up-keys")
	})
	status, err := c.Client.Survey(t.Context(), client.SurveyConfig{OnStatus: func(client.SurveyStatus) { overtake() }})
	require.NoError(t, err)
	require.NotNil(t, status.Plan)
	require.Equal(t, 1, status.Plan.Lost)
}

func TestADiskFromDuringASurveyGetsNoGrantAgain(t *testing.T) {
	t.Parallel()
	c, first := startCluster(t, alone), new(copies)
	stop := c.runHolder(1, first)
	c.quarry("survey", "--give-up-keys")
	require.Eventually(t, func() bool { return first.Standing().Plan.Generation != 0 }, patience, 10*time.Millisecond)
	stop()
	require.Len(t, first.plans[0].Grants, 1)

	old := &copies{standing: client.Standing{Cluster: first.standing.Cluster, Survey: first.standing.Survey, Paused: true}}
	c.runHolder(1, old)
	require.Eventually(t, func() bool { return old.Standing().Plan.Generation != 0 }, patience, 10*time.Millisecond)
	require.Empty(t, old.plans[0].Grants)
}

func TestTheAdviceToNameMoreStoresKeepsTheFeeds(t *testing.T) {
	t.Parallel()
	o := &owners{t: t}
	c := restored(t, startCluster(t, alone).backup())
	o.now.Store(c)
	for id := range uint64(2) {
		require.NoError(t, c.newClient(c.Endpoints()...).RegisterStore(t.Context(), client.Store{ID: id + 1, Address: "store.invalid:1", InheritsExpiry: true}))
	}
	_, refusal := o.try("survey", "--stores=1", "--keep-feeds")
	code, printed := o.follow(refusal)
	require.Zero(t, code, printed)
	// This is refused unless feeds were kept.
	c.quarry("subscription", "retention", "--lost-point=10m")
}
