// Package frontier is a feed server's knowledge of how far each key has been captured. It turns
// the streams of many stores into one stream of changes, and resolved timestamps for any ranges.
//
// Every key is attached to one source: a store's stream, or what was left of one when it ended or
// gave the key up. A key is resolved as far as its source's latest tick, so a tick is one
// assignment, and a key whose source has ended stays where it was. A key changes source only when
// the new one has replayed its history from where the key stood.
//
// The package has no goroutine, clock or I/O, and is not safe for concurrent use, except for
// Watch.Resolved. The caller applies each source's events in the order they were sent, sends the
// source's requests in the order they were made, and calls Advance regularly.
package frontier

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"quarry.example/quarry/internal/feed/keymap"
	"quarry.example/quarry/internal/feed/storewire"
	"quarry.example/quarry/region"
)

// shortReplay is how much history a store that connects may be asked for without first listing its
// ranges. Listing doubles the work of connecting, and avoids replaying what is captured already.
const shortReplay = 30 * time.Second

// Frontier tracks the whole keyspace.
type Frontier struct {
	deliver func(*region.Change)
	pieces  *keymap.Map[piece]
	sources slots[Source]
	// newest is the latest tick of any source.
	newest region.Timestamp
	zoning
	// swept is the key at which sweep goes on.
	swept []byte
}

// piece is what the keys of one stretch have in common.
type piece struct {
	source, zone uint32
	// floor is how far the keys were resolved when they were attached to the source, which may
	// itself be further behind.
	floor region.Timestamp
}

// New returns a frontier that captures the changes later than after. It passes each to deliver,
// valid for that call only. A change may be delivered again until its key is resolved past it, and
// the first deliveries of a key's changes are in commit order.
func New(after region.Timestamp, deliver func(*region.Change)) *Frontier {
	f := &Frontier{deliver: deliver, newest: after}
	f.pieces = keymap.New(piece{source: f.addSource(0, Unclaimed, after).slot, zone: f.firstZone(), floor: after}, f.count)
	f.whole = f.Watch(region.Range{})
	f.whole.resolved.Store(uint64(after))
	return f
}

// Apply takes in the next event of a connected source.
func (f *Frontier) Apply(s *Source, event *storewire.Message) error {
	switch event.Op {
	case storewire.Commit:
		if f.continues(s, &event.Change) {
			f.deliver(&event.Change)
		}
	case storewire.Replay:
		if !f.isResolved(&event.Change) {
			f.deliver(&event.Change)
		}
	case storewire.Hold:
		s.holds[event.ID] = hold{key: bytes.Clone(event.Change.Key), txn: event.Txn, after: event.After}
	case storewire.Unhold:
		delete(s.holds, event.ID)
	case storewire.Tick:
		f.tick(s, event.Timestamp)
	case storewire.Offer:
		f.askFor(s, event.Keys)
	case storewire.Attached:
		f.attach(s, event.Keys)
	case storewire.Leave:
		f.leave(s, event.Keys)
	case storewire.Done:
		s.unanswered--
	case storewire.Ping:
	default:
		return fmt.Errorf("message %d is not a live event", event.Op)
	}
	return nil
}

// continues reports whether a live change is the next one for its key. A change to a key that is
// not attached yet is not, and will be replayed when the key is.
func (f *Frontier) continues(s *Source, change *region.Change) bool {
	// Nearly always the answer is known without looking the key up, which would be most of the cost.
	if s.allAttached() && change.Timestamp > s.highestFloor {
		return true
	}
	p := f.pieces.At(change.Key)
	return p.source == s.slot && change.Timestamp > p.floor
}

func (f *Frontier) isResolved(change *region.Change) bool {
	p := f.pieces.At(change.Key)
	s := f.sources.at(p.source)
	return change.Timestamp <= p.floor || change.Timestamp <= s.tick && change.Timestamp <= s.resolvedAt(change.Key)
}

