package server_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/changelog"
	"quarry.example/quarry/server/internal/feed/server"
)

func TestAStartThatOnlyTheClockHasReachedIsRefused(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.now = later(w.now, -time.Minute)
	w.serve(changelog.Limits{})
	// The world's timestamps stand still, so the first is waited for in vain.
	for _, ahead := range []time.Duration{time.Second, 16 * time.Second} {
		_, err := w.client.Subscribe(w.ctx, client.SubscribeOptions{After: later(w.last(), ahead)})
		require.ErrorContains(t, err, "in the future")
	}
}

// notedClock is a metadata service that remembers the timestamp that it last gave.
type notedClock struct {
	*client.Client
	last *atomic.Uint64
}

func (c notedClock) Timestamp(ctx context.Context) (region.Timestamp, error) {
	now, err := c.Client.Timestamp(ctx)
	for old := c.last.Load(); old < uint64(now) && !c.last.CompareAndSwap(old, uint64(now)); {
		old = c.last.Load()
	}
	return now, err
}

func TestAStartFromAFastClockIsAcceptedOnceItIsReached(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	clock := notedClock{w.client, new(atomic.Uint64)}
	w.serveWith(server.Config{Cluster: clock, Stores: w})
	now, err := w.client.Timestamp(w.ctx)
	require.NoError(t, err)
	after := later(now, time.Second)
	w.follow(client.SubscribeOptions{After: after})
	require.GreaterOrEqual(t, clock.last.Load(), uint64(after), "a write that began now would be left out")
}
