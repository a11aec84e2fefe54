//go:build known

package cases

import (
	"fmt"
	"sync/atomic"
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

// lostSnapshot lets one connection, that of a snapshot, go silent or be closed. Every other works, and so would a new one.
func lostSnapshot(t *testing.T, silent bool) {
	if silent {
		t.Parallel()
	}
	c := newCluster(t, "raftstore", 3)
	c.behindProxies(3)
	c.place("", 1, 2, 3)
	c.store(3).Pause()
	c.must("store 3 to lag", 10*time.Second, func() bool { r := c.region("k"); return len(r.Lagging()) == 1 })
	c.fallBehind("k")
	caught := new(atomic.Bool)
	c.cut(cut{to: "store3", calls: true, answers: true, refuse: !silent, only: "/snapshot HTTP", caught: caught})
	c.store(3).Resume()
	c.must("a snapshot", 20*time.Second, caught.Load)
	if !within(60*time.Second, func() bool { r := c.region("k"); return r.ID != 0 && len(r.Lagging()) == 0 }) {
		t.Errorf("a minute later the follower has not caught up: %s", show(c.region("k")))
	}
	c.store(2).Kill()
	var err error
	if !within(20*time.Second, func() bool { _, err = c.put(1, "k", "after"); return err == nil }) {
		t.Errorf("two of three peers are up and hear each other, and the region takes no write: %v", err)
	}
	c.noCrash()
}

func TestCM4_SometimesASnapshotWhoseConnectionGoesSilentIsSentAgain(t *testing.T) {
	lostSnapshot(t, true)
}
func TestCM4_Control(t *testing.T) { lostSnapshot(t, false) }
