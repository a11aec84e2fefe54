//go:build known

package cases

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"quarry.example/quarry/client"
)

// Store 4 is dropped from the peers 1 to 4. Stores 2 and 3 have the entry, and are cut off before they hear that it is committed.
func TestCM8_SometimesARegionOutlivesItsLeaderAfterACutInAMove(t *testing.T) {
	c := fourPeers(t)
	// These cuts hold nothing. The first two notice the entry, and the rest have the proxies learn their callers.
	var got [2]atomic.Bool
	c.cut(cut{from: c.store(1), to: "store2", only: `"Cluster":`, caught: &got[0]})
	c.cut(cut{from: c.store(1), to: "store3", only: `"Cluster":`, caught: &got[1]})
	c.cut(cut{from: c.store(2), to: "store1"})
	c.cut(cut{from: c.store(2), to: "store4"})
	asks := c.cut(cut{from: c.store(1), to: "meta", grpc: true, calls: true})
	time.Sleep(2 * time.Second)
	c.add("k", client.Step{Kind: client.RemovePeer, Store: 4})
	// Each is heard until it has the entry, since the leader proposes it only once they have spoken.
	acknowledge2 := c.cut(cut{from: c.store(2), to: "store1", calls: true, after: &got[0]})
	acknowledge3 := c.cut(cut{from: c.store(3), to: "store1", calls: true, after: &got[1]})
	asks()
	c.must("the entry", 700*time.Millisecond, func() bool { return got[0].Load() && got[1].Load() })
	mends := c.sever([2]uint64{1, 4}, [2]uint64{2, 3})
	acknowledge2()
	acknowledge3()
	c.must("the map to show the removal", 2*time.Second, func() bool { return len(c.region("k").Peers) == 3 })
	c.loseTheLeader(mends)
}

// The cut comes once both have heard of the commit, as a write that each has had to confirm shows.
func TestCM8_Control(t *testing.T) {
	c := fourPeers(t)
	c.place("k", 1, 2, 3)
	for _, other := range []string{"store2", "store3"} {
		mend := c.cut(cut{to: other, calls: true})
		c.mustPut(1, "k", "confirmed")
		mend()
	}
	c.loseTheLeader(c.sever([2]uint64{1, 4}, [2]uint64{2, 3}))
}

func fourPeers(t *testing.T) *cluster {
	c := newCluster(t, "raftstore", 4)
	c.behindProxies(1, 2, 3, 4)
	c.place("", 1, 2, 3, 4)
	c.mustPut(1, "k", "confirmed")
	return c
}

func (c *cluster) sever(from, to [2]uint64) (mends []func()) {
	for i := range 4 {
		mends = append(mends, c.cut(cut{from: c.store(from[i/2]), to: fmt.Sprint("store", to[i%2]), calls: true, refuse: true, caught: new(atomic.Bool)}))
	}
	return mends
}

// loseTheLeader cuts the other direction too. After some seconds store 1 dies, and the cuts end.
func (c *cluster) loseTheLeader(mends []func()) {
	mends = append(mends, c.sever([2]uint64{2, 3}, [2]uint64{1, 4})...)
	time.Sleep(5 * time.Second)
	c.store(1).Kill()
	for _, mend := range mends {
		mend()
	}
	var err error
	if !within(30*time.Second, func() bool { _, err = c.put(2, "k", "after"); return err == nil }) {
		c.t.Errorf("only store 1 is down, and %s takes no write: %v", show(c.region("k")), err)
	}
	c.noCrash()
}
