package storehost

import (
	"context"

	"quarry.example/quarry/server/internal/serving/port"
	"quarry.example/quarry/server/internal/sim/storehost/table"
	"quarry.example/quarry/storefeed"
)

// feeds keeps each store's change feed in step with the regions that it leads.
type feeds struct {
	run       *runner
	history   *history
	stores    *storeSet
	regions   *regionSet
	writes    *writeSet
	reporting *reporting

	// server is nil on a host without feeds.
	server *storefeed.Server
}

// serve starts every store's feed, while the host opens.
func (f *feeds) serve(on *port.Server, clusterID uint64, secure bool, released func(*table.Row) bool) {
	f.server = storefeed.NewServer(clusterID)
	serveConn := f.server.ServeInsecure
	if secure {
		serveConn = f.server.ServeConn
	}
	on.Handle(storefeed.Protocol, serveConn)
	for _, s := range f.stores.all {
		f.start(s, released)
	}
}

// start gives a store a new feed, for its regions other than those already released to another host.
func (f *feeds) start(s *store, released func(*table.Row) bool) {
	if f.server == nil {
		return
	}
	s.feed = storefeed.New(s.id, storage{f.history, &s.brakes})
	f.regions.eachLedBy(s, func(row *table.Row) {
		if !released(row) {
			keys := f.regions.table.Range(row)
			f.adopt(s, row, storefeed.Handover{Range: keys, Open: f.writes.openIn(keys)})
		}
	})
	f.server.Add(s.feed)
	f.heed(s)
}

// heed has a store repeat the reports that feed servers ask of its feed, until it has another.
func (f *feeds) heed(s *store) {
	if s.endHeeding != nil {
		s.endHeeding()
	}
	ctx, end := context.WithCancel(f.run.ctx)
	unmapped := s.feed.Unmapped()
	s.endHeeding = end
	f.run.spawn(func() {
		for {
			select {
			case list := <-unmapped:
				for _, keys := range list {
					f.run.lockedInTurn(func() { f.reporting.repeat(s, keys) })
				}
			case <-ctx.Done():
				return
			}
		}
	})
}

// release takes a region from its leader's feed. A stopped store is not told: it is fenced, since it
// no longer ticks, and it learns what it has lost when it returns.
func (f *feeds) release(row *table.Row) storefeed.Handover {
	s, keys := f.regions.leaderOf(row), f.regions.table.Range(row)
	if !s.live() {
		s.outage.lost = append(s.outage.lost, f.regions.nextReport(row)...)
	}
	if s.feed == nil || !s.live() {
		return storefeed.Handover{Range: keys, Open: f.writes.openIn(keys)}
	}
	return s.feed.Release(keys)
}

// adopt gives a region, with its open writes, to a store's feed.
func (f *feeds) adopt(s *store, row *table.Row, handover storefeed.Handover) {
	handover.Epoch, handover.Term = row.Epoch, row.Term
	// A killed store gets a new feed when it returns.
	if s.feed != nil && (s.live() || !s.outage.killed) {
		f.run.must(s.feed.Adopt(handover))
	}
	f.writes.assign(s, handover.Range)
}
