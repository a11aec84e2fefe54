//go:build known

package cases

import (
	"slices"
	"testing"
	"time"
)

// moveAfterARestore moves a region from store 1 to store 2 just after a restore. A giver of 94ca7c1 counts as having
// answered the roll call only after 30 s, and until then the taker refuses the region that it has released.
func moveAfterARestore(t *testing.T, oldGiver bool) {
	must(t, needOld())
	k := newCluster(t, 1, func(k *cluster, _ *process) {
		k.old = func(_ string, args []string) bool { return oldGiver && slices.Contains(args, "-first") }
	})
	giver, taker := k.startNode(1, "-first"), k.startNode(2)
	giver.put("a", "confirmed")
	k.mustRun("backup", k.dir+"/backup")
	k.restore(k.dir + "/backup")
	giver.start()
	taker.start()
	k.eventually("the stores are back", func() bool {
		_, body := taker.get("a")
		return body == "confirmed" && !k.store(2).Awaited && k.at("a").Leader == 1
	})
	way := k.linkTo(2)
	way.losesParcels.Store(true)
	k.mustRun("order", "move", k.id("a"), "1", "2", "--no-wait")
	k.eventually("the region is on its way", func() bool { return way.lost.Load() > 0 })
	way.losesParcels.Store(false)
	released := time.Now()
	if !within(time.Minute, func() bool { _, body := taker.get("a"); return body == "confirmed" }) {
		t.Fatal("the key is not served again within a minute")
	}
	if took := time.Since(released); took > patience/2 {
		t.Errorf("nobody served the key for %v", took.Round(time.Second))
	}
}

func TestUJ3_AMoveFromAnOldNodeAfterARestoreIsBrief(t *testing.T) { moveAfterARestore(t, true) }
func TestUJ3_Control(t *testing.T)                                { moveAfterARestore(t, false) }
