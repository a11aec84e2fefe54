//go:build known

package cases

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// P9: trouble outside a subscriber's range does not hold it up. Here that is a bulk load of other keys.
func TestCA10_ABulkLoadHoldsUpNoOtherKeys(t *testing.T) { besideBulkLoad(t, 64) }

// The same bytes a second, in transactions that fit the store's ring of recent events.
func TestCA10_Control(t *testing.T) { besideBulkLoad(t, 4) }

// besideBulkLoad loads 32 MiB a second into [a, b), in transactions of so many values of 1 MiB. The history of
// that range is read at 20 MiB a second, and that of all others at once. The subscriber follows [m, n).
func besideBulkLoad(t *testing.T, values int) {
	k := newCluster(t)
	s, loaded := k.startOn(k.newMachine(), 1, keys("", "")), keys("a", "b")
	k.place(1, keys("", "g"), 1)
	k.place(2, keys("g", ""), 1)
	k.awaitShards(k.startFeed())
	narrow := k.subscribe(client.SubscribeOptions{Range: keys("m", "n")})
	narrow.expect("set-up", s.put("m1", "before"))
	s.beforeReads(func(keys region.Range) error {
		if keys.Overlaps(loaded) {
			time.Sleep(400 * time.Millisecond) // A call gives at most 8 MiB.
		}
		return nil
	})

	var loading sync.WaitGroup
	done := make(chan struct{})
	defer loading.Wait()
	defer close(done)
	loading.Go(func() {
		value, pace := make([]byte, 1<<20), time.NewTicker(time.Duration(values)*time.Second/32)
		defer pace.Stop()
		for n := 0; ; {
			var stamped []region.Change
			for range values {
				n++
				stamped = append(stamped, s.stamp(region.Change{Key: fmt.Appendf(nil, "a%06d", n), Value: value}))
			}
			for _, change := range stamped {
				s.commit(change)
			}
			select {
			case <-pace.C:
			case <-done:
				return
			}
		}
	})
	time.Sleep(7 * time.Second)
	if err := narrow.receive(s.put("m1", "after")); err != nil {
		t.Fatalf("a subscriber to another region of the store: %v\n%s", err, k.lag())
	}
}
