//go:build known

package cases

import (
	"testing"
	"time"

	"quarry.example/quarry/region"
)

// P9 and F9: an open write holds only its key. E19: a server that can import from neither holder nor standby
// for 1 s captures the shard itself.
func TestCA7_AnOpenWriteElsewhereHoldsUpNoImport(t *testing.T) { restartSources(t, true) }

// The same restarts, with no open write.
func TestCA7_Control(t *testing.T) { restartSources(t, false) }

// restartSources restarts the holder and the standby of a range, under a subscriber at the third feed server.
func restartSources(t *testing.T, openWrite bool) {
	k := newCluster(t)
	s := k.startStore(1, keys("", "g"))
	k.startStore(2, keys("g", "p"))
	k.startStore(3, keys("p", ""))
	feeds := []*process{k.startFeed(), k.startFeed(), k.startFeed()}
	k.awaitShards(feeds...)
	time.Sleep(5 * time.Second) // The first server lets go of the others' keys.
	holder, standby, others := k.roles("a1", feeds...)
	narrow := k.subscribeAt(k.dial(others[0]), keys("a", "b"), k.now())
	narrow.expect("set-up", s.put("a1", "before"))
	if openWrite {
		s.stamp(region.Change{Key: []byte("c"), Value: []byte("open")})
	}

	holder.kill()
	standby.kill()
	holder.start()
	standby.start()
	began := time.Now()
	narrow.expect("after the restarts", s.put("a1", "after"))
	took := time.Since(began)
	if t.Logf("the feed of [a, b) stood still for %v", took); took > 6*time.Second {
		t.Fatalf("it waited for the end of the 8 s that the others get to catch up with key c")
	}
}

// The same, while a fourth feed server keeps dying and coming back. The wait then has no end.
func TestCA7_NorWhileAnotherServerComesAndGoes(t *testing.T) { restartBesideFlapping(t, true) }

// The same, with no open write.
func TestCA7_ControlWhileAnotherServerComesAndGoes(t *testing.T) { restartBesideFlapping(t, false) }

func restartBesideFlapping(t *testing.T, openWrite bool) {
	k := newCluster(t)
	// The subscriber's range and the open write are in the first shard, whose servers newcomers do not displace.
	s, starts := k.startStore(1, keys("", "\x01")), []string{"\x01", "\x14", "\x1e", "(", "2", "<", "F", ""}
	for i := range len(starts) - 1 {
		k.startStore(uint64(i+2), keys(starts[i], starts[i+1]))
	}
	feeds := []*process{k.startFeed(), k.startFeed(), k.startFeed(), k.startFeed()}
	k.awaitShards(feeds...)
	time.Sleep(5 * time.Second)
	holder, standby, others := k.roles("\x00a", feeds...)
	narrow := k.subscribeAt(k.dial(others[0]), keys("", "\x00b"), k.now())
	narrow.expect("set-up", s.put("\x00a", "before"))
	if openWrite {
		s.stamp(region.Change{Key: []byte("\x00c"), Value: []byte("open")})
	}

	holder.kill()
	standby.kill()
	holder.start()
	standby.start()
	change := s.put("\x00a", "after")
	came := func() bool { return narrow.has(change) }
	for range 5 {
		others[1].kill()
		within(5*time.Second, came)
		if others[1].start(); within(2*time.Second, came) {
			return
		}
	}
	t.Fatalf("the change has not come in 35 s, though its holder and standby are up, and its key is not held\n%s", k.lag())
}
