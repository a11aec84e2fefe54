//go:build known

package cases

import (
	"slices"
	"testing"
	"time"
)

// One running sink, with no parts. A partition loses a key's change, and the key changes again. The sink notices, and sends both again.
// The reader has Kafka's default isolation, reads afterwards, and keeps the manual's rule.
func TestNA4_AKeysChangesFirstArriveInOrderAfterALoss(t *testing.T) { sameKey(t, "a") }

// The next change is another key's.
func TestNA4_Control(t *testing.T) { sameKey(t, "b") }

func sameKey(t *testing.T, next string) {
	k := newCluster(t, shape{stores: 1})
	brokers := k.durable(1)
	to := brokers.destination()
	k.do("subscription create s")
	sink := k.begin("sink", "s", "--to", to.url, "--resolved-every", "6s")
	now := k.put("first", "x")
	k.eventually("the sink marks", func() bool { time.Sleep(100 * time.Millisecond); return to.complete() >= now })
	time.Sleep(500 * time.Millisecond)
	putBack := brokers.keep(0)
	lost := k.put("a", "1")
	k.eventually("the topic has it", func() bool { return slices.ContainsFunc(to.streams()[0], func(l line) bool { return l.ts == lost }) })
	time.Sleep(time.Second)
	putBack()
	now = k.put(next, "2")
	k.eventually("the sink marks or stops", func() bool { time.Sleep(300 * time.Millisecond); return !sink.running() || to.complete() >= now })
	if missing := k.lacks(to, 0); len(missing) > 0 {
		t.Errorf("the reader drops %v: the partition has %v", missing, slices.DeleteFunc(to.streams()[0], func(l line) bool { return l.resolved != 0 }))
	}
	t.Log(sink.running(), "told of a loss:", sink.says("has lost"))
}
