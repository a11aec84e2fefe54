package replica

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/regionmap"
)

const (
	// watchPace is the least time between two rounds of one watcher, so that changes share messages.
	watchPace = 10 * time.Millisecond
	// watchPulse is how often a watch proves that its replica is in touch with a majority.
	watchPulse = 200 * time.Millisecond
	// changesPerRound is how many changed IDs a watcher takes from the map at a time.
	changesPerRound = 1024
	// While the whole map is sent, responses grow with what the watcher has taken. One that stops
	// reading holds the last.
	firstMapPageBytes, mapPageBytes, mapPageGrowth = 7 << 10, 60 << 10, 128
)

// The fields of a WatchResponse that are encoded by hand.
const watchRemoved, watchRegions = 3, 4

// watcher is one client's place in the map's log of changed IDs. It holds no queue: what it sends
// is always the regions' current state, a response at a time.
type watcher struct {
	*Server
	changesOnly bool
	// after is the position up to which every change has been sent, or 0 before the map has been.
	after, recovery uint64
	// round is nil between rounds. behind says that the last one left changes for the next.
	round  *watchRound
	behind bool
}

// watchRound is what remains to be sent before the watcher is at upTo: changed regions or the map,
// and then stores.
type watchRound struct {
	upTo       uint64
	changed    []uint64
	wholeMap   bool
	mapFrom    []byte
	mapBytes   int
	storeAfter uint64
}

func (s *Server) watch(ctx context.Context, c *caller, x exchange) error {
	request, err := receiveOne[quarryv1.WatchRequest](ctx, c, x)
	if err != nil {
		return err
	}
	w := &watcher{Server: s, changesOnly: request.GetChangesOnly(), after: request.GetAfter(), recovery: request.GetRecovery()}
	for {
		position, err := s.barrier(ctx)
		if err != nil {
			return err
		}
		if w.after > position && w.recovery == s.state.SkippedTerm() && w.after > s.state.Map.Stats().Position {
			return refusal.Invalid.Because("the log has not reached position %d", w.after)
		}
		if err := w.follow(ctx, c, x); err != nil {
			return err
		}
	}
}

// follow sends at least one round, and then changes as they come, for one pulse.
func (w *watcher) follow(ctx context.Context, c *caller, x exchange) error {
	pulse, cancel := context.WithTimeout(ctx, watchPulse)
	defer cancel()
	respond, keep := read{answer: w.respond}, x.keep
	for sent := false; !sent || pulse.Err() == nil || w.round != nil; sent = true {
		changed := w.state.Map.Changed()
		if err := c.work(ctx, respond, time.Time{}, keep); err != nil {
			return err
		}
		if err := x.send(0); err != nil {
			return err
		}
		if w.round == nil && !w.behind {
			time.Sleep(watchPace)
			select {
			case <-changed:
			case <-pulse.Done():
			}
		}
	}
	return nil
}

// respond appends the next response.
func (w *watcher) respond(m *mapReader, out []byte) ([]byte, error) {
	response := new(quarryv1.WatchResponse)
	if w.round == nil {
		response.Clear = w.beginRound(m)
	}
	round, more := w.round, true
	out = w.appendChanged(m, out)
	if round.wholeMap {
		out = w.appendMap(m, out)
	}
	if len(round.changed) == 0 && !round.wholeMap {
		response.Stores, more = trimPage(w.state.Stores(round.storeAfter, w.after, storesPerPage))
		if more {
			round.storeAfter = response.Stores[len(response.Stores)-1].GetId()
		}
	}
	if !more {
		w.after, w.round = round.upTo, nil
	}
	response.Position, response.Recovery = w.after, w.recovery
	return appendMessage(out, response)
}

// beginRound finds what has changed, and reports whether the watcher must start afresh.
func (w *watcher) beginRound(m *mapReader) (afresh bool) {
	// Positions from before a forced recovery may have been used again.
	if recovery := w.state.SkippedTerm(); recovery != w.recovery {
		w.after, w.recovery = 0, recovery
	}
	round, kept := new(watchRound), false
	var position, known uint64
	m.hold(func(r *regionmap.Reader) {
		position, known = r.Position(), r.ChangesUpTo()
		if w.after > 0 {
			round.changed, round.upTo, kept = r.Changes(w.after, changesPerRound)
		}
	})
	if !kept {
		w.after, round.upTo, round.wholeMap = 0, position, !w.changesOnly
	}
	slices.Sort(round.changed)
	round.changed = slices.Compact(round.changed)
	w.round, w.behind = round, round.upTo < known
	return !kept
}

func (w *watcher) appendChanged(m *mapReader, out []byte) []byte {
	var span region.Span
	for round := w.round; len(round.changed) > 0 && len(out) < pageBytes; {
		m.hold(func(r *regionmap.Reader) {
			for held := 0; held < lookupsPerHold && len(round.changed) > 0 && len(out) < pageBytes; held++ {
				if id := round.changed[0]; r.ByID(id, &span) {
					out = appendRegion(out, watchRegions, &span)
				} else {
					out = protowire.AppendVarint(protowire.AppendTag(out, watchRemoved, protowire.VarintType), id)
				}
				round.changed = round.changed[1:]
			}
		})
	}
	return out
}

func (w *watcher) appendMap(m *mapReader, out []byte) []byte {
	round, skips := w.round, pageSkips
	limit := min(firstMapPageBytes+round.mapBytes/mapPageGrowth, mapPageBytes)
	round.mapFrom = m.walk(region.Range{Start: round.mapFrom}, func(span *region.Span) bool {
		if span.IsGap() {
			skips--
		} else {
			out = appendRegion(out, watchRegions, span)
		}
		return skips > 0 && len(out) < limit
	})
	round.wholeMap, round.mapBytes = len(round.mapFrom) > 0, round.mapBytes+len(out)
	return out
}
