package restores

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/test/harness"
	"quarry.example/quarry/storefeed"
)

// The receiver has had more than the backup knows, and in a trial it still has its live sink.
func TestAWebhookGetsNothingFromABackupsCheckpointUnasked(t *testing.T) {
	t.Parallel()
	old, oldFeed, oldStore := harness.StartFed(t, "", 1, harness.Inheriting)
	old.Quarry("subscription", "create", "out")
	to := harness.ToWebhook(t, func([]byte) int { return http.StatusOK })
	running := old.StartSink(to)
	to.AwaitMarkers(t, oldStore.Put(nil, []byte("a")))
	backup := backup(old)
	to.AwaitMarkers(t, oldStore.Put(nil, []byte("b")))
	require.NoError(t, running.Process.Kill())
	_ = running.Wait()
	oldStore.Stop()
	oldFeed.Kill()
	old.Replicas[0].Kill()
	c := harness.Restored(t, backup)
	store := c.StartNode(1, harness.Inheriting, func(n *harness.Node) { n.Versions = oldStore.Versions })
	c.Quarry("survey", "--stores=1", "--keep-feeds")
	store.Lead(storefeed.Handover{}, 2)
	require.NoError(t, harness.ErrorOf(c.StartFeed()))
	_, await := c.SinkLog(to.Flags...)
	await("give --after its last marker")

	var last region.Timestamp
	before := to.Read()[0]
	for _, arrival := range before {
		last = max(last, arrival.Resolved)
	}
	running = c.StartSink(to, fmt.Sprint("--after=", last))
	to.AwaitMarkers(t, store.Put(nil, []byte("c")))
	require.NoError(t, running.Process.Kill())
	c.StartSink(to)
	for _, arrival := range to.AwaitMarkers(t, store.Put(nil, []byte("d")))[0][len(before):] {
		require.Greater(t, max(arrival.Timestamp, arrival.Resolved), last)
	}
}
