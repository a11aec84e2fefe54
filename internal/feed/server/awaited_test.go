package server_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/server/internal/feed/changelog"
)

func TestWhatAServerSkipsAtItsStartIsNotSavedAsCapturedAtOnce(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	first := w.serve(changelog.Limits{})
	w.awaitShards(1)
	first.stop()
	w.await("lapsing", func() bool {
		servers := w.directory().GetServers()
		return len(servers) == 1 && !servers[0].GetLeased()
	})
	stood := w.shards()[0].GetProgress().GetCaptured()
	w.mu.Lock()
	w.now = later(w.now, time.Hour)
	w.mu.Unlock()
	returned := uint64(w.last())

	w.serve(changelog.Limits{})
	var saved *quarryv1.CaptureProgress
	writeAndLook := func() *quarryv1.CaptureProgress {
		w.write(1, 1, 1)
		for _, shard := range w.shards() {
			saved = shard.GetProgress()
		}
		return saved
	}
	w.await("saving progress", func() bool { return writeAndLook().GetResumeAfter() > returned })
	require.Equal(t, stood, saved.GetCaptured())
	w.await("giving up on subscribers that do not come", func() bool { return writeAndLook().GetCaptured() > returned })
}
