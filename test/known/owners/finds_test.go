//go:build known

package cases

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

func (p *process) tail() string {
	log, _ := os.ReadFile(p.log)
	lines := strings.Split(strings.TrimSpace(string(log)), "\n")
	return strings.Join(lines[max(len(lines)-4, 0):], "\n")
}

// outdate has store 1 come back from an old copy of its folder, after change has taken its keys elsewhere.
func (k *cluster) outdate(change func()) *process {
	stale := k.startNode(1, "-first")
	stale.put("a", "old")
	stale.put("x", "old")
	k.startNode(2)
	k.startNode(3)
	stale.kill()
	must(k.t, os.CopyFS(stale.folder+"-old", os.DirFS(stale.folder)))
	stale.start()
	time.Sleep(2 * time.Second)
	change()
	stale.kill()
	must(k.t, os.RemoveAll(stale.folder))
	must(k.t, os.Rename(stale.folder+"-old", stale.folder))
	stale.start()
	time.Sleep(3 * time.Second)
	return stale
}

func givenUp(t *testing.T, mode string) {
	k := newCluster(t, 1)
	k.startFeed()
	var commit region.Timestamp
	stale := k.outdate(func() { k.mustRun("order", "move", k.id("a"), "1", "3") })
	before := k.now()
	live := k.follow(k.ctx, client.SubscribeOptions{After: before})
	commit = k.nodes[3].put("x", "new")
	must(t, live.reaches(commit, patience))
	k.nodes[3].kill()
	if mode == "reset first" || mode == "no stale" {
		k.mustRun("reset-range", "--all", "--yes")
	}
	if mode == "no stale" {
		stale.kill()
		must(t, os.RemoveAll(stale.folder))
		stale.args = stale.args[1:]
		stale.start()
	}
	k.awaitDown(3)
	k.mustRun("store", "remove", "3", "--give-up-keys")
	if mode == "reset last" {
		k.mustRun("reset-range", "--all", "--yes")
		k.mustRun("store", "remove", "3", "--give-up-keys")
	}
	k.startPlanner("--peers", "1")
	var status int
	var body string
	within(40*time.Second, func() bool { status, body = k.nodes[2].get("x"); return status == 200 || status == 404 })
	t.Logf("GET x: %d %q", status, body)
	now := k.now()
	if err := live.reaches(now, 15*time.Second); !errors.Is(err, client.ErrExpired) {
		t.Errorf("the live subscriber has x=new, the store has %q, and its error is %v", body, err)
	}
	k.startFeed()
	time.Sleep(time.Second)
	for _, p := range k.feeds[:1] {
		p.kill()
	}
	time.Sleep(5 * time.Second)
	late := k.follow(k.ctx, client.SubscribeOptions{After: before})
	if err := late.reaches(now, 15*time.Second); !errors.Is(err, client.ErrExpired) {
		t.Errorf("a subscriber from before the write at %d is resolved to %d with %v, and its error is %v", commit, late.resolved, late.changes, err)
	}
}

func TestTP1_ResetThenGiveUp(t *testing.T)    { givenUp(t, "reset first") }
func TestTP1_GiveUpThenReset(t *testing.T)    { givenUp(t, "reset last") }
func TestTP1_ControlNoOldFolder(t *testing.T) { givenUp(t, "no stale") }

// A reset comes while a piece is on its way to a store that is paused.
func movingPiece(t *testing.T, staleRuns bool) {
	k := newCluster(t, 1)
	stale := k.outdate(func() {
		k.mustRun("order", "move", k.id("a"), "1", "2")
		k.mustRun("order", "split", k.id("a"), "m")
	})
	k.nodes[2].put("a", "new")
	if !staleRuns {
		stale.kill()
	}
	k.catchRelease("a", 2, 3)
	// The giver is paused too, or its other piece would keep the old copy out.
	k.nodes[2].signal(syscall.SIGSTOP)
	k.mustRun("reset-range", "--all", "--yes")
	time.Sleep(4 * time.Second)
	k.nodes[2].signal(syscall.SIGCONT)
	k.nodes[3].signal(syscall.SIGCONT)
	time.Sleep(3 * time.Second)
	if !k.nodes[3].running() {
		t.Fatal("the taker has exited: ", k.nodes[3].cmd.ProcessState, "\n", k.nodes[3].tail())
	}
	var body string
	if !within(40*time.Second, func() bool { _, body = k.nodes[2].get("a"); return body == "new" }) {
		t.Errorf("GET gives %q\n%s\n%s\n%s\n%s", body, k.mustRun("scan"), k.mustRun("stores"), k.nodes[2].tail(), k.nodes[3].tail())
		k.mustRun("reset-range", "--all", "--yes")
		t.Log("a second reset mends it: ", within(15*time.Second, func() bool { _, body = k.nodes[2].get("a"); return body == "new" }))
	}
}

func TestTP3_MovingPiece(t *testing.T)      { movingPiece(t, true) }
func TestTP3_ControlNoOldCopy(t *testing.T) { movingPiece(t, false) }

// The node with -first has lost its folder, and the backup is from before the other store.
func firstAfterRestore(t *testing.T, early bool) {
	k := newCluster(t, 1)
	k.mustRun("backup", k.dir+"/backup")
	k.startNode(1, "-first")
	k.startNode(2)
	k.mustRun("order", "move", k.id("x"), "1", "2")
	k.nodes[2].put("x", "confirmed")
	if !early {
		k.mustRun("backup", k.dir+"/backup")
	}
	k.restore(k.dir + "/backup")
	must(t, os.RemoveAll(k.nodes[1].folder))
	k.nodes[1].start()
	time.Sleep(3 * time.Second)
	k.nodes[2].start()
	var status int
	var body string
	if !within(20*time.Second, func() bool { status, body = k.nodes[2].get("x"); return body == "confirmed" }) {
		t.Errorf("GET gives %d %q\n%s\n%s", status, body, k.mustRun("scan"), k.nodes[2].tail())
	}
}

func TestTP4_FirstAfterARestore(t *testing.T) { firstAfterRestore(t, true) }
func TestTP4_ControlLaterBackup(t *testing.T) { firstAfterRestore(t, false) }

// catchRelease moves the region of key, and freezes its taker once the giver has released it. The data make the parcel slow.
func (k *cluster) catchRelease(key string, from, to uint64) {
	for i := range 24 {
		k.nodes[from].put(fmt.Sprint(key, "-", i), strings.Repeat("v", 1<<20))
	}
	k.mustRun("order", "move", k.id(key), fmt.Sprint(from), fmt.Sprint(to), "--no-wait")
	quick := &http.Client{Timeout: 80 * time.Millisecond}
	k.eventually("the giver releases it", func() bool {
		response, err := quick.Get("http://" + k.nodes[from].http + "/keys/" + key)
		if err == nil {
			response.Body.Close()
		}
		return err != nil && len(k.at(key).Peers) == 2
	})
	k.nodes[to].signal(syscall.SIGSTOP)
	time.Sleep(time.Second)
	if status, _ := k.nodes[from].get(key); status == 200 || k.at(key).Leader != from {
		k.t.Fatal("harness: the move was not caught")
	}
}

func (k *cluster) restore(backup string) {
	for _, p := range append(k.feeds, k.replicas...) {
		p.kill()
	}
	for _, p := range k.nodes {
		p.kill()
	}
	k.Close()
	p := k.server("meta")
	k.mustRun("restore", backup, "--data", p.folder, "--yes")
	k.replicas = []*process{p.start()}
	k.found()
}
