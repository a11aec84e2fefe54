package storehost

import (
	"slices"
	"time"

	"quarry.example/quarry/region"
	"quarry.example/quarry/storefeed"
)

const (
	// stampGap is the least time between a host's requests for timestamps, each of which goes
	// through the replicas' log.
	stampGap = 10 * time.Millisecond
	// maxStamps is the most timestamps in one request.
	maxStamps = 1 << 16
)

// keepStamping gets the timestamps of transactions of one key, and of the feeds' ticks.
func (h *Host) keepStamping() {
	// A run opens all its hosts at once, but real stores' timers are not in step.
	h.pause(storefeed.TickInterval * time.Duration(h.cfg.Index) / time.Duration(h.cfg.Workload.Cluster.StoreHosts))
	ticker := time.NewTicker(storefeed.TickInterval)
	defer ticker.Stop()
	for {
		ticking := false
		select {
		case <-h.writes.wake:
		case <-ticker.C:
			ticking = true
		case <-h.ctx.Done():
			return
		}
		began := time.Now()
		h.stampWaiting(ticking)
		h.pause(stampGap - time.Since(began))
	}
}

func (h *Host) stampWaiting(ticking bool) {
	var count int
	h.locked(func() { count = min(len(h.writes.unstamped), maxStamps) })
	if count == 0 && !ticking {
		return
	}
	first, err := h.cfg.Client.Timestamps(h.ctx, uint64(count+1))
	if err != nil {
		return // The next tick tries again.
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	for i := range count {
		h.stamp(h.writes.unstamped[i], first+region.Timestamp(i))
		h.giveWay(i)
	}
	h.writes.unstamped = slices.Delete(h.writes.unstamped, 0, count)
	if last := first + region.Timestamp(count); ticking {
		h.writes.newest = max(h.writes.newest, last)
		h.tick(last)
	}
}

func (h *Host) stamp(w *write, ts region.Timestamp) {
	// An earlier time would overlook a hold that ended while this write kept its key waiting.
	q, now := w.queue, time.Now()
	h.must(q.store.feed.Stamp(w.txn, w.Key, ts))
	h.writes.newest = max(h.writes.newest, ts)
	w.Timestamp, w.after, w.ripe = ts, ts-1, now.Add(w.hold)
	if len(q.writes) > 1 {
		q.remove(w)
		q.insert(w)
	}
	if w.hold > 0 {
		h.writes.ripening.add(w.ripe, q)
	}
	h.commitRipe(q, now)
}
