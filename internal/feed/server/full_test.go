package server_test

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/changefeed/feedconn"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/wake"
)

func TestAFullServerFinishesTheLongValuesThatItHasBegun(t *testing.T) {
	w := newWorld(t)
	streams, _ := w.pauseInLongValues()
	listed, err := w.client.FeedDirectory(w.ctx)
	require.NoError(t, err)

	crowd, leave := context.WithCancel(w.ctx)
	defer leave()
	pool, news := feedconn.NewPool(crowd, nil), wake.NewSignal()
	for _, length := range []int{16_000, 1} {
		request := &quarryv1.SubscribeRequest{Range: &quarryv1.KeyRange{Start: bytes.Repeat([]byte("z"), length)}, After: uint64(w.last()), Direct: true}
		for err = nil; err == nil; {
			stream := pool.Stream(crowd, listed.GetServers()[0].GetAddress(), request, func(bool) { news.Raise() })
			for accepted := false; !accepted && err == nil; accepted, err = stream.State() {
				require.True(t, news.Wait(w.ctx, time.Second))
			}
			if refusal.Retryable(err) && refusal.From(err).Reason != refusal.Overloaded {
				err = nil // The machine has stalled, and the crowd has lost its connection.
			}
		}
		require.ErrorIs(t, err, refusal.Overloaded)
	}

	defer time.AfterFunc(2*time.Second, leave).Stop()
	var readers errgroup.Group
	for f, stream := range streams {
		readers.Go(func() error { return f.readFrom(stream, func() bool { return len(f.firsts) > 0 }) })
	}
	require.NoError(t, readers.Wait())
}
