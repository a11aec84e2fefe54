package reading

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/regionmap"
)

const (
	// watchPace is the beat on which all watchers begin their rounds, so that changes share messages and watchers share rounds.
	watchPace = 10 * time.Millisecond
	// watchPulse is how often a watch proves that its replica is in touch with a majority.
	watchPulse = 200 * time.Millisecond
	// changesPerRound is how many changed IDs a watcher takes from the map at a time: as many as a lookup may ask for.
	changesPerRound = region.MaxBatch
	// While the whole map is sent, responses grow with what the watcher has taken. One that stops
	// reading holds the last.
	firstMapPageBytes, mapPageBytes, mapPageGrowth = 7 << 10, 60 << 10, 128
)

// StoresPerPage is the most stores in one response.
const StoresPerPage = 1024

// The fields of a WatchResponse that are encoded by hand.
const watchRemoved, watchRegions = 3, 4

// watcher is one client's place in the map's log of changed IDs. Unless it has a backlog, what it sends
// is the regions' current state, a response at a time. That state may be half of a split or merge whose
// other IDs are further on in the log, so the client is told a new position only when it has nothing newer.
type watcher struct {
	*Service
	changesOnly bool
	own         *security.Limits
	// ownDigest is mixed into the recovery that the client keeps, so that a copy which was made under other limits is cleared.
	ownDigest uint64
	// after is the position up to which every change has been sent, or 0 before the map has been.
	after, recovery uint64
	// whole is the last position at which the client's copy was exactly the map, or 0.
	whole uint64
	// began is the position whose changes, and earlier ones, it has not asked for. No region that it has is newer than readTo.
	began, readTo uint64
	// round is nil between rounds.
	round *watchRound
	// staked says that it may have a claim among the backlogs.
	staked bool
	chase  chase
	sequel
}

// sequel says when a round needs another: at once if it has left changes behind, and otherwise once changed is closed.
type sequel struct {
	behind  bool
	changed <-chan struct{}
}

// watchRound is what remains to be sent before the watcher is at upTo: changed regions or the map,
// and then stores.
type watchRound struct {
	upTo       uint64
	changed    []uint64
	backlog    bool
	wholeMap   bool
	mapFrom    []byte
	mapBytes   int
	storeAfter uint64
}

// Stream carries the responses of one call.
type Stream interface {
	// Keep copies a response, and counts it as owed to the client. Send then sends it, if there is one,
	// and waits until no more than so many bytes of this call's are unwritten.
	Keep(response []byte)
	Send(unwritten int) error
}

// Watch serves a watch of the map, until it fails or ctx ends.
func (c *Caller) Watch(ctx context.Context, request *quarryv1.WatchRequest, x Stream) error {
	s := c.Service
	w := &watcher{Service: s, own: c.codec.limits(), changesOnly: request.GetChangesOnly(), after: request.GetAfter()}
	w.ownDigest = w.own.Digest()
	w.recovery = request.GetRecovery() ^ w.ownDigest
	defer s.backlogs.drop(w)
	for first := true; ; first = false {
		position, err := s.node.Barrier(ctx)
		if err != nil {
			return refused(err)
		}
		if w.after > position && w.recovery == s.state.Recovery() && w.after > s.state.Map.Stats().Position {
			return refusal.Invalid.Because("the log has not reached position %d", w.after)
		}
		if first {
			w.began, w.whole, w.readTo = w.after, w.after, position
		}
		if err := w.follow(ctx, c, x); err != nil {
			return err
		}
	}
}

// follow sends at least one round, and then changes as they come, for one pulse and until it has sent all that this
// replica has. The wait for the next pulse's proof is long just when changes come fastest, and would leave the watcher ever further behind.
func (w *watcher) follow(ctx context.Context, c *Caller, x Stream) error {
	pulse, cancel := context.WithTimeout(ctx, watchPulse)
	defer cancel()
	respond, keep := w.respond, x.Keep
	for sent := false; !sent || pulse.Err() == nil || w.round != nil || w.behind; sent = true {
		if err := c.Work(ctx, respond, keep); err != nil {
			return err
		}
		if err := x.Send(0); err != nil {
			return err
		}
		if w.round == nil && !w.behind {
			time.Sleep(watchPace - time.Duration(time.Now().Nanosecond())%watchPace)
			select {
			case <-w.changed:
			case <-pulse.Done():
			}
		}
	}
	return nil
}

