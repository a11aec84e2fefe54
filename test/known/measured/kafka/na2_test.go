//go:build known

package cases

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// A group's second part has saved a checkpoint since the last marker. One partition loses its end while the sinks are down.
func TestNA2_ARestartedGroupNoticesALostTail(t *testing.T) { groupTail(t, true, true) }

// Nothing has followed in the other partition. The sink is refused.
func TestNA2_ControlQuiet(t *testing.T)  { groupTail(t, true, false) }
func TestNA2_ControlNoLoss(t *testing.T) { groupTail(t, false, true) }

func groupTail(t *testing.T, loses, more bool) {
	k := newCluster(t, shape{stores: 1})
	brokers := k.durable(2)
	to := brokers.destination()
	k.do("subscription create s --split-at m")
	// Only part 0 writes markers. The two intervals just widen the window between two parts' checkpoints.
	a := k.begin("sink", "s", "--to", to.url, "--resolved-every", "12s")
	k.eventually("it sends", func() bool { return a.says("part=0") && a.says("part=1") })
	b := k.begin("sink", "s", "--to", to.url, "--resolved-every", "3s")
	k.eventually("it has a part", func() bool { return b.says("sending changes") })
	if !b.says("part=1") {
		t.Fatal("set-up: ", b.tail(3))
	}
	before := to.complete()
	k.eventually("a marker", func() bool { time.Sleep(100 * time.Millisecond); return to.complete() > before })
	time.Sleep(300 * time.Millisecond)
	marker, putBack := to.complete(), brokers.keep(0)
	lost := k.put(keyIn(0, 2, "z"), "confirmed")
	k.eventually("part 1 saves", func() bool {
		s, err := k.Subscription(k.ctx, "s")
		return err == nil && uint64(s.Parts[1].Checkpoint) >= lost
	})
	for i := 0; more && i < 3; i++ {
		now := k.put(keyIn(1, 2, fmt.Sprint("a", i, "-")), "x")
		k.eventually("the topic has it", func() bool { return slices.ContainsFunc(to.streams()[1], func(l line) bool { return l.ts == now }) })
	}
	a.kill()
	b.kill()
	if to.complete() != marker {
		t.Fatal("set-up: another marker has come")
	}
	if loses {
		putBack()
	} else {
		brokers.Close()
		brokers.start()
	}
	sink := k.begin("sink", "s", "--to", to.url)
	now := k.put("last", "x")
	k.eventually("the sink marks or stops", func() bool { time.Sleep(300 * time.Millisecond); return !sink.running() || to.complete() >= now })
	if missing := k.lacks(to, 0); len(missing) > 0 || !loses && !sink.running() {
		t.Errorf("both partitions have the marker %d, and the topic lacks %v\n%s", to.complete(), missing, sink.tail(3))
	}
	t.Log(sink.running(), sink.tail(1))
}
