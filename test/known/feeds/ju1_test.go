//go:build known

package cases

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/server/test/harness"
)

// A sink of v0.8.0 saves no bookmark, for which an empty one stands.
func TestJU1_AFolderOfTheLastReleaseThatWentBackToBeforeItsFirstMarkerIsRefused(t *testing.T) {
	sendToACopy(t, func(c *harness.Rig) {
		resumed, err := c.Client.ResumeSubscription(t.Context(), "out")
		require.NoError(t, err)
		save := resumed.Renewal(resumed.FencingToken, resumed.Checkpoint)
		save.Bookmark = []byte{0}
		require.NoError(t, harness.ErrorOf(c.Client.RenewSubscription(t.Context(), save)))
	})
}

func TestJU1_Control(t *testing.T) { sendToACopy(t, func(*harness.Rig) {}) }

// sendToACopy requires that a sink stops at a copy of its folder which lacks a change.
func sendToACopy(t *testing.T, prepare func(c *harness.Rig)) {
	c, _, store := harness.StartFed(t, "", 1)
	c.Quarry("subscription", "create", "out")
	dir, copied := filepath.Join(t.TempDir(), "changes"), filepath.Join(t.TempDir(), "copy")
	send := func() {
		running, _ := c.SinkLog("--to", dir)
		written := store.Put(nil, []byte("k"))
		require.Eventually(t, func() bool { return c.Checkpoint() >= written }, harness.Patience, 10*time.Millisecond)
		require.NoError(t, running.Process.Kill())
		_ = running.Wait()
	}
	send()
	for _, name := range []string{".id", ".subscription"} {
		require.NoError(t, os.CopyFS(filepath.Join(copied, name), os.DirFS(filepath.Join(dir, name))))
	}
	prepare(c)
	running, _ := c.SinkLog("--to", copied)
	written, ended := store.Put(nil, []byte("k")), make(chan struct{})
	go func() { _ = running.Wait(); close(ended) }()
	defer func() { _ = running.Process.Kill(); <-ended }()
	require.Eventually(t, func() bool {
		select {
		case <-ended:
			return true
		default:
			return c.Checkpoint() >= written
		}
	}, harness.Patience, 10*time.Millisecond)
	require.Less(t, c.Checkpoint(), written, "markers have passed the change that the copy lacks")
}
