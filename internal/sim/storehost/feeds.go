package storehost

import (
	"sync/atomic"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/storehost/table"
	"quarry.example/quarry/storefeed"
)

// feeds is the host's side of the change feeds.
type feeds struct {
	// server and recency are nil on a host without feeds.
	server  *storefeed.Server
	recency *recency
	// trimmed is the timestamp up to which history may be gone. It is raised under the lock, and
	// before anything is dropped.
	trimmed atomic.Uint64
}

func (h *Host) openFeeds() (err error) {
	h.feeds.trimmed.Store(h.saver.record.GetTrimmed())
	if !h.cfg.Feeds {
		return nil
	}
	if h.feeds.recency, err = loadRecency(h.cfg.Keys, h.disk); err != nil {
		return err
	}
	h.feeds.server = storefeed.NewServer(h.cfg.Client.ClusterID())
	serve := h.feeds.server.ServeConn
	if h.cfg.TLS == nil {
		serve = h.feeds.server.ServeInsecure
	}
	h.cfg.Port.Handle(storefeed.Protocol, serve)
	for _, s := range h.ordered {
		h.startFeed(s)
	}
	h.running.Go(h.keepStamping)
	h.running.Go(h.keepTrimming)
	return nil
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
	// A killed store's feed is made anew when it returns.
	if s.feed != nil && (s.stop == nil || !s.stop.killed) {
		h.must(s.feed.Adopt(handover))
	}
	h.rehome(s, handover.Range)
}

// tick lets every live store promise a timestamp. The table is the proof of what each one owns.
func (h *Host) tick(now region.Timestamp) {
	for i, s := range h.ordered {
		if s.stop == nil {
			s.feed.Tick(now)
		}
		h.giveWay(i)
	}
}
