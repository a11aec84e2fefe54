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

// E22: --memory, 1.5 GiB by default, "is the limit for the whole process". E23: values of 8 MiB are carried.
func TestCA5_ReadersOfLargeValuesStayWithinMemory(t *testing.T) {
	readLargeValues(t, region.MaxValueBytes)
}

// The same subscribers, with small values.
func TestCA5_Control(t *testing.T) { readLargeValues(t, 64<<10) }

// readLargeValues has 32 subscribers to each of 8 stores ask for the contents of their own ranges, of one value each.
func readLargeValues(t *testing.T, size int) {
	const stores, each, limitMiB = 8, 32, 1536
	k := newCluster(t)
	value := []byte(strings.Repeat("v", size))
	var ranges []region.Range
	for id := range stores {
		owned := keys(fmt.Sprint(id), fmt.Sprint(id+1))
		if id == 0 {
			owned.Start = nil
		} else if id == stores-1 {
			owned.End = nil
		}
		s := k.startStore(uint64(id+1), owned)
		for i := range each {
			key := fmt.Sprintf("%d/%02d", id, i)
			s.commit(s.stamp(region.Change{Key: []byte(key), Value: value}))
			ranges = append(ranges, keys(key, key+"~"))
		}
	}
	time.Sleep(2 * time.Second) // A new feed server replays the last second.
	feed := k.startFeed()
	k.awaitShards(feed)
	before := feed.peakMiB()

	now := k.now()
	var readers sync.WaitGroup
	for _, keys := range ranges {
		readers.Go(func() {
			sub, err := k.Subscribe(k.ctx, client.SubscribeOptions{Range: keys, After: now, Contents: true})
			if err != nil {
				t.Error(err)
				return
			}
			defer sub.Close()
			for batch := (client.Batch{}); batch.Resolved == 0 && err == nil; {
				batch, err = sub.Next()
			}
			if err != nil {
				t.Error(err)
			}
		})
	}
	readers.Wait()
	t.Logf("the feed server's peak was %d MiB before the subscribers, and is %d MiB after", before, feed.peakMiB())
	if peak := feed.peakMiB(); peak > limitMiB {
		t.Fatalf("with %d subscribers the feed server took %d MiB, and its limit is %d", len(ranges), peak, limitMiB)
	}
}
