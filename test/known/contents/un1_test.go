//go:build known

package cases

import (
	"context"
	"testing"
	"time"

	"quarry.example/quarry/client"
)

// readThroughAReset has a subscriber part of the way through 64 MiB of contents, or of history, when the
// operator runs reset-range. Neither it nor a live subscriber beside it may then go 3 s without progress.
func readThroughAReset(t *testing.T, contents, reset bool) {
	const count, longestSilence = regionCount * regionKeys, 3 * time.Second
	k := newCluster(t)
	s, before := k.startStore(), k.now()
	var keys [][]byte
	for i := range count {
		keys = append(keys, key(i))
	}
	s.put(make([]byte, 32<<10), keys...)
	// The server starts after the writes, so only the store has them.
	time.Sleep(2 * time.Second)
	k.startFeed()
	s.awaitHeartbeat()

	ctx, cancel := context.WithTimeout(k.ctx, 2*patience)
	defer cancel()
	live, err := k.connect().Subscribe(ctx, client.SubscribeOptions{})
	must(t, err)
	options := client.SubscribeOptions{Contents: true}
	if !contents {
		options = client.SubscribeOptions{After: before, Deduplicate: true}
	}
	reader, err := k.Subscribe(ctx, options)
	must(t, err)
	defer reader.Close()
	got := 0
	next := func() {
		batch, err := reader.Next()
		must(t, err)
		for _, c := range batch.Changes {
			if got == count || string(c.Key) != string(keys[got]) {
				t.Fatalf("change %d is of %q", got, c.Key)
			}
			got++
		}
	}
	for got == 0 {
		next()
	}

	if reset {
		k.run("reset-range", "--all", "--yes")
	}
	liveSilence := make(chan time.Duration)
	go func() {
		longest, last := time.Duration(0), time.Now()
		for batch, err := live.Next(); err == nil; batch, err = live.Next() {
			if batch.Resolved != 0 {
				longest, last = max(longest, time.Since(last)), time.Now()
			}
		}
		liveSilence <- max(longest, time.Since(last))
	}()
	silence, at, began := time.Duration(0), 0, time.Now()
	for last := began; got < count; {
		had := got
		if next(); got > had {
			if time.Since(last) > silence {
				silence, at = time.Since(last), had
			}
			last = time.Now()
		}
	}
	took := time.Since(began)
	cancel()
	beside := <-liveSilence
	t.Logf("the rest took %v; the longest silence was %v, after %d of %d keys; the live subscriber's was %v", took, silence, at, count, beside)
	if max(silence, beside) > longestSilence {
		t.Errorf("a feed was interrupted for %v", max(silence, beside))
	}
}

func TestUN1_AResetDoesNotInterruptAFeed(t *testing.T) {
	t.Run("contents", func(t *testing.T) { readThroughAReset(t, true, true) })
	t.Run("history", func(t *testing.T) { readThroughAReset(t, false, true) })
}

// Nothing is reset.
func TestUN1_Control(t *testing.T) {
	t.Run("contents", func(t *testing.T) { readThroughAReset(t, true, false) })
	t.Run("history", func(t *testing.T) { readThroughAReset(t, false, false) })
}