// respond appends the next response.
func (w *watcher) respond(out []byte) ([]byte, error) {
	if err := w.state.CheckRoutes(); err != nil {
		return out, err
	}
	response := new(quarryv1.WatchResponse)
	if w.round == nil {
		// Positions from before a forced recovery may have been used again.
		if recovery := w.state.Recovery(); recovery != w.recovery {
			w.after, w.recovery = 0, recovery
		}
		// Its last round did not end in a whole state.
		if w.after > w.whole {
			w.backlogs.begin(w)
		}
		if w.round == nil && w.chase.hopeless() {
			return out, errOutpaced
		}
		if w.round == nil {
			out, response.Clear = w.shared.beginRound(w, out)
		}
	} else if len(w.round.changed) > 0 {
		w.state.Map.Read(func(r *regionmap.Reader) { out = w.appendChanged(r, w.round, out) })
		w.behind = w.readTo > w.round.upTo
	}
	round, more := w.round, true
	if round.backlog {
		out = w.backlogs.appendNext(w, out)
	}
	if round.wholeMap {
		out = w.appendMap(out)
	}
	if len(round.changed) == 0 && !round.backlog && !round.wholeMap {
		response.Stores, more = TrimPage(w.state.Stores(round.storeAfter, w.after, StoresPerPage))
		if more {
			round.storeAfter = response.Stores[len(response.Stores)-1].GetId()
		}
	}
	if !more {
		if w.after, w.round = round.upTo, nil; w.readTo <= w.after {
			w.whole, w.chase = w.after, chase{}
		}
		if w.staked && w.whole == w.after {
			w.backlogs.drop(w)
		}
	}
	if !w.changesOnly {
		w.chase.sent += len(out)
	}
	response.Position, response.Recovery = w.whole, w.recovery^w.ownDigest
	if w.own != nil {
		var err error
		if out, err = clipWatched(out, w.own); err != nil {
			return out, err
		} else if err = w.own.CheckAnswer(response); err != nil {
			return out, err
		}
	}
	return Append(out, response)
}

// beginOwnRound finds the changed IDs and appends the first of their regions, at one position.
// It reports whether the watcher must start afresh.
func (w *watcher) beginOwnRound(out []byte) (_ []byte, afresh bool) {
	round, kept := new(watchRound), false
	w.round, w.sequel = round, sequel{changed: w.state.Map.Changed()}
	w.state.Map.Read(func(r *regionmap.Reader) {
		if w.after > 0 {
			kept, w.behind = round.findChanged(r, w.after, changesPerRound)
		}
		if !kept {
			w.after, w.whole, w.began = 0, 0, r.Position()
			round.upTo, round.wholeMap = r.Position(), !w.changesOnly
		}
		out = w.appendChanged(r, round, out)
	})
	return out, !kept
}

// findChanged reports whether the changes after a position are still known, and whether it has left some for later.
func (round *watchRound) findChanged(r *regionmap.Reader, after uint64, limit int) (kept, behind bool) {
	round.changed, round.upTo, kept = r.Changes(after, limit)
	slices.Sort(round.changed)
	round.changed = slices.Compact(round.changed)
	return kept, kept && round.upTo < r.ChangesUpTo()
}

func (w *watcher) appendChanged(r *regionmap.Reader, round *watchRound, out []byte) []byte {
	for len(round.changed) > 0 && len(out) < pageBytes {
		queries := make([]region.Query, 0, lookupsPerRead/2)
		for _, id := range round.changed[:min(cap(queries), len(round.changed))] {
			queries = append(queries, region.Query{By: region.ByID, ID: id})
		}
		w.readTo = r.Position()
		lookUpRoutes(r, queries, func(span *region.Span) {
			switch {
			case len(out) >= pageBytes:
				return
			case span != nil:
				out = appendRegion(out, watchRegions, span, false)
			default:
				out = protowire.AppendVarint(protowire.AppendTag(out, watchRemoved, protowire.VarintType), round.changed[0])
			}
			round.changed = round.changed[1:]
		})
	}
	return out
}

func (w *watcher) appendMap(out []byte) []byte {
	round, skips := w.round, pageSkips
	limit := min(firstMapPageBytes+round.mapBytes/mapPageGrowth, mapPageBytes)
	round.mapFrom = w.walk(region.Range{Start: round.mapFrom}, w.own, func(span *region.Span) bool {
		if span.IsGap() || span.Unconfirmed() {
			skips--
		} else {
			out = appendRegion(out, watchRegions, span, false)
		}
		return skips > 0 && len(out) < limit
	})
	w.readTo = w.state.Map.Position()
	w.behind = w.readTo > round.upTo
	round.wholeMap, round.mapBytes = len(round.mapFrom) > 0, round.mapBytes+len(out)
	return out
}