func (f *Frontier) tick(s *Source, now region.Timestamp) {
	s.tick, f.newest = max(s.tick, now), max(f.newest, now)
	if !s.greeted {
		s.greeted = true
		f.askForAll(s)
	}
	// A store that ticks still owns what it has not left, so it may ask for its keys back. One that
	// was deposed cannot tick, and so cannot take them from their new owner twice.
	f.askAgain(s)
}

// askAgain asks a source for the keys that others have taken from it.
func (f *Frontier) askAgain(s *Source) {
	for _, keys := range s.contested {
		f.askFor(s, keys)
	}
	s.contested = nil
}

// askForAll asks a new source for everything that it owns.
func (f *Frontier) askForAll(s *Source) {
	f.Advance()
	lowest := f.whole.Resolved()
	if s.exact = s.exact || f.newest.Time().Sub(lowest.Time()) > shortReplay; s.exact {
		s.ask(&storewire.Message{Op: storewire.List})
	} else {
		s.ask(&storewire.Message{Op: storewire.Attach, After: lowest})
	}
}

// askFor asks a source to replay keys from the lowest point at which any of them stands.
func (f *Frontier) askFor(s *Source, keys region.Range) {
	lowest := never
	for part, p := range f.pieces.Pieces(keys) {
		lowest = min(lowest, max(p.floor, f.sources.at(p.source).resolved(part)))
	}
	s.ask(&storewire.Message{Op: storewire.Attach, Keys: keys, After: lowest})
}

// attach makes s the source of keys. Each key's floor becomes exactly where it stood: any higher
// would drop a change, and any lower would repeat one that was resolved.
func (f *Frontier) attach(s *Source, keys region.Range) {
	var holding []*Source
	take := func(p piece, stood region.Timestamp) piece {
		f.sources.at(p.source).contest(keys)
		s.highestFloor = max(s.highestFloor, p.floor, stood)
		return piece{source: s.slot, zone: p.zone, floor: max(p.floor, stood)}
	}
	f.pieces.Update(keys, func(p piece) piece {
		old := f.sources.at(p.source)
		if old != s && len(old.holds) == 0 {
			return take(p, old.tick)
		}
		if old != s && !slices.Contains(holding, old) {
			holding = append(holding, old)
		}
		return p
	})
	for _, old := range holding {
		takeFromOld := func(part region.Range, stood region.Timestamp) {
			f.pieces.Update(part, func(p piece) piece {
				if p.source != old.slot {
					return p
				}
				return take(p, stood)
			})
		}
		for _, h := range old.holds {
			if keys.Contains(h.key) {
				takeFromOld(keymap.Point(h.key), old.resolvedAt(h.key))
			}
		}
		takeFromOld(keys, old.tick)
	}
}

// leave moves the keys that s gave up to a copy of s that will never advance.
func (f *Frontier) leave(s *Source, keys region.Range) {
	transit := f.addSource(s.store, InTransit, s.tick)
	transit.span = keys.Clone()
	for id, h := range s.holds {
		if keys.Contains(h.key) {
			transit.holds[id] = h
		}
	}
	f.pieces.Update(keys, func(p piece) piece {
		if p.source == s.slot {
			p.source = transit.slot
		}
		return p
	})
	// If s was heard late, it may have taken the keys from the store that they have moved on to.
	for _, other := range f.sources.all {
		if other != nil && other != s && slices.ContainsFunc(other.contested, keys.Overlaps) {
			f.askAgain(other)
		}
	}
}

// sweepPieces is how many pieces one Advance tidies. A move leaves about two to tidy.
const sweepPieces = 256

// sweep clears the floors that their sources have passed, which lets neighbours join. Otherwise
// every boundary that a region ever had would be kept.
func (f *Frontier) sweep() {
	window, seen, untidy := region.Range{Start: f.swept}, 0, false
	for part, p := range f.pieces.Pieces(window) {
		window.End, untidy = part.End, untidy || p.floor != 0
		if seen++; seen == sweepPieces {
			break
		}
	}
	f.swept = window.End
	if !untidy {
		return
	}
	f.pieces.Update(window, func(p piece) piece {
		if p.floor <= f.sources.at(p.source).lowest {
			p.floor = 0
		}
		return p
	})
}
