//go:build known

package cases

import (
	"os"
	"testing"
	"time"
)

func (k *cluster) reset() { k.t.Log(k.mustRun("reset-range", "--all", "--yes")) }

// No wrong report: an outdated copy's store restarts after a reset, while the true leader is down.
func restartForgets(t *testing.T, restart bool) {
	k := newCluster(t, 1)
	stale := k.startNode(1, "-first")
	stale.put("a", "old")
	k.startNode(2)
	stale.kill()
	must(t, os.CopyFS(stale.folder+"-old", os.DirFS(stale.folder)))
	stale.start()
	time.Sleep(2 * time.Second)
	k.mustRun("order", "move", k.id("a"), "1", "2")
	k.nodes[2].put("a", "new")
	stale.kill()
	must(t, os.RemoveAll(stale.folder))
	must(t, os.Rename(stale.folder+"-old", stale.folder))
	stale.start()
	time.Sleep(3 * time.Second)
	k.nodes[2].kill()
	k.reset()
	k.awaitDown(2)
	if restart {
		stale.kill()
		stale.start()
		time.Sleep(35 * time.Second) // The next roll call.
	}
	if _, body := stale.get("a"); body == "old" {
		t.Errorf("GET gives %q, which was overwritten", body)
	}
	if output, err := k.run("store", "remove", "2"); err == nil {
		t.Errorf("the store with the newest copy was removed without --give-up-keys: %s", output)
	}
}

func TestTI4_ARestartDoesNotMakeAnOutdatedCopyGood(t *testing.T) { restartForgets(t, true) }
func TestTI4_Control(t *testing.T)                               { restartForgets(t, false) }
