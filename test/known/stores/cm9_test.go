//go:build known

package cases

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"quarry.example/quarry/client"
)

// stopInAMove tells a taker to stop while a parcel, which takes 6 s, is arriving.
func stopInAMove(t *testing.T, giverFreezes bool) {
	if giverFreezes {
		t.Parallel()
	}
	c := newCluster(t, "node", 2)
	c.behindProxies(2)
	c.split("m")
	c.place("a", 2)
	for range 20 {
		c.mustPut(1, "x", strings.Repeat("v", 1<<20))
	}
	sending := new(atomic.Bool)
	c.cut(cut{to: "store2", calls: true, rate: 5_000_000, only: "POST /stores/", caught: sending})
	r := c.region("x")
	c.add("x", client.MoveSteps(&r, []uint64{2}, 2)...)
	c.must("the parcel", 20*time.Second, sending.Load)
	time.Sleep(300 * time.Millisecond)
	if giverFreezes {
		c.store(1).Pause()
	}
	taker := c.store(2)
	if pid := taker.PID(); pid == 0 || syscall.Kill(pid, syscall.SIGTERM) != nil {
		t.Fatal("set-up: store 2 is not running")
	}
	if !within(90*time.Second, func() bool { return taker.PID() == 0 }) {
		_, err := c.get(2, "a")
		t.Errorf("90 s after SIGTERM, store 2 has not ended. A read of its own keys gives: %v", err)
	}
}

func TestCM9_SometimesANodeStopsThoughAGiverHasFrozen(t *testing.T) { stopInAMove(t, true) }
func TestCM9_Control(t *testing.T)                                  { stopInAMove(t, false) }
