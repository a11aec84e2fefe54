package server_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/internal/feed/changelog"
)

func TestAResumeFencesTheSubscriberBefore(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.serve(changelog.Limits{})
	_, err := w.client.SaveSubscription(w.ctx, client.NamedSubscription{Name: "audit", Checkpoint: w.start})
	require.NoError(t, err)
	first, peeking := w.follow(client.SubscribeOptions{Name: "audit"}), w.follow(client.SubscribeOptions{Name: "audit", Peek: true})
	require.NoError(t, first.Checkpoint(w.ctx), "peeking fences nobody")
	second := w.follow(client.SubscribeOptions{Name: "audit", ManualCheckpoint: true})
	for range 2 {
		last := w.write(10, 10, 1)
		for _, f := range []*follower{peeking, second} {
			f.expect(last)
		}
	}
	require.ErrorIs(t, first.Checkpoint(w.ctx), client.ErrFenced)
	require.ErrorIs(t, first.step(), client.ErrFenced)
}
