package storehost

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"quarry.example/quarry/internal/sim/storehost/table"
	"quarry.example/quarry/region"
	"quarry.example/quarry/storefeed"
)

const (
	// trimInterval is the least time between two passes over the history.
	trimInterval = 10 * time.Second
	// trimRest is how many times longer than a pass the host waits before the next.
	trimRest = 20
)

// feeds is the host's side of the change feeds.
type feeds struct {
	server *storefeed.Server
	// trimmed is the timestamp up to which history may be gone. It is raised under the lock, and
	// before anything is dropped.
	trimmed atomic.Uint64
}

func (h *Host) openFeeds() {
	h.feeds.trimmed.Store(h.saver.record.GetTrimmed())
	if !h.cfg.Feeds {
		return
	}
	h.feeds.server = storefeed.NewServer(h.cfg.Client.ClusterID())
	h.cfg.Port.Handle(storefeed.Protocol, h.feeds.server.ServeConn)
	for _, s := range h.ordered {
		h.startFeed(s)
	}
	h.running.Go(h.keepStamping)
	h.running.Go(h.keepTrimming)
}

// startFeed gives a store that has started a new feed state.
func (h *Host) startFeed(s *store) {
	if !h.cfg.Feeds {
		return
	}
	s.feed = storefeed.New(s.id, history{h})
	h.eachRegion(s, func(row *table.Row) {
		// A region that has been released, or was being sent in an earlier life, is the receiver's.
		if d := h.handovers.leaving[row.Slot()]; row.State != table.Frozen || d != nil && !d.released {
			keys := h.table.Range(row)
			h.adopt(s, storefeed.Handover{Range: keys, Open: h.openIn(keys)})
		}
	})
	h.feeds.server.Add(s.feed)
}

// release takes a region from its store's feed. A stopped store hears nothing of it: it is fenced,
// in that it ticks no more, and it learns what it has lost when it returns.
func (h *Host) release(row *table.Row) storefeed.Handover {
	s, keys := h.leaderOf(row), h.table.Range(row)
	if s.stop != nil {
		s.stop.lost = append(s.stop.lost, h.nextReport(row)...)
	}
	if s.feed == nil || s.stop != nil {
		return storefeed.Handover{Range: keys, Open: h.openIn(keys)}
	}
	return s.feed.Release(keys)
}

func (h *Host) adopt(s *store, handover storefeed.Handover) {
	if s.feed != nil {
		h.must(s.feed.Adopt(handover))
		h.rehome(s, handover.Range)
	}
}

// tick lets every live store promise a timestamp. The table is the proof of what each one owns.
func (h *Host) tick(now region.Timestamp) {
	for _, s := range h.ordered {
		if s.stop == nil {
			s.feed.Tick(now)
		}
	}
}

func (h *Host) raiseTrimmed(point uint64) {
	h.saver.record.Trimmed = max(h.saver.record.GetTrimmed(), point)
	h.feeds.trimmed.Store(h.saver.record.GetTrimmed())
}

// keepTrimming drops the history that the retention point has passed.
func (h *Host) keepTrimming() {
	var last region.Timestamp
	for rest := trimInterval; h.pause(rest); {
		point, _, err := h.cfg.Client.Retention(h.ctx)
		if err != nil || point <= last || h.saver.newest.Load() <= uint64(last) {
			continue
		}
		began := time.Now()
		last = point
		if h.saving(h.ctx, func() error { h.raiseTrimmed(uint64(last)); return nil }) == nil {
			h.must(h.disk.Trim(h.ctx, last))
		}
		rest = max(trimInterval, trimRest*time.Since(began))
	}
}

// history is the host's disk as the feed library reads it.
type history struct{ host *Host }

func (r history) History(keys region.Range, after, through region.Timestamp, yield func(region.Change) error) error {
	if uint64(after) >= r.host.saver.newest.Load() {
		return nil
	}
	return r.retained(after, yield, func(yield visitor) error { return r.host.disk.History(keys, after, through, yield) })
}

func (r history) Contents(keys region.Range, at region.Timestamp, yield func(region.Change) error) error {
	return r.retained(at, yield, func(yield visitor) error { return r.host.disk.Contents(keys, at, yield) })
}

type visitor = func(region.Change) error

// retained refuses a read that starts before the trimmed point. A read sees the disk as it stood
// at one moment, so the point is checked once, after that moment and before anything is yielded.
func (r history) retained(from region.Timestamp, yield visitor, read func(visitor) error) error {
	check := sync.OnceValue(func() error {
		if trimmed := r.host.feeds.trimmed.Load(); uint64(from) < trimmed {
			return fmt.Errorf("%w: the store keeps history only after timestamp %d", storefeed.ErrExpired, trimmed)
		}
		return nil
	})
	err := read(func(change region.Change) error {
		if err := check(); err != nil {
			return err
		}
		return yield(change)
	})
	if err != nil {
		return err
	}
	return check()
}
