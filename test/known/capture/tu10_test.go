//go:build known

package cases

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/storefeed"
)

// History is read faster than it was written, though each History call is slow to begin.
func TestTU10_HistoryIsReadFasterThanItWasWritten(t *testing.T) { readSlowHistory(t, "512MiB") }

// With this much memory it takes one window.
func TestTU10_Control(t *testing.T) { readSlowHistory(t, "1536MiB") }

// readSlowHistory goes by the time that the stores spend in their calls, so that the machine's speed does not count.
func readSlowHistory(t *testing.T, memory string) {
	const stores, regions, span, callTime = 6, 24, 8 * time.Second, 300 * time.Millisecond
	t.Parallel()
	k := newCluster(t)
	var all []*store
	for i := range stores {
		all = append(all, k.startOn(k.newMachine(), uint64(i+1)))
	}
	for i := range regions {
		r, s := keys(fmt.Sprintf("%02d", i), fmt.Sprintf("%02d", i+1)), all[i%stores]
		if i == 0 {
			r.Start = nil
		} else if i == regions-1 {
			r.End = nil
		}
		must(t, s.Adopt(storefeed.Handover{Range: r}))
		k.place(uint64(10+i), r, s.id)
	}
	before, value := k.now(), make([]byte, 600<<10)
	for i := range int(span / (100 * time.Millisecond)) {
		s := all[i%stores]
		s.commit(s.stamp(region.Change{Key: fmt.Appendf(nil, "%02d", i%regions), Value: value}))
		time.Sleep(100 * time.Millisecond)
	}
	written := k.now()
	time.Sleep(time.Second)
	k.awaitShards(k.startFeed("--memory", memory))
	var spent atomic.Int64
	for _, s := range all {
		s.beforeReads(func(region.Range) error { spent.Add(int64(callTime)); time.Sleep(callTime); return nil })
	}
	subscriber, tooSlow := k.subscribe(client.SubscribeOptions{After: before}), func() bool { return time.Duration(spent.Load()) > stores*span }
	if !within(longPatience, func() bool { return subscriber.passed(written) || tooSlow() }) || tooSlow() {
		t.Errorf("the stores have each spent longer on the history than the %v in which it was written", span)
	}
}
