//go:build known

package cases

import (
	"fmt"
	"testing"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// Trouble with one store's keys does not keep another from serving its own.
func TestTO1_ManyRefusedCopiesHoldUpNoOtherStore(t *testing.T) { restartAmongRefused(t, 1100) }

// Each copy can be named.
func TestTO1_Control(t *testing.T) { restartAmongRefused(t, 1000) }

// restartAmongRefused restarts store 3, which has the keys from m to n. Store 1 has count regions before them and two
// after, which wrong reports in the name of store 2 keep out of the map, before a reset and after it.
func restartAmongRefused(t *testing.T, count int) {
	k := newCluster(t, 1)
	c := k.connect()
	nodes := k.startNodes(c, 3)
	k.order(c, "split", "a", "m", "n")
	k.order(c, "move", "m", "1", "3")
	nodes[2].put("m", "mine")
	var borders []string
	for i := 1; i < count; i++ {
		borders = append(borders, fmt.Sprintf("b%05d", i))
	}
	k.order(c, "split", "a", borders...)
	k.order(c, "split", "n", "z")

	first, err := c.AllocateIDs(k.ctx, 2)
	must(t, err)
	reporter := c.NewReporter(client.ReporterConfig{OnAnswers: func([]client.Answer) {}})
	defer reporter.Close()
	claim := func() {
		for i, keys := range []region.Range{{End: []byte("m")}, {Start: []byte("n")}} {
			wrong := region.Region{ID: first + uint64(i), Range: keys, Epoch: region.Epoch{Version: 9, ConfVer: 1}, Leader: 2, Term: 1, Peers: []uint64{2}}
			must(t, reporter.Announce([]region.Report{{Region: wrong}}, 0))
			eventually(t, "a wrong report is saved", func() bool { return k.at(c, string(keys.Start)).ID == wrong.ID })
		}
	}
	claim()
	nodes[0].kill()
	k.mustRun("reset-range", "--all", "--yes")
	claim()
	nodes[0].start()
	eventually(t, "store 1 names its copies", func() bool { s := k.store(c, 1); return !s.Awaited && len(s.Kept) > 0 })

	nodes[2].put("m", "still mine")
	nodes[2].kill()
	nodes[2].start()
	if !within(patience, func() bool { return nodes[2].serves("m", "still mine") }) {
		t.Errorf("%v after a restart, store 3 does not serve keys that nobody else claims:\n%s", patience, nodes[2].log())
	}
}
