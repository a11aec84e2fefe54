//go:build known

package cases

import (
	"context"
	"errors"
	"os"
	"testing"
	"time"

	"quarry.example/quarry/client"
)

// The keys go from store 1 to 2. Store 2 comes back on a folder from before that, or stays away. After a reset, an old folder of 1 serves them.
func ownOldFolder(t *testing.T, comesBack bool) {
	k := newCluster(t, 1)
	first := k.startNode(1, "-first")
	first.put("x", "old")
	owner := k.startNode(2)
	first.keepFolder()
	owner.keepFolder()
	k.mustRun("order", "move", k.id("x"), "1", "2")
	before := k.now()
	commit := owner.put("x", "new")
	owner.kill()
	k.mustRun("reset-range", "--all", "--yes")
	if comesBack {
		owner.putBack()
		k.eventually("store 2 answers the roll call", func() bool { return !k.store(2).Awaited })
		owner.kill()
	}
	must(t, os.RemoveAll(owner.folder))
	first.putBack()
	k.awaitDown(2)
	k.mustRun("store", "remove", "2", "--give-up-keys")
	k.eventually("the old folder serves", func() bool { _, body := first.get("x"); return body == "old" })

	k.server("feed").start()
	k.eventually("the feed server is listed", func() bool { listed, _ := k.FeedServers(k.ctx); return len(listed) > 0 })
	ctx, cancel := context.WithTimeout(k.ctx, time.Minute)
	defer cancel()
	feed, err := k.Subscribe(ctx, client.SubscribeOptions{After: before})
	for batch := (client.Batch{}); err == nil && batch.Resolved < commit; {
		batch, err = feed.Next()
	}
	if !errors.Is(err, client.ErrExpired) {
		t.Errorf("a feed from before the lost write has the error %v", err)
	}
}

func TestTX7_AStoresOwnOldFolderHidesNoLossFromFeeds(t *testing.T) { ownOldFolder(t, true) }
func TestTX7_Control(t *testing.T)                                 { ownOldFolder(t, false) }
