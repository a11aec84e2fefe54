//go:build known

package cases

import (
	"slices"
	"testing"
)

// resetDuringAMove resets the map while a region is on its way from store 1 to store 2. Store 3, which never had any
// keys, has been given up. A giver of 94ca7c1 names no copies, so nothing shows the taker whose region it is.
func resetDuringAMove(t *testing.T, oldGiver bool) {
	must(t, needOld())
	k := newCluster(t, 1, func(k *cluster, _ *process) {
		k.old = func(_ string, args []string) bool { return oldGiver && slices.Contains(args, "-first") }
	})
	k.startNode(1, "-first").put("a", "confirmed")
	taker := k.startNode(2)
	k.startNode(3)
	k.mustRun("store", "drain", "3")
	k.mustRun("store", "remove", "3", "--give-up-keys")
	way := k.linkTo(2)
	way.losesParcels.Store(true)
	k.mustRun("order", "move", k.id("a"), "1", "2", "--no-wait")
	k.eventually("the region is on its way", func() bool { return way.lost.Load() > 0 })
	k.mustRun("reset-range", "--all", "--yes")
	way.losesParcels.Store(false)
	k.eventually("the key is served again", func() bool { _, body := taker.get("a"); return body == "confirmed" })
}

func TestUF4_AMoveFromAnOldNodeOutlastsAReset(t *testing.T) { resetDuringAMove(t, true) }
func TestUF4_Control(t *testing.T)                          { resetDuringAMove(t, false) }
