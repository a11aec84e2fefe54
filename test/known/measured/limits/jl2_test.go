//go:build known

package cases

import (
	"strings"
	"testing"
	"time"

	"quarry.example/quarry/region"
)

func TestJL2_ASmallMapFitsAFeedServerForGood(t *testing.T) { rollingTables(t, false) }

func TestJL2_Control(t *testing.T) { rollingTables(t, true) }

// rollingTables has tables that are written in key order, and whose old rows expire. A table's last region, on store 2, splits as it
// grows. The older piece moves to store 1, and is merged into the table's first region. So no table ever has over three regions.
// With adoptAgain, store 1 releases and adopts the merged regions now and then, which nothing asks of it.
func rollingTables(t *testing.T, adoptAgain bool) {
	const tables, spacing = 500, 1 << 16
	k := newCluster(t, 1)
	w := k.newWorld(shape{stores: 2, regions: 2 * tables, keyBytes: setting("KEY_BYTES", 1000), spacing: spacing, feeds: true})
	server := k.addFeedServer("--memory", "512MiB")
	all := w.subscribe(region.Range{})
	eventually(t, "the feed starts", all.current)

	cold, hot := w.stores[0], w.stores[1]
	var first, piece, last [tables]region.Region
	for i := range tables {
		first[i], last[i] = w.region(2*i), w.region(2*i+1)
	}
	nextID, reports := w.firstID+2*tables, w.saved.Load()
	step := func(each int, do func(i int)) {
		for i := range tables {
			do(i)
		}
		reports += int64(each * tables)
		for deadline := time.Now().Add(patience); w.saved.Load() < reports; time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("%d reports of %d were saved", w.saved.Load(), reports)
			}
		}
	}
	rounds := setting("ROUNDS", 320)
	for round := 1; round <= rounds; round++ {
		step(2, func(i int) {
			last[i].Epoch.Version++
			piece[i] = last[i]
			piece[i].ID, piece[i].Range.End, nextID = nextID, w.key((2*i+1)*spacing+round), nextID+1
			last[i].Range.Start = piece[i].Range.End
			w.announce(hot, piece[i], last[i])
		})
		step(1, func(i int) {
			piece[i].Leader, piece[i].Peers, piece[i].Term, piece[i].Epoch.ConfVer = cold.id, []uint64{cold.id}, 2, 2
			w.move(hot, cold, piece[i])
		})
		if moved := time.Now(); !within(patience, func() bool { return all.resolvedAt.Load() > moved.UnixMilli() }) {
			lag, _ := k.run("lag")
			t.Fatalf("after %d merges the map has %d regions, and the feed has stood still for %v:\n%.200s", (round-1)*tables, k.replicas[0].status().GetRegions(), patience, lag)
		}
		step(1, func(i int) {
			first[i].Range.End, first[i].Epoch.Version = piece[i].Range.End, max(first[i].Epoch.Version, piece[i].Epoch.Version)+1
			w.announce(cold, first[i])
		})
		if adoptAgain && round%20 == 0 {
			step(1, func(i int) {
				first[i].Term++
				w.move(cold, cold, first[i])
			})
		}
		if round%(rounds/8) == 0 {
			k.logf("%d merges. The map has %d regions, and the feed server takes %d MiB",
				round*tables, k.replicas[0].status().GetRegions(), server.memory("VmRSS"))
		}
	}
	if strings.Contains(server.output(), "no memory for more regions") {
		t.Errorf("the feed server has no memory for a map of %d regions", k.replicas[0].status().GetRegions())
	}
}

// move hands a region over, and announces it.
func (w *world) move(from, to *store, r region.Region) {
	handover := from.feed.Release(r.Range)
	handover.Epoch, handover.Term = r.Epoch, r.Term
	to.ticking.Lock()
	w.check(to.feed.Adopt(handover))
	to.ticking.Unlock()
	w.announce(to, r)
}
