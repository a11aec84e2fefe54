package server_test

import (
	"context"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/internal/feed/server"
)

func TestAChangeThatCannotBeDecodedEndsItsServerAndLeavesNoGap(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	s, err := server.Listen(server.Config{Cluster: stoppedClock{w.client, w}, Stores: w, Listen: "127.0.0.1:0", Dir: t.TempDir(), Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	running, end := context.WithCancelCause(context.Background())
	go func() { end(s.Run(w.ctx)) }()
	t.Cleanup(func() { <-running.Done() })
	f := w.follow(client.SubscribeOptions{})
	f.expect(w.write(1, 1, 10))

	w.mu.Lock()
	sound := w.newest.onChanges
	w.newest.onChanges = func(run []byte) { sound(run[1:]) }
	w.mu.Unlock()
	last := w.write(1, 1, 10)
	w.serve(tiny)
	f.expect(last)
	<-running.Done()
	require.ErrorContains(t, context.Cause(running), "cannot be decoded")
}
