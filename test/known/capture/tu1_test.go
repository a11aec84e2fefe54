//go:build known

package cases

import (
	"errors"
	"testing"
	"time"

	"quarry.example/quarry/region"
)

// A store's failing History delays no subscriber to keys that their shard's holder has attached.
func TestTU1_AStandbyThatCannotAttachKeysGoesOnImportingThem(t *testing.T) { restartStandby(t, true) }

// History works.
func TestTU1_Control(t *testing.T) { restartStandby(t, false) }

func restartStandby(t *testing.T, historyFails bool) {
	const longestCatchUp = 8 * time.Second
	t.Parallel()
	k := newCluster(t)
	s := k.startStore(1, keys("", "m"))
	k.startStore(2, keys("m", ""))
	feeds := []*process{k.startFeed(), k.startFeed()}
	k.awaitShards(feeds...)
	holder, standby, _ := k.roles("a", feeds...)
	atHolder, atStandby := k.subscribeAt(k.dial(holder), keys("a", "b"), k.now()), k.subscribeAt(k.dial(standby), keys("a", "b"), k.now())
	atHolder.expect("set-up", s.put("a", "before"))
	if historyFails {
		s.beforeReads(func(region.Range) error { return errors.New("bad block") })
	}
	standby.kill()
	standby.start()
	time.Sleep(longestCatchUp + 3*time.Second)
	after := s.put("a", "after")
	if !within(limitIf(historyFails), func() bool { return atStandby.passed(after.Timestamp) }) {
		atHolder.expect("at the holder", after)
		s.beforeReads(nil)
		atStandby.expect("once the store has recovered", after)
		t.Error("the standby's subscriber stood still until the store had recovered, though the holder's went on")
	}
}
