//go:build known

package cases

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"
)

// fallBehind has a follower, store 3, miss more entries than a log keeps, while it is frozen.
func (c *cluster) fallBehind(key string) {
	done := make(chan bool)
	for w := range 16 {
		go func() {
			for range 80 {
				within(20*time.Second, func() bool { _, err := c.put(1, fmt.Sprint(key, w), "v"); return err == nil })
			}
			done <- true
		}()
	}
	for range 16 {
		<-done
	}
}

// returnInASurvey brings back one of two peers that are down. It has missed a split, and a survey begins when it has one piece.
func returnInASurvey(t *testing.T, survey bool) {
	if survey {
		t.Parallel()
	}
	c := newCluster(t, "raftstore", 3)
	c.behindProxies(3)
	c.place("", 1, 2, 3)
	c.store(3).Pause()
	c.must("store 3 to lag", time.Minute, func() bool { r := c.region("k"); return len(r.Lagging()) == 1 })
	c.split("m")
	c.fallBehind("k")
	for range 16 {
		c.mustPut(1, "x", strings.Repeat("v", 1<<20))
	}
	c.store(2).Kill()
	widen := c.cut(cut{to: "store3", calls: true, rate: 1 << 20})
	c.store(3).Resume()
	c.mustPut(1, "k", "before")
	if survey {
		command := exec.CommandContext(c.ctx, os.Getenv("QUARRY_BIN"), "survey", "--wait", "10m", "--endpoints", c.meta.Addr)
		if err := command.Start(); err != nil {
			t.Fatal("set-up: ", err)
		}
		t.Cleanup(func() { _ = command.Wait() })
		time.Sleep(2 * time.Second)
	}
	widen()
	for _, key := range []string{"k", "x"} {
		var err error
		if !within(20*time.Second, func() bool { _, err = c.put(1, key, "after"); return err == nil }) {
			t.Errorf("two of three peers are up, and %s takes no write: %v", show(c.region(key)), err)
		}
	}
	c.noCrash()
}

func TestCM5_SometimesAMajorityServesDuringASurvey(t *testing.T) { returnInASurvey(t, true) }
func TestCM5_Control(t *testing.T)                               { returnInASurvey(t, false) }
