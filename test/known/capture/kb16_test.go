//go:build known

package cases

import (
	"slices"
	"strings"
	"testing"

	"quarry.example/quarry/internal/feed/feedwire"
)

// An import whose connection is slow moves to the shard's other server.
func TestKB16_AnImportLeavesASlowConnection(t *testing.T) { importSlowly(t, true) }

// It is the other server's that would be slow.
func TestKB16_Control(t *testing.T) { importSlowly(t, false) }

// importSlowly limits the connections of subscribers, but not of relays, at one of a shard's servers.
func importSlowly(t *testing.T, inUse bool) {
	t.Parallel()
	k := newCluster(t)
	s := k.startStore(1, keys("", "g"))
	k.startStore(2, keys("g", "p"))
	k.startStore(3, keys("p", ""))
	feeds, ways := make([]*process, 3), make([]*way, 3)
	for i := range feeds {
		feeds[i], ways[i] = k.startFeedBehindWay(feedwire.Protocol)
	}
	k.awaitShards(feeds...)
	_, _, others := k.roles("a", feeds...)
	subscriber, value := k.subscribeAt(k.dial(others[0]), keys("a", "b"), k.now()), strings.Repeat("v", 64<<10)
	ways = slices.Delete(ways, slices.Index(feeds, others[0]), slices.Index(feeds, others[0])+1)
	carries := func(w *way) bool { return w.passed.Load() > int64(len(value)) }
	// The server may still capture the keys, from an earlier layout.
	if !within(longPatience, func() bool {
		subscriber.expect("set-up", s.put("a", value))
		return slices.ContainsFunc(ways, carries)
	}) {
		t.Fatal("set-up: the keys are not imported")
	}
	for _, w := range ways {
		if carries(w) == inUse {
			w.limit.SetLimit(10 << 10)
		}
	}
	for range 32 {
		s.put("a", value)
	}
	if written := k.now(); !within(limitIf(inUse), func() bool { return subscriber.passed(written) }) {
		t.Error("the feed stays behind a slow import")
	}
}
