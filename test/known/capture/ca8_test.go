//go:build known

package cases

import (
	"fmt"
	"testing"
	"time"

	"quarry.example/quarry/client"
)

// P9 and F9: an open write holds only its key. E22: --memory bounds the process.
func TestCA8_ALargeOpenTransactionHoldsOnlyItsKeys(t *testing.T) { besideTransaction(t, 1_500_000) }

// A transaction of a hundredth the size.
func TestCA8_Control(t *testing.T) { besideTransaction(t, 15_000) }

// besideTransaction leaves a transaction open on store 1, and follows a range of store 2.
func besideTransaction(t *testing.T, writes int) {
	const limitMiB, longestStall = 512, 3 * time.Second
	k := newCluster(t)
	bulk, healthy := k.startStore(1, keys("", "x")), k.startStore(2, keys("x", ""))
	feed := k.startFeed("--memory", fmt.Sprint(limitMiB, "MiB"))
	k.awaitShards(feed)
	narrow := k.subscribe(client.SubscribeOptions{Range: keys("x", "y")})
	narrow.expect("set-up", healthy.put("x1", "v"))
	for i := range writes {
		must(t, bulk.Begin(7, fmt.Appendf(nil, "a/%012d", i)))
		if i%10_000 == 0 {
			time.Sleep(30 * time.Millisecond) // so that the store's ring of events is never overrun
		}
	}

	// Nothing more happens on store 1.
	var stalls []time.Duration
	for end := time.Now().Add(20 * time.Second); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		began := time.Now()
		if err := narrow.receive(healthy.put("x1", "v")); err != nil {
			t.Error(err)
		}
		if took := time.Since(began); took > longestStall {
			stalls = append(stalls, took.Round(100*time.Millisecond))
		}
	}
	if len(stalls) > 1 {
		t.Errorf("beside %d open writes on another store, the feed stood still again and again: %v", writes, stalls)
	}
	if t.Logf("the feed server's peak is %d MiB", feed.peakMiB()); feed.peakMiB() > limitMiB {
		t.Errorf("that is past its limit of %d MiB", limitMiB)
	}
}
