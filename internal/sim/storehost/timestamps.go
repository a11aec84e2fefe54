package storehost

import (
	"slices"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/alarm"
	"quarry.example/quarry/server/internal/sim/storehost/table"
	"quarry.example/quarry/storefeed"
)

const (
	// minTimestampInterval is the least time between a host's requests for timestamps, each of which
	// goes through the replicas' log.
	minTimestampInterval = 10 * time.Millisecond
	// maxTimestamps is the most timestamps in one request.
	maxTimestamps = 1 << 16
	// ticksAtOnce is how many stores tick before the event loop has a turn. Each then writes to every feed server.
	ticksAtOnce = 4
)

// timestamper fetches timestamps in bulk, for transactions of one key and for the feeds' ticks.
type timestamper struct {
	run    *runner
	client *client.Client
	stores *storeSet
	writes *writeSet
	// tickOffset staggers the hosts. A run opens them all at once, but real stores' timers are not in step.
	tickOffset time.Duration

	unstamped []*write
	wake      wake.Signal
}

// beginSingle opens a transaction of one key, and queues it for a timestamp.
func (t *timestamper) beginSingle(w *write, row *table.Row) error {
	w.txn = t.writes.ids.next()
	if err := t.writes.begin(w, row); err != nil {
		return err
	}
	t.unstamped = append(t.unstamped, w)
	t.wake.Raise()
	return nil
}

func (t *timestamper) loop() {
	t.run.sleep(t.tickOffset)
	ticker := time.NewTicker(storefeed.TickInterval)
	defer ticker.Stop()
	for {
		tickDue := false
		select {
		case <-t.wake:
		case <-ticker.C:
			tickDue = true
		case <-t.run.ctx.Done():
			return
		}
		began := time.Now()
		t.fetch(tickDue)
		t.run.sleep(minTimestampInterval - time.Since(began))
	}
}

// fetch makes one request, and uses its timestamps. It is called without the lock.
func (t *timestamper) fetch(tickDue bool) {
	var count int
	t.run.locked(func() { count = min(len(t.unstamped), maxTimestamps) })
	if count == 0 && !tickDue {
		return
	}
	first, err := t.client.Timestamps(t.run.ctx, uint64(count+1))
	if err != nil {
		return // The next tick tries again.
	}
	t.run.locked(func() {
		t.run.each(count, func(i int) { t.writes.stamp(t.unstamped[i], first+region.Timestamp(i)) })
		t.unstamped = slices.Delete(t.unstamped, 0, count)
	})
	if tickDue {
		t.tick(first + region.Timestamp(count))
	}
}

// tick advances every live store's resolved timestamp. A real store would first confirm that it
// still leads its regions; here the table is the truth. It is called without the lock.
func (t *timestamper) tick(now region.Timestamp) {
	for stores := range slices.Chunk(t.stores.all, ticksAtOnce) {
		t.run.locked(func() {
			t.writes.observe(now)
			for _, s := range stores {
				if s.live() {
					s.feed.Tick(now)
				}
			}
		})
		alarm.Rest()
	}
}
