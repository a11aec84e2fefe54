// Package frontier is a feed server's knowledge of how far each key has been captured. It turns
// the streams and scans of many stores into one stream of changes, and resolved timestamps for any
// ranges.
//
// Every key is attached to one source: a store's stream, or what was left of one when it broke or
// gave the key up. A key is resolved as far as its source's latest tick, unless it is held. So a
// tick is one assignment, and a key whose source has ended stays where it was. A key changes source
// only when a scan has replayed its history from where it stood.
//
// The package has no goroutine, clock or I/O, and is not safe for concurrent use, except as
// Watch.Resolved and Publish say. The caller gives each Stream its store's batches, makes the scans
// that it asks for, calls ApplyQueued while there is any answer Queued, and calls Advance and then
// Publish regularly. No call's cost grows with the number of regions or of open writes.
package frontier

import (
	"bytes"
	"iter"

	"quarry.example/quarry/internal/feed/holdtree"
	"quarry.example/quarry/internal/feed/keymap"
	"quarry.example/quarry/region"
)

// stepPieces is about the most pieces that one call visits.
const stepPieces = 4096

// Output is where a frontier's results go. Its functions must not use the frontier, and are only
// lent their arguments.
type Output struct {
	// Change is given a change as package feedwire encodes it. One may be given again until its key
	// is resolved past it, and the first deliveries of a key's changes are in commit order.
	Change func(encoded []byte)
	// Expired says that changes to keys at or before through were discarded before they were
	// captured, or may have been. The keys go on from there.
	Expired func(keys region.Range, through region.Timestamp)
}

// Frontier tracks the keys that have been started.
type Frontier struct {
	out      Output
	pieces   *keymap.Map[piece]
	holds    holdtree.Tree
	captured *keymap.Map[start]
	// version counts the changes to captured.
	version uint64
	sources slots[source]
	streams []*Stream
	// first and newest are the first tick heard and the latest, of any store.
	first, newest region.Timestamp
	// scans counts those under way, and largeScans and keptBytes what they have of their shared budgets.
	scans, largeScans, keptBytes int
	queue                        queue
	zoning
	// tidied is the key at which tidy goes on.
	tidied []byte
}

// piece is what the keys of one stretch have in common.
type piece struct {
	source, zone uint32
	// floor is a timestamp through which the keys' changes need not be delivered, though their source
	// may be further behind.
	floor region.Timestamp
}

// start is how keys came to be captured: from after, when the newest tick was at.
type start struct {
	captured  bool
	after, at region.Timestamp
}

// New returns a frontier that captures nothing yet.
func New(out Output) *Frontier {
	f := &Frontier{out: out, captured: keymap.New(start{}, nil), version: 1}
	f.addSource(0, Unclaimed, 0) // stopped
	f.addSource(0, Unclaimed, 0) // unclaimed
	f.firstZone = f.newZone(nil)
	f.zoneSlots = keymap.New(f.firstZone.slot, nil)
	f.pieces = keymap.New(piece{source: stopped, zone: f.firstZone.slot}, f.count)
	return f
}

// Start captures the changes later than after, to those of keys that are not captured already. It
// returns their ranges.
func (f *Frontier) Start(keys region.Range, after region.Timestamp) (started []region.Range) {
	for part, was := range f.captured.Pieces(keys) {
		if !was.captured {
			started = append(started, part)
		}
	}
	for _, part := range started {
		f.version++
		f.captured.Set(part, start{true, after, f.newest})
		f.pieces.Update(part, func(p piece) piece { return piece{source: unclaimed, zone: p.zone, floor: after} })
		for _, s := range f.streams {
			s.want(part, fresh)
		}
	}
	return started
}

// Stop ends the capture of keys, or of the first of them. If more is set, call it again for the rest.
func (f *Frontier) Stop(keys region.Range) (rest region.Range, more bool) {
	now := f.window(keys, stepPieces)
	f.version++
	f.captured.Set(now, start{})
	f.pieces.Update(now, func(p piece) piece {
		f.touch(f.zones.at(p.zone))
		return piece{source: stopped, zone: p.zone}
	})
	f.holds.Cut(now)
	for _, s := range f.streams {
		s.void(now)
	}
	return after(keys, now)
}

// Newest returns the latest tick of any store.
func (f *Frontier) Newest() region.Timestamp { return f.newest }

// Version changes whenever what Captured returns may have.
func (f *Frontier) Version() uint64 { return f.version }

// Captured returns the keys that are captured, in order.
func (f *Frontier) Captured() (ranges []region.Range) {
	for part, was := range f.captured.Pieces(region.Range{}) {
		switch n := len(ranges); {
		case !was.captured:
		case n > 0 && bytes.Equal(ranges[n-1].End, part.Start):
			ranges[n-1].End = part.End
		default:
			ranges = append(ranges, part)
		}
	}
	return ranges
}

// window returns keys, cut short after a number of pieces.
func (f *Frontier) window(keys region.Range, pieces int) region.Range {
	for part := range f.pieces.Pieces(keys) {
		if pieces--; pieces == 0 {
			return region.Range{Start: keys.Start, End: part.End}
		}
	}
	return keys
}

// after returns the keys of whole that follow part, if there are any.
func after(whole, part region.Range) (rest region.Range, some bool) {
	return region.Range{Start: part.End, End: whole.End}, len(part.End) > 0 && whole.EndsAfter(part.End)
}

// standing is how far some keys have been captured: every change at or before stood has been
// delivered, or need not be.
type standing struct {
	piece
	stood region.Timestamp
}

// standings yields keys in order, in stretches that each stand at one timestamp. The frontier must
// not change meanwhile.
func (f *Frontier) standings(keys region.Range) iter.Seq2[region.Range, standing] {
	return func(yield func(region.Range, standing) bool) {
		for part, p := range f.pieces.Pieces(keys) {
			tick, some := f.sources.at(p.source).tick, true
			free := standing{p, max(p.floor, tick)}
			for hold := range f.holds.Before(part, tick) {
				point := keymap.Point([]byte(hold.Key))
				order := bytes.Compare(part.Start, point.Start)
				if !some || order > 0 {
					continue // another transaction on the same key
				}
				if order < 0 && !yield(region.Range{Start: part.Start, End: point.Start}, free) ||
					!yield(point, standing{p, max(p.floor, f.holds.Lowest(point))}) {
					return
				}
				part, some = after(part, point)
			}
			if some && !yield(part, free) {
				return
			}
		}
	}
}

// tidyPieces is how many pieces one Advance tidies. A move leaves about two to tidy.
const tidyPieces = 256

// tidy clears the floors that their sources have passed, which lets neighbours join. Otherwise
// every boundary that a region ever had would be kept.
func (f *Frontier) tidy() {
	window := f.window(region.Range{Start: f.tidied}, tidyPieces)
	f.tidied = window.End
	held, untidy := f.holds.Lowest(window), false
	passed := func(p piece) bool { return p.floor != 0 && p.floor <= min(held, f.sources.at(p.source).tick) }
	for _, p := range f.pieces.Pieces(window) {
		untidy = untidy || passed(p)
	}
	if untidy {
		f.pieces.Update(window, func(p piece) piece {
			if passed(p) {
				p.floor = 0
			}
			return p
		})
	}
	for z := f.zoneAt(window.Start); z != nil && window.EndsAfter(z.key); z = z.next {
		f.mergeIfSmall(z, zonePieces/4)
	}
}
