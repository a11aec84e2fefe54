//go:build known

package cases

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// longValue writes 8 MiB in so many values. Store 3 is behind a link of 50 Mbit/s, which carries all that in two seconds.
func longValue(t *testing.T, values int) {
	if values == 1 {
		t.Parallel()
	}
	c := newCluster(t, "raftstore", 3)
	c.cut(cut{to: "store3", calls: true, rate: 50_000_000 / 8})
	c.behindProxies(3)
	c.place("", 1, 2, 3)
	c.mustPut(1, "small", "before")
	for i := range values {
		c.mustPut(1, fmt.Sprint("long", i), strings.Repeat("x", 8<<20/values))
	}
	time.Sleep(10 * time.Second)
	c.store(2).Kill()
	var err error
	if !within(30*time.Second, func() bool { _, err = c.put(1, "small", "after"); return err == nil }) {
		_, readErr := c.get(1, "small")
		t.Errorf("two of three peers are up, and the region has taken no write for 30 s (%v). A read gives: %v", err, readErr)
	}
	c.noCrash()
}

func TestOW1_SometimesAPeerBehindANarrowLinkGetsALongValue(t *testing.T) { longValue(t, 1) }
func TestOW1_Control(t *testing.T)                                       { longValue(t, 8) }
