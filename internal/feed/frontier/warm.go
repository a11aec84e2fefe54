package frontier

import (
	"iter"
	"runtime"
	"slices"

	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/internal/changefeed/storewire"
)

// A visit to a region is about twenty cache misses, one after another, and little else. So whoever has many to visit tells
// a warmer a few at a time, which has their misses overlap. That changes no result. See journal/capture/takeovers.md.

// warmer gathers the first keys of the ranges that are to be visited next.
type warmer struct {
	keys [keymap.BatchKeys][]byte
	n    int
}

// add reports whether there is room for another.
func (w *warmer) add(key []byte) (more bool) {
	w.keys[w.n] = key
	w.n++
	return w.n < len(w.keys)
}

// warm brings their zones, pieces and claims into the cache. It waits for no zone.
func (f *Frontier) warm(w *warmer) {
	keys := w.keys[:w.n]
	if w.n = 0; len(keys) < 2 {
		return
	}
	var directories [keymap.BatchKeys]*keymap.Map[*zone]
	for i := range keys {
		directories[i] = f.directory
	}
	f.directoryMu.RLock()
	zones, read := keymap.AtEach(directories[:len(keys)], keys), 0
	f.directoryMu.RUnlock()
	for _, z := range zones[:len(keys)] {
		read += int(z.lane.Load())
	}
	var pieces [keymap.BatchKeys]*keymap.Map[piece]
	var claimed [keymap.BatchKeys]*keymap.Map[*claims]
	n := 0
	for i, z := range zones[:len(keys)] {
		if z.mu.TryLock() {
			zones[n], keys[n] = z, keys[i]
			n++
		}
	}
	locked := zones[:n]
	for _, z := range locked {
		read += z.size + len(z.keys.End)
	}
	for _, z := range locked {
		if len(z.keys.Start) > 0 && len(z.keys.End) > 0 {
			read += int(z.keys.Start[0] + z.keys.End[0])
		}
	}
	n = 0
	for i, z := range locked {
		if z.pieces != nil && z.keys.Contains(keys[i]) {
			pieces[n], claimed[n], keys[n] = z.pieces, z.claims, keys[i]
			n++
		}
	}
	keymap.AtEach(pieces[:n], keys)
	for _, c := range keymap.AtEach(claimed[:n], keys) {
		if c != nil {
			read += int(c.mapped.number + c.room[0].unmappedIn)
		}
	}
	runtime.KeepAlive(read)
	for _, z := range locked {
		z.mu.Unlock()
	}
}

// warmMoves is for the first offers and leaves among some events. It returns the events after those.
func (f *Frontier) warmMoves(events []byte) (cold []byte) {
	var w warmer
	var event storewire.Event
	for more := true; more; {
		size := event.Read(events)
		events, more = events[size:], size > 0 && (event.Kind < storewire.Offer || !f.capturesAny(event.Keys) || w.add(event.Keys.Start))
	}
	f.warm(&w)
	return events
}

// warmly yields the items of a list, each once the keys that it starts at are warm.
func warmly[T any](f *Frontier, items []T, start func(*T) []byte) iter.Seq[*T] {
	return func(yield func(*T) bool) {
		var w warmer
		for some := range slices.Chunk(items, keymap.BatchKeys) {
			for i := range some {
				w.add(start(&some[i]))
			}
			f.warm(&w)
			for i := range some {
				if !yield(&some[i]) {
					return
				}
			}
		}
	}
}
