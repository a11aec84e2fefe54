package feeds

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/probe"
	"quarry.example/quarry/server/test/harness"
)

// The last resolved timestamp that such a feed has given may be long behind the retention point.
func TestAQuestionBeginsWhereAFeedWithRareResolvedTimestampsHasBeenRead(t *testing.T) {
	t.Parallel()
	c, server, store := harness.StartFed(t, "", 1)
	feed, err := c.Client.Subscribe(t.Context(), client.SubscribeOptions{PreviousValues: true, ResolvedEvery: time.Hour})
	require.NoError(t, err)
	var reading sync.WaitGroup
	t.Cleanup(func() { reading.Wait(); _ = feed.Close() })
	given := feed.After()
	passAChange := func() {
		store.Put(nil, []byte("a"))
		for batch := (client.Batch{}); len(batch.Changes) == 0; given = max(given, batch.Resolved) {
			batch, err = feed.Next()
			require.NoError(t, err)
		}
	}
	await := func(wanted func(*quarryv1.Subscriber) bool) (resolved region.Timestamp) {
		require.Eventually(t, func() bool {
			all := probe.Feeds(t.Context(), []string{server.Addr}, nil, new(quarryv1.LagRequest))[0].Lag.GetSubscribers()
			return slices.ContainsFunc(all, func(s *quarryv1.Subscriber) bool { resolved = region.Timestamp(s.GetResolved()); return wanted(s) })
		}, harness.Patience, 50*time.Millisecond)
		return resolved
	}
	// The client passes on the first resolved timestamp that its server sends, and keeps the later ones.
	for range 3 {
		now := store.Timestamp()
		await(func(s *quarryv1.Subscriber) bool { return s.GetResolved() > uint64(now) })
		passAChange()
	}
	reading.Go(func() {
		for err := error(nil); err == nil; {
			_, err = feed.Next()
		}
	})
	// An earlier write to the key stays open, so the change is left out.
	require.NoError(t, store.Feed.Begin(2, []byte("b")))
	store.Timestamp()
	store.Put(nil, []byte("b"))
	require.Greater(t, await(func(s *quarryv1.Subscriber) bool { return s.GetState() == feedwire.StateUnanswered }), given)
}
