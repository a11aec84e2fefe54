//go:build known

package cases

import (
	"fmt"
	"testing"
	"time"

	"quarry.example/quarry/client"
)

// backlogBesideATransaction has a subscriber to store 1's keys pause for 6 s of writes, and then read its backlog.
// Store 2, whose keys it does not follow, commits one write at the end of the pause.
// It returns how many of the backlog's changes had come when the subscriber was first resolved past the backlog's middle.
func backlogBesideATransaction(t *testing.T, openAllAlong bool) (came, backlog int) {
	k := newCluster(t, 1)
	ours, other := k.startStore(1, keys("", "m")), k.startStore(2, keys("m", ""))
	k.startFeed()
	feed, err := k.connect().Subscribe(k.ctx, client.SubscribeOptions{Range: keys("a", "b")})
	must(t, err)
	defer feed.Close()

	var written []write
	pause := func() {
		for i := range 120 {
			written = append(written, ours.put(fmt.Sprintf("a/%03d", i), 10<<10))
			time.Sleep(50 * time.Millisecond)
		}
	}
	if openAllAlong {
		must(t, other.write(k.ctx, []write{{key: "z"}}, pause))
	} else {
		pause()
		other.put("z", 0)
	}
	time.Sleep(time.Second)

	j := k.newJudge(keys("a", "b"), feed.After(), false, false)
	for middle := written[len(written)/2].timestamp; j.reached() < middle; time.Sleep(20 * time.Millisecond) {
		batch, err := feed.Next()
		must(t, err)
		must(t, j.take(batch))
		if batch.Resolved != 0 {
			t.Logf("after %3d changes: resolved %v into the pause", j.changes.Load(), batch.Resolved.Time().Sub(written[0].timestamp.Time()))
		}
	}
	return int(j.changes.Load()), len(written)
}

func TestSU4_ResolvedDependsOnlyOnTheSubscribersRange(t *testing.T) {
	if came, backlog := backlogBesideATransaction(t, true); came > backlog*9/10 {
		t.Errorf("a transaction on other keys held the subscriber's resolved timestamp until it had read %d of its %d changes", came, backlog)
	}
}

// The other store's write is not open for long.
func TestSU4_Control(t *testing.T) {
	if came, backlog := backlogBesideATransaction(t, false); came > backlog*9/10 {
		t.Errorf("the subscriber's resolved timestamp was held until it had read %d of its %d changes", came, backlog)
	}
}
