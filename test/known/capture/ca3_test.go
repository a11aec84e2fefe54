//go:build known

package cases

import (
	"errors"
	"testing"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// P9: trouble outside a subscriber's range does not stall it. The subscriber's region is healthy, and next to
// one of the same store whose history cannot be read.
func TestCA3_ADamagedRegionHoldsNoNeighbour(t *testing.T) { besideDamage(t, 1) }

// The same, but the regions are not neighbours on their store: the one between them is on another.
func TestCA3_Control(t *testing.T) { besideDamage(t, 2) }

func besideDamage(t *testing.T, middleStore uint64) {
	k := newCluster(t)
	healthy, middle, damaged, rest := keys("", "g"), keys("g", "m"), keys("m", "n"), keys("n", "")
	stores := map[uint64]*store{1: k.startOn(k.newMachine(), 1, healthy, damaged), 2: k.startOn(k.newMachine(), 2, rest)}
	must(t, stores[middleStore].Adopt(handover(middle)))
	k.place(1, healthy, 1)
	k.place(2, middle, middleStore)
	k.place(3, damaged, 1)
	k.place(4, rest, 2)
	feed := k.startFeed()
	k.awaitShards(feed)
	narrow := k.subscribe(client.SubscribeOptions{Range: keys("a", "b")})
	narrow.expect("set-up", stores[1].put("a1", "before"))

	stores[1].beforeReads(func(keys region.Range) error {
		if keys.Overlaps(damaged) {
			return errors.New("a block of region 3 fails its checksum")
		}
		return nil
	})
	narrow.expect("set-up, with the damage", stores[1].put("a1", "damaged"))

	feed.kill()
	feed.start()
	if err := narrow.receive(stores[1].put("a1", "after")); err != nil {
		t.Fatalf("a subscriber to [a, b), after the feed server restarted, while [m, n) cannot be read: %v\n%s", err, k.lag())
	}
}
