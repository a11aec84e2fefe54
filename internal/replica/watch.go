package replica

import (
	"context"
	"slices"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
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
)

// watcher is one client's place in the map's log of changed IDs. It holds no queue: what it sends
// is always the regions' current state.
type watcher struct {
	*Server
	stream      quarryv1.MapService_WatchServer
	changesOnly bool
	// after is the position up to which every change has been sent, or 0 before the map has been.
	after    uint64
	recovery uint64
	response *quarryv1.WatchResponse
	bytes    int
}

func (s mapService) Watch(request *quarryv1.WatchRequest, stream quarryv1.MapService_WatchServer) error {
	ctx := stream.Context()
	w := &watcher{Server: s.Server, stream: stream, changesOnly: request.GetChangesOnly(), after: request.GetAfter(), recovery: request.GetRecovery(), response: new(quarryv1.WatchResponse)}
	for {
		position, err := s.barrier(ctx)
		if err != nil {
			return err
		}
		if w.recovery == s.state.SkippedTerm() && w.after > max(position, s.state.Map.Stats().Position) {
			return refusal.Invalid.Because("the log has not reached position %d", w.after)
		}
		if err := w.follow(ctx); err != nil {
			return err
		}
	}
}

// follow sends at least one response, and then changes as they come, for one pulse.
func (w *watcher) follow(ctx context.Context) error {
	pulse, cancel := context.WithTimeout(ctx, watchPulse)
	defer cancel()
	for pulse.Err() == nil {
		changed := w.state.Map.Changed()
		behind, err := w.round()
		if err != nil {
			return err
		}
		if !behind {
			time.Sleep(watchPace)
			select {
			case <-changed:
			case <-pulse.Done():
			}
		}
	}
	return nil
}

func (w *watcher) round() (behind bool, err error) {
	var ids []uint64
	var upTo, position, reach uint64
	kept := false
	// Positions from before a forced recovery may have been used again.
	if recovery := w.state.SkippedTerm(); recovery != w.recovery {
		w.after, w.recovery = 0, recovery
	}
	w.state.Map.Read(func(r *regionmap.Reader) {
		if position, reach = r.Position(), r.ChangesUpTo(); w.after > 0 {
			ids, upTo, kept = r.Changes(w.after, changesPerRound)
		}
	})
	if kept {
		slices.Sort(ids)
		err = w.addChanged(slices.Compact(ids))
	} else {
		w.after, upTo, w.response.Clear = 0, position, true
		if !w.changesOnly {
			err = w.addAll()
		}
	}
	if err == nil {
		err = w.addStores()
	}
	if err != nil {
		return false, err
	}
	w.after = upTo
	return upTo < reach, w.send()
}

func (w *watcher) addChanged(ids []uint64) error {
	var span region.Span
	for chunk := range slices.Chunk(ids, lookupsPerHold) {
		w.state.Map.Read(func(r *regionmap.Reader) {
			for _, id := range chunk {
				if r.ByID(id, &span) {
					w.add(&span)
				} else {
					w.response.Removed = append(w.response.Removed, id)
				}
			}
		})
		if w.bytes > pageBytes {
			if err := w.send(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (w *watcher) addAll() error {
	page := &quarryv1.ScanRequest{Range: new(quarryv1.KeyRange)}
	for {
		next, err := w.scan(page, func(span *region.Span) {
			if !span.IsGap() {
				w.add(span)
			}
		})
		if err == nil {
			err = w.send()
		}
		if page.Range.Start = next; err != nil || len(next) == 0 {
			return err
		}
	}
}

func (w *watcher) addStores() error {
	for afterID := uint64(0); ; {
		stores, more := w.state.Stores(afterID, w.after, storesPerPage)
		if w.response.Stores = stores; !more {
			return nil
		}
		afterID = stores[len(stores)-1].GetId()
		if err := w.send(); err != nil {
			return err
		}
	}
}

func (w *watcher) add(span *region.Span) {
	w.response.Regions = append(w.response.Regions, wire.RegionToProto(owned(span)))
	w.bytes += spanBytes(span)
}

func (w *watcher) send() error {
	response := w.response
	response.Recovery = w.recovery
	response.Position, w.response, w.bytes = w.after, new(quarryv1.WatchResponse), 0
	return w.stream.Send(response)
}
