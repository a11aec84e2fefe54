//go:build known

package cases

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// A sound folder has two parts, and the first is ahead, since the second's store was down. Its reader has left one old marker there.
// After the restore a supervisor starts the sink, which is refused. The operator does as that says. In the control the operator comes first.
func ga9(t *testing.T, refusedFirst bool) {
	k := newCluster(t, shape{stores: 2})
	k.put("a", "0")
	k.do("order split %d m", k.regions()[0].ID)
	k.eventually("it splits", func() bool { return len(k.regions()) == 2 })
	k.do("order move %d 1 2", k.regions()[1].ID)
	k.eventually("it moves", func() bool { return k.regions()[1].Leader == 2 })
	dir := k.dir + "/changes"
	to, first := partsOf(dir, 2), partsOf(dir, 1)
	reach := func(d destination, ts uint64) {
		k.eventually("a marker passes", func() bool { return d.complete() >= ts })
	}
	k.do("subscription create s --contents --split-at m")
	flags := []string{"sink", "s", "--to", dir, "--resolved-every", "300ms"}
	sink := k.begin(flags...)
	reach(to, k.put("z", "0"))
	reach(to, k.now())
	k.do("backup b")
	reach(to, k.now())
	k.stores[1].kill()
	time.Sleep(time.Second)
	reach(first, k.put("a", "1"))
	sink.kill()
	lowest, had := to.complete(), first.complete()
	files, _ := filepath.Glob(dir + "/part-00/0*")
	markers, _ := filepath.Glob(dir + "/part-00/0*.resolved")
	for _, name := range files {
		if name != markers[0] {
			must(t, os.Remove(name))
		}
	}
	k.reopen("b", func() {})
	if refusedFirst {
		sink = k.begin(flags...)
		k.eventually("it is refused", func() bool { return !sink.running() })
		t.Log(sink.tail(1))
	}
	must(t, os.Remove(markers[0]))
	sink = k.begin(append(flags, "--after", fmt.Sprint(lowest))...)
	ts := k.put("b", "1")
	if within(20*time.Second, func() bool { return first.complete() >= ts || !sink.running() }); !sink.running() {
		t.Fatal("the advice fails: ", sink.tail(1))
	}
	for _, l := range first.streams()[0] {
		if l.resolved == 0 && l.ts <= had {
			t.Errorf("%v comes again, behind the marker %d", l.change, had)
		}
	}
}

func TestGA9_ARefusalLowersASoundPartsNote(t *testing.T) { ga9(t, true) }
func TestGA9_Control(t *testing.T)                       { ga9(t, false) }
