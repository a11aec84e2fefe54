package restores

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/test/harness"
)

func TestASurveyThatAnotherFinishesShowsItsLosses(t *testing.T) {
	t.Parallel()
	c, store := harness.StartCluster(t, harness.Alone), new(copies)
	runHolder(c, 1, store)
	store.joining.Lock()
	overtake := sync.OnceFunc(func() {
		store.joining.Unlock()
		c.Quarry("survey", "--give-up-keys")
	})
	status, err := c.Client.Survey(t.Context(), client.SurveyConfig{OnStatus: func(client.SurveyStatus) { overtake() }})
	require.NoError(t, err)
	require.NotNil(t, status.Plan)
	require.Equal(t, 1, status.Plan.Lost)
}

func TestADiskFromDuringASurveyGetsNoGrantAgain(t *testing.T) {
	t.Parallel()
	c, first := harness.StartCluster(t, harness.Alone), new(copies)
	stop := runHolder(c, 1, first)
	c.Quarry("survey", "--give-up-keys")
	require.Eventually(t, func() bool { return first.Standing().Plan.Generation != 0 }, harness.Patience, 10*time.Millisecond)
	stop()
	require.Len(t, first.plans[0].Grants, 1)

	old := &copies{standing: client.Standing{Cluster: first.standing.Cluster, Survey: first.standing.Survey, Paused: true}}
	runHolder(c, 1, old)
	require.Eventually(t, func() bool { return old.Standing().Plan.Generation != 0 }, harness.Patience, 10*time.Millisecond)
	require.Empty(t, old.plans[0].Grants)
}

func TestTheAdviceToNameMoreStoresKeepsTheFeeds(t *testing.T) {
	t.Parallel()
	o := &harness.Owners{T: t}
	c := replace(harness.StartCluster(t, harness.Alone))
	o.Now.Store(c)
	for id := range uint64(2) {
		require.NoError(t, c.NewClient(c.Endpoints()...).RegisterStore(t.Context(), client.Store{ID: id + 1, Address: "store.invalid:1", InheritsExpiry: true}))
	}
	_, refusal := o.Try("survey", "--stores=1", "--keep-feeds")
	code, printed := o.Follow(refusal)
	require.Zero(t, code, printed)
	_, expired, err := c.Client.WholeAfter(t.Context())
	require.NoError(t, err)
	require.False(t, expired)
}
