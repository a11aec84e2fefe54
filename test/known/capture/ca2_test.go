//go:build known

package cases

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// P9 and E20: trouble outside a subscriber's range does not stall it, and a store that does not answer
// "delays only those who read its keys".
func TestCA2_AHungDiskDelaysOnlyItsOwnReaders(t *testing.T) { readBesideHungDisk(t, true) }

// The same readers, on a disk that does not hang.
func TestCA2_Control(t *testing.T) { readBesideHungDisk(t, false) }

// readBesideHungDisk has 24 subscribers read the contents of their own ranges of store 1, whose disk hangs part of the
// way. Then another reads the contents of store 2, which is healthy, and has one value of 1 MiB.
func readBesideHungDisk(t *testing.T, hangs bool) {
	const readers, deepReaders = 24, 7
	k := newCluster(t)
	sick, healthy := k.startStore(1, keys("", "x")), k.startStore(2, keys("x", ""))
	for r := range readers {
		for i := range 100 {
			sick.put(fmt.Sprintf("a%02d/%03d", r, i), strings.Repeat("v", 8000))
		}
	}
	large := healthy.put("x1", strings.Repeat("v", 1<<20))
	k.awaitShards(k.startFeed())
	k.subscribe(client.SubscribeOptions{}).expect("set-up", healthy.put("y", "v"))

	// The first readers get some 550 KB before the disk hangs under them, and the later ones 32 KB.
	var hung sync.Map
	sick.beforeReads(func(keys region.Range) error {
		var r, i int
		if _, err := fmt.Sscanf(string(keys.Start), "a%02d/%03d", &r, &i); err == nil && hangs && (r >= deepReaders || i > 50) {
			hung.Store(r, nil)
			<-k.ctx.Done()
		}
		return nil
	})
	for r := range readers {
		k.subscribe(client.SubscribeOptions{Range: keys(fmt.Sprintf("a%02d", r), fmt.Sprintf("a%02d~", r)), Contents: true})
		within(200*time.Millisecond, func() bool { _, found := hung.Load(r); return found })
	}

	other := k.subscribe(client.SubscribeOptions{Range: keys("x", "y"), Contents: true})
	if !within(patience, func() bool { return other.has(large) }) {
		_, err := other.state()
		t.Fatalf("a subscriber to a healthy store has no contents after %v (error: %v), while another store's disk hangs", patience, err)
	}
}
