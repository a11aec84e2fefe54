//go:build known

package cases

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"quarry.example/quarry/client"
)

// contentsOfLongValues spreads some values of 8 MiB over some stores, and has each subscriber read the contents of them all.
// It fails if the feed server's resident memory passes its limit by a tenth.
func contentsOfLongValues(t *testing.T, values, stores, subscribers, limitMiB int) {
	k := newCluster(t, 1)
	key, each := func(i int) string { return fmt.Sprintf("k%03d", i) }, values/stores
	for i := range stores {
		s := k.startStore(uint64(i+1), keys(key(i*each), key((i+1)*each)))
		for j := range each {
			s.put(key(i*each+j), 8<<20)
		}
	}
	// So that the feed server does not capture the values as they are written.
	time.Sleep(3 * time.Second)
	feed := k.startFeed("--memory", fmt.Sprint(limitMiB, "MiB"))
	before, began := feed.peakMemory(), time.Now()
	var judges []*judge
	for range subscribers {
		judges = append(judges, k.follow(k.connect(), client.SubscribeOptions{Range: keys(key(0), key(values)), Contents: true}))
	}
	tooMuch := func() bool { return feed.peakMemory() > limitMiB*11/10 }
	within(30*time.Second, func() bool {
		return tooMuch() || !slices.ContainsFunc(judges, func(j *judge) bool { return j.changes.Load() < int64(values) })
	})
	if tooMuch() {
		time.Sleep(2 * time.Second)
	}
	t.Logf("after %v the first subscriber has %d of %d values, and the stores have been made to read %d; the feed server's peak went from %d to %d MiB",
		time.Since(began).Round(time.Millisecond), judges[0].changes.Load(), values, k.disk.contentsRead.Load(), before, feed.peakMemory())
	if tooMuch() {
		t.Errorf("a feed server with --memory %dMiB took %d MiB", limitMiB, feed.peakMemory())
	}
}

func TestSU2_ReadingContentsStaysWithinMemory(t *testing.T) { contentsOfLongValues(t, 96, 96, 1, 512) }

// The same values are in one store.
func TestSU2_Control(t *testing.T) { contentsOfLongValues(t, 96, 1, 1, 512) }
