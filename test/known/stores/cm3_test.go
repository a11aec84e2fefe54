//go:build known

package cases

import (
	"strings"
	"testing"
	"time"

	"quarry.example/quarry/client"
)

// hotKey moves a region of 1 MiB, whose one key has been written so many times, over a link of 20 Mbit/s.
func hotKey(t *testing.T, writes int) {
	if writes > 10 {
		t.Parallel()
	}
	c := newCluster(t, "node", 2)
	c.behindProxies(2)
	c.cut(cut{to: "store2", calls: true, rate: 20_000_000 / 8})
	c.split("m")
	c.mustPut(1, "y", "confirmed")
	for range writes {
		c.mustPut(1, "x", strings.Repeat("v", 1<<20))
	}
	r := c.region("x")
	c.add("x", client.MoveSteps(&r, []uint64{2}, 2)...)
	time.Sleep(5 * time.Second)
	// The link carries all of it, as it is encoded now, in 68 s. An order that is declined passes too.
	var err error
	if !within(95*time.Second, func() bool { _, err = c.get(1, "y"); return err == nil }) {
		t.Errorf("both stores are up, and 100 s after the order nobody serves %s: %v\n%s", show(c.region("x")), err, c.store(1).LogTail())
	}
	c.noCrash()
}

func TestCM3_ASmallRegionWithAHotKeyIsServedAfterAMove(t *testing.T) { hotKey(t, 120) }
func TestCM3_Control(t *testing.T)                                   { hotKey(t, 10) }
