//go:build known

package cases

import (
	"regexp"
	"testing"
	"time"
)

// Two sinks share a group, and neither is stopped. A partition loses a change that part 1 has checkpointed since the last marker.
// Part 0 is the next to act. The operator then types the refusal's advice.
func TestNA1_NoMarkerPassesWhatAnotherPartHasLost(t *testing.T) { passGap(t, true, 6*time.Second) }

// The broker restarts and loses nothing.
func TestNA1_Control(t *testing.T) { passGap(t, false, 6*time.Second) }

func passGap(t *testing.T, loses bool, every time.Duration) {
	k := newCluster(t, shape{stores: 1})
	brokers := k.durable(2)
	to := brokers.destination()
	k.do("subscription create s --split-at m")
	mark := func() {
		before := to.complete()
		k.eventually("a marker", func() bool { time.Sleep(50 * time.Millisecond); return to.complete() > before })
	}
	a := k.begin("sink", "s", "--to", to.url, "--resolved-every", every.String())
	mark()
	time.Sleep(every / 3)
	b := k.begin("sink", "s", "--to", to.url, "--resolved-every", every.String())
	k.eventually("it has part 1", func() bool { return b.says("part=1") })
	mark()
	time.Sleep(every / 20)
	marker, putBack := to.complete(), brokers.keep(0)
	lost := k.put(keyIn(0, 2, "z"), "confirmed")
	k.eventually("part 1 saves", func() bool {
		s, err := k.Subscription(k.ctx, "s")
		return err == nil && uint64(s.Parts[1].Checkpoint) >= lost
	})
	if to.complete() != marker {
		t.Skip("set-up: the two parts are in step")
	}
	if loses {
		putBack()
	} else {
		brokers.Close()
		brokers.start()
	}
	now := k.put("last", "x")
	k.eventually("the sinks mark or stop", func() bool {
		time.Sleep(300 * time.Millisecond)
		return !a.running() && !b.running() || to.complete() >= now
	})
	if missing := k.lacks(to, 0); len(missing) > 0 {
		t.Errorf("both partitions have the marker %d, and the topic lacks %v", to.complete(), missing)
	}
	a.stop()
	b.stop()
	advice := regexp.MustCompile(`spare subscription with --after (\d+)`).FindStringSubmatch(b.output() + a.output())
	if advice == nil {
		t.Log("no refusal: ", a.tail(2), b.tail(2))
		return
	}
	t.Logf("the lost change is at %d: %s", lost, b.tail(1))
	k.do("subscription create spare --after %s", advice[1])
	k.do("subscription drop s")
	k.do("subscription create s --split-at m --after %s", advice[1])
	k.begin("sink", "s", "--to", to.url, "--after", advice[1])
	now = k.put("last", "y")
	k.eventually("the sink marks", func() bool { time.Sleep(300 * time.Millisecond); return to.complete() >= now })
	if missing := k.lacks(to, 0); len(missing) > 0 {
		t.Errorf("after the advice the topic has the marker %d, and still lacks %v", to.complete(), missing)
	}
}
