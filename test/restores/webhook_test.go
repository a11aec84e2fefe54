package restores

import (
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/test/harness"
	"quarry.example/quarry/storefeed"
)

// The receiver has had more than the backup knows, and in a trial it still has its live sink.
func TestAWebhookGetsNothingFromABackupsCheckpointUnasked(t *testing.T) { restoreASink(t, false) }

// A folder knows how far it went, whatever its reader has left.
func TestAFolderGetsNothingAgainAfterARestore(t *testing.T) { restoreASink(t, true) }

func restoreASink(t *testing.T, inFolder bool) {
	t.Parallel()
	old, oldFeed, oldStore := harness.StartFed(t, "", 1, harness.Inheriting)
	old.Quarry("subscription", "create", "out")
	to := harness.ToWebhook(t, func([]byte) int { return http.StatusOK })
	if inFolder {
		to = harness.ToFolder(t)
	}
	running := old.StartSink(to)
	to.AwaitMarkers(t, oldStore.Timestamp())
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
	var last region.Timestamp
	for _, arrival := range to.Read()[0] {
		last = max(last, arrival.Resolved)
	}
	if inFolder {
		dir, err := url.Parse(to.Flags[1])
		require.NoError(t, err)
		files, err := filepath.Glob(filepath.Join(dir.Path, "[0-9]*"))
		require.NoError(t, err)
		for _, name := range files[1:] {
			require.NoError(t, os.Remove(name))
		}
	}
	var word []string
	if !inFolder {
		_, await := c.SinkLog(to.Flags...)
		await("give --after its last marker")
		word = append(word, fmt.Sprint("--after=", last))
	}

	before := to.Read()[0]
	running = c.StartSink(to, word...)
	to.AwaitMarkers(t, store.Put(nil, []byte("c")))
	require.NoError(t, running.Process.Kill())
	c.StartSink(to)
	for _, arrival := range to.AwaitMarkers(t, store.Put(nil, []byte("d")))[0][len(before):] {
		require.Greater(t, max(arrival.Timestamp, arrival.Resolved), last)
	}
}
