//go:build known

package cases

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// surround gives a store regions on both sides of x. With long keys, its record is joined into one, as with 257 regions.
func (k *cluster) surround(store string, keyBytes int) {
	k.mustRun("order", "split", k.id("x"), "w", "y")
	for _, side := range []string{"a", "z"} {
		k.mustRun("order", "move", k.id(side), "1", store)
		args := []string{"order", "split", k.id(side)}
		for c := 'b'; c < 'h'; c++ {
			args = append(args, fmt.Sprintf("%s%c%s", side, c, strings.Repeat("k", keyBytes)))
		}
		k.mustRun(args...)
	}
}

func (k *cluster) giveUp(store uint64) {
	k.awaitDown(store)
	k.mustRun("store", "remove", fmt.Sprint(store), "--give-up-keys")
}

// replayX returns the error of a feed of x from a timestamp until now.
func (k *cluster) replayX(after region.Timestamp) error {
	k.eventually("x is served", func() bool { _, body := k.nodes[1].get("x"); return body == "old" })
	k.server("feed").start()
	k.eventually("the feed server is listed", func() bool { listed, _ := k.FeedServers(k.ctx); return len(listed) > 0 })
	ctx, cancel := context.WithTimeout(k.ctx, time.Minute)
	defer cancel()
	now := k.now()
	feed, err := k.Subscribe(ctx, client.SubscribeOptions{After: after, Range: k.at("x").Range})
	for batch := (client.Batch{}); err == nil && batch.Resolved < now; {
		batch, err = feed.Next()
	}
	return err
}

// The cluster was restored once, which lost nothing. Then x goes from store 1 by 2 to 3, which is given up, and both old folders start.
func onceRestored(t *testing.T, keyBytes int) {
	k := newCluster(t, 1)
	first := k.startNode(1, "-first")
	k.mustRun("backup", k.dir+"/backup")
	k.restore(k.dir + "/backup")
	first.start()
	second, owner := k.startNode(2), k.startNode(3)
	k.eventually("a write", func() bool { status, _ := first.request("PUT", "x", "old"); return status == 200 })
	k.surround("3", keyBytes)
	first.keepFolder()
	k.mustRun("order", "move", k.id("x"), "1", "2")
	second.keepFolder()
	k.mustRun("order", "move", k.id("x"), "2", "3")
	owner.kill()
	k.mustRun("reset-range", "--all", "--yes")
	k.giveUp(3)
	first.putBack()
	k.eventually("the old folder serves", func() bool { _, body := first.get("x"); return body == "old" })
	first.put("x", "confirmed")
	second.putBack()
	time.Sleep(5 * time.Second)
	if _, body := first.get("x"); body != "confirmed" {
		t.Errorf("x is %q", body)
	}
}

func TestUA1_ASecondOldFolderHidesNoWriteLongAfterARestore(t *testing.T) { onceRestored(t, 900) }
func TestUA1_Control(t *testing.T)                                       { onceRestored(t, 1) }

// x goes from store 1 to 2, and after the backup to 3, which is given up. An old folder of 1 starts before or after a reset.
func wentOn(t *testing.T, late bool) {
	k := newCluster(t, 1)
	first := k.startNode(1, "-first")
	first.put("x", "old")
	second, owner := k.startNode(2), k.startNode(3)
	first.keepFolder()
	k.mustRun("order", "move", k.id("x"), "1", "2")
	k.mustRun("backup", k.dir+"/backup")
	k.mustRun("order", "move", k.id("x"), "2", "3")
	before := k.now()
	owner.put("x", "new")
	time.Sleep(2 * time.Second)
	k.restore(k.dir + "/backup")
	if second.start(); !late {
		first.putBack()
	}
	k.giveUp(3)
	if k.mustRun("reset-range", "--all", "--yes"); late {
		k.eventually("store 2 answers the roll call", func() bool { return !k.store(2).Awaited })
		first.putBack()
	}
	if err := k.replayX(before); !errors.Is(err, client.ErrExpired) {
		t.Errorf("a feed from before the lost write has the error %v", err)
	}
}

func TestUG1_AnOldFolderThatStartsAfterAResetHidesNoLossFromFeeds(t *testing.T) { wentOn(t, true) }
func TestUG1_Control(t *testing.T)                                              { wentOn(t, false) }

// Store 2 is given up, and store 1 restarts across a reset before those keys are made anew.
func resetAfterAGiveUp(t *testing.T, keyBytes int) {
	k := newCluster(t, 1)
	first, second := k.startNode(1, "-first"), k.startNode(2)
	k.surround("2", keyBytes)
	second.kill()
	k.giveUp(2)
	time.Sleep(3 * time.Second)
	before := k.now()
	first.put("x", "old")
	first.kill()
	k.mustRun("reset-range", "--all", "--yes")
	first.start()
	if err := k.replayX(before); err != nil {
		t.Errorf("the feed of keys that lost nothing: %v", err)
	}
}

func TestUG4_AResetAfterAGiveUpExpiresNoOtherFeed(t *testing.T) { resetAfterAGiveUp(t, 900) }
func TestUG4_Control(t *testing.T)                              { resetAfterAGiveUp(t, 1) }
