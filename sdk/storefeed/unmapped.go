package storefeed

import (
	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/region"
)

const (
	// forgetTicks is for how many ticks a store remembers which reports it has asked for. That bounds the memory, and the longest pause.
	forgetTicks = 100
	// unmappedLists is how many lists may wait for the node. Each feed server sends about one a tick.
	unmappedLists = 32
)

// unmapped passes on the feed servers' requests for reports. The store's lock guards it.
type unmapped struct {
	// lists is nil until the node has shown that it reads them.
	lists chan []region.Range
	// asked has the keys that have been passed on, until the store has made forgetAt ticks.
	asked    *keymap.Map[askedIn]
	forgetAt uint64
}

// askedIn counts the store's ticks: up to the first request for some keys, and up to the next that will be passed on.
type askedIn struct{ first, due uint64 }

// Unmapped returns a channel of keys that the store owns and whose feeds wait, because the map names another store or
// has a gap. A report of them is late or lost, so the node should send their regions' reports again, as a heartbeat would.
// Without that the feeds wait for the next heartbeat.
//
// Each list is in key order. Keys come again only after a pause that doubles from one tick, however many feed servers
// ask, so replicas that are behind get few more reports. All calls return the same channel, which is never closed.
func (s *Store) Unmapped() <-chan []region.Range {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.unmapped.lists == nil {
		s.unmapped.lists = make(chan []region.Range, unmappedLists)
	}
	return s.unmapped.lists
}

func (u *unmapped) abilities() storewire.Abilities {
	if u.lists == nil {
		return 0
	}
	return storewire.CanReportAgain
}

// passOn gives the node the parts whose reports a scan wants. It drops them if the node is behind: they are wanted again at every tick.
func (u *unmapped) passOn(request *storewire.Scan, parts []storewire.Part, ticks uint64) {
	if ticks >= u.forgetAt {
		u.asked = nil
	}
	var list []region.Range
	for i := 0; i < len(parts) && len(u.lists) < cap(u.lists); i++ {
		if part := &parts[i]; request.Ranges[part.Asked].Unmapped && u.isDue(part.Keys, ticks) {
			list = append(list, part.Keys.Clone())
		}
	}
	if list != nil {
		u.lists <- list
	}
}

// isDue reports whether any of some keys has had its pause, and begins the next for those that have.
func (u *unmapped) isDue(keys region.Range, ticks uint64) (due bool) {
	if u.asked == nil {
		u.asked, u.forgetAt = keymap.New(askedIn{}, nil), ticks+forgetTicks
	}
	u.asked.Update(keys, func(in askedIn) askedIn {
		if ticks < in.due {
			return in
		}
		if due = true; in.due == 0 {
			in.first = ticks
		}
		return askedIn{in.first, ticks + max(ticks-in.first, 1)}
	})
	return due
}

// forget is for keys that leave. If they come back, that is news to the map again.
func (u *unmapped) forget(keys region.Range) {
	if u.asked != nil {
		u.asked.Set(keys, askedIn{})
	}
}
