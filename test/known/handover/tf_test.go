//go:build known

package cases

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

func (k *cluster) reset() { k.t.Log(k.mustRun("reset-range", "--all", "--yes")) }

// leftOver moves key's region, and kills the giver before it has deleted its copy.
func (k *cluster) leftOver(key string, from, to uint64) {
	k.linkTo(to).losesAnswers.Store(true)
	k.mustRun("order", "move", k.id(key), fmt.Sprint(from), fmt.Sprint(to))
	k.nodes[from].kill()
}

func (k *cluster) drainAndRemove(id uint64) {
	k.mustRun("store", "drain", fmt.Sprint(id))
	k.eventually("the store is removed", func() bool { _, err := k.run("store", "remove", fmt.Sprint(id)); return err == nil })
}

func staleCopyTakenBack(t *testing.T, inTransit bool) {
	k := newCluster(t, 1)
	k.startNode(1, "-first").put("a", "old")
	k.startNode(2)
	k.startNode(3)
	k.startNode(4)
	begin := k.now()
	k.leftOver("a", 1, 2)
	k.mustRun("order", "move", k.id("a"), "2", "3")
	k.drainAndRemove(2)
	commit := k.nodes[3].put("a", "new")

	way := k.linkTo(4)
	if way.losesParcels.Store(true); inTransit {
		k.mustRun("order", "move", k.id("a"), "3", "4", "--no-wait")
		k.eventually("the region is on its way", func() bool { return way.lost.Load() > 0 })
	}
	k.reset()
	k.nodes[1].start()
	var body string
	if within(8*time.Second, func() bool { _, body = k.nodes[1].get("a"); return body == "old" }) {
		t.Errorf("GET gives %q, which was overwritten. No key was given up. The map has %s", body, describe(k.at("a")))
	}
	status, _ := k.nodes[1].request(http.MethodPut, "b", "confirmed")
	k.startFeed()
	feed := k.follow(k.ctx, client.SubscribeOptions{After: begin})
	if err := feed.reaches(k.now(), 8*time.Second); err == nil && feed.changes["a"][commit] == "" {
		t.Errorf("a feed resolved to %d without the write at %d", feed.resolved, commit)
	}
	way.losesParcels.Store(false)
	time.Sleep(5 * time.Second)
	if got, body := k.nodes[4].get("b"); status == http.StatusOK && body != "confirmed" {
		t.Errorf("a confirmed write is gone: GET gives %d %q. The map has %s", got, body, describe(k.at("b")))
	}
	t.Log(k.nodes[4].get("a"))
}

func TestTF1_AnOldCopyIsNotTakenBackWhileAnotherStoreNamesTheKeys(t *testing.T) {
	staleCopyTakenBack(t, true)
}
func TestTF1_Control(t *testing.T) { staleCopyTakenBack(t, false) }

// wrongReport has store 3 claim some keys.
func (k *cluster) wrongReport(claimed region.Range) {
	c := k.connect()
	id, err := c.AllocateIDs(k.ctx, 1)
	must(k.t, err)
	reporter := c.NewReporter(client.ReporterConfig{})
	defer reporter.Close()
	wrong := region.Region{ID: id, Range: claimed, Epoch: region.Epoch{Version: 50}, Leader: 3, Term: 1, Peers: []uint64{3}}
	must(k.t, reporter.Announce([]region.Report{{Region: wrong}}, 0))
	k.eventually("the wrong report is saved", func() bool { return k.at(string(claimed.Start)).ID == id })
}

func wrongReportDuringAMove(t *testing.T, wrong bool) {
	k := newCluster(t, 1)
	k.startNode(1, "-first").put("a", "confirmed")
	k.startNode(2)
	k.startNode(3)
	way := k.linkTo(2)
	way.losesParcels.Store(true)
	k.mustRun("order", "move", k.id("a"), "1", "2", "--no-wait")
	k.eventually("the region is on its way", func() bool { return way.lost.Load() > 0 })
	k.nodes[2].kill()
	k.awaitDown(2)
	k.nodes[1].kill()
	t.Log(k.mustRun("store", "remove", "2"))
	if wrong {
		k.wrongReport(keys("x", "y"))
	}
	k.nodes[1].start()
	time.Sleep(3 * time.Second)
	k.reset()
	var status int
	var body string
	if !within(10*time.Second, func() bool { status, body = k.nodes[1].get("a"); return body == "confirmed" }) {
		t.Errorf("the only copy is gone: GET gives %d %q\n%s\n%s", status, body, k.mustRun("scan"), k.mustRun("stores"))
	}
}

func TestTF2_AWrongReportDeletesNoOnlyCopy(t *testing.T) { wrongReportDuringAMove(t, true) }
func TestTF2_Control(t *testing.T)                       { wrongReportDuringAMove(t, false) }
