package capture

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/frontier"
)

const (
	// A fetch looks fewRegions ahead for stores to ask, and then fetchGrowth times as far, up to maxRegions. Each takes regionBytes.
	fewRegions, maxRegions, regionBytes = 128, 4096, 256
	// Its first scans ask for firstFetchBytes between them.
	firstFetchBytes, fetchGrowth = 32 << 10, 16
	// It begins afresh once its misses have taken missedShare times as long as the rest.
	missedShare = 4
	// recheckEvery is how often a fetch that waits for a store looks whether it should go on waiting.
	recheckEvery = 200 * time.Millisecond
)

// fetch asks each store for all that it has of some keys, side by side, and merges the answers. Each key is taken
// from the store that capture follows for it, or did as the answer came, and only if that store's answer says that it had the key throughout.
type fetch struct {
	*reading
	end []byte
	// outer, unless it is nil, waits for this fetch to read keys that its own answers lack.
	outer *fetch
	// spans say whose the next keys are.
	spans []region.Span
	// mapped, unless it is 0, is the next store of keys that are in transit.
	mapped uint64
	visits map[uint64]*visit
	// idle are the visits that may have more to ask, and answered brings back the others, which asking counts.
	idle     []*visit
	answered chan *call
	asking   int
	// giveWay ends the fetch, for others that need its memory.
	giveWay func()
	// held is the memory of the answers that have parts yet to be taken, and keyBytes about what a part's keys take.
	held, keyBytes int
	// share is how much each store may be asked for.
	share int
	// shortagesBefore is the reader's count as the present wait began.
	shortagesBefore uint64
	// misses counts the stretches that have been read by themselves since it began, and missed is how long those took.
	misses int
	began  time.Time
	missed time.Duration
}

// run reads the keys, or some of them. Unless they are wide, which is more than one region, it needs no spare memory.
func (f *fetch) run(ctx context.Context, wide bool) error {
	ctx, cancel := context.WithCancelCause(ctx)
	f.giveWay, f.visits, f.answered = func() { cancel(errNoRoom) }, map[uint64]*visit{}, make(chan *call, fewRegions)
	f.began = time.Now()
	located := f.newCharge()
	defer func() {
		for cancel(nil); f.asking > 0; {
			f.receive(<-f.answered)
		}
		for _, v := range f.visits {
			for _, answer := range v.answers {
				answer.release()
			}
		}
		located.release()
	}()
	for regions := fewRegions; !f.reached(f.end); regions = min(regions*fetchGrowth, maxRegions) {
		if wide && !located.takeSpare(regions*regionBytes) {
			f.shortages.Add(1)
			return errNoRoom
		}
		f.locate(regions)
		located.shrink(len(f.spans) * regionBytes)
		for i := range f.spans {
			for span := &f.spans[i]; !f.reached(span.Range.End); {
				if err := f.step(ctx, f.visits[span.Leader], span.Range); err != nil || f.isStale() {
					return err
				}
			}
		}
	}
	return nil
}

// isStale says that its misses have cost more scans than a new fetch would, or much more time. A store that was away when the keys
// were located, or asked for, would otherwise cost a round trip for each of its regions, one after another.
func (f *fetch) isStale() bool {
	return f.misses > len(f.visits) || f.missed > missedShare*(time.Since(f.began)-f.missed)
}

func (f *fetch) newCharge() *charge { return &charge{pool: &f.memory, giveWay: f.giveWay} }

func (f *fetch) rest() region.Range { return region.Range{Start: f.left.Keys.Start, End: f.end} }

// narrow keeps the fetch to the next store's keys. If they are in transit it goes by the handover or the map, as capture would: a server
// that is short of cores may never be attached to a region before it moves again.
func (f *fetch) narrow(ctx context.Context) {
	next := f.owners(f.rest(), f.through, 1)[0]
	if f.end = next.Range.End; !next.IsGap() || next.Term == 0 {
		return
	}
	if taker := f.provenTaker(ctx, next.Range); taker != nil {
		f.end, f.mapped = taker.Keys.End, taker.Store
	} else if found, err := f.cluster.Lookup(ctx, []region.Query{FirstKey(next.Range)}); err == nil && found[0].Range.Overlaps(next.Range) {
		f.end, f.mapped = keymap.Clip(next.Range, found[0].Range).End, found[0].Leader
	}
}

// provenTaker returns the store that the first of some keys in transit have been handed to, or nil.
func (f *fetch) provenTaker(ctx context.Context, keys region.Range) *frontier.Taker {
	taker := f.takerOf(keys, f.through)
	if taker == nil || f.lost[taker.Store] {
		return nil
	}
	request := &storewire.Scan{Ranges: []storewire.Asked{{Keys: taker.Keys, Purpose: storewire.List}}, Through: storewire.WithPromises, MaxParts: 1}
	leave, err := f.shareOf(taker.Store).scans.Enter(ctx, request.From())
	if err != nil {
		return nil
	}
	defer leave()
	answer, err := ask(ctx, f.routes, f.retention, taker.Store, request, func(ctx context.Context, length int, body io.Reader) ([]byte, error) {
		if length > storewire.PartBytes {
			return nil, errUncharged
		}
		return storewire.ReceiveAll(ctx, length, body)
	})
	if err != nil || len(answer.Parts) == 0 || !answer.Parts[0].Keys.Contains(keys.Start) || !taker.Proves(&answer.Parts[0]) {
		return nil
	}
	taker.Keys = answer.Parts[0].Keys
	return taker
}

// locate finds the stores of the next regions, and has a visit made to each.
func (f *fetch) locate(regions int) {
	f.spans, f.keyBytes = f.owners(f.rest(), f.through, regions), 0
	for i := range f.spans {
		span := &f.spans[i]
		span.Leader = cmp.Or(span.Leader, f.mapped)
		if f.keyBytes += 2 * len(span.Range.End); f.visits[span.Leader] == nil {
			f.visits[span.Leader] = &visit{store: span.Leader, share: f.shareOf(span.Leader)}
			f.begin(f.visits[span.Leader], span.Range.Start)
		}
	}
	f.keyBytes /= len(f.spans)
}

// begin has a visit ask for the keys from start on.
func (f *fetch) begin(v *visit, start []byte) {
	if v.err = errMissed; v.store == 0 || f.lost[v.store] {
		return
	}
	asked := f.left
	asked.Keys = region.Range{Start: start, End: f.end}
	v.request, v.err, v.unanswered, f.idle = storewire.Scan{Ranges: []storewire.Asked{asked}, Through: f.through}, nil, false, append(f.idle, v)
	if f.resumeAfter != 0 && bytes.Equal(start, f.left.Keys.Start) {
		v.resume(f.resumeAfter)
	}
}

// step reads on in keys, which should be the visit's.
func (f *fetch) step(ctx context.Context, v *visit, keys region.Range) error {
	if err := f.await(ctx, v); err != nil {
		return err
	}
	next, part := f.left.Keys.Start, v.nextPart()
	switch {
	case part == nil:
		if f.skip != nil && v.unanswered && !errors.Is(v.err, errNoRoom) {
			f.lost[v.store] = true
		}
		err := f.miss(ctx, keys.End, v.err)
		if err == nil && v.unanswered && !f.reached(f.end) {
			f.begin(v, f.left.Keys.Start)
		}
		return err
	case !part.Keys.EndsAfter(next):
	case !part.Keys.Contains(next):
		return f.miss(ctx, keymap.Clip(keys, region.Range{End: part.Keys.Start}).End, errMissed)
	case part.Outcome == storewire.Expired:
		return &refusal.Error{Reason: refusal.Expired, Cause: v.failure}
	case part.Outcome > storewire.Partial:
		return f.miss(ctx, keymap.Clip(keys, part.Keys).End, errMissed)
	default:
		if err := f.pass(part, keymap.Clip(keys, part.Keys).End); err != nil || part.Outcome == storewire.Complete && !f.reached(part.Keys.End) {
			return err
		}
	}
	// A fetch first reads ahead only while it waits, so little is wasted on a subscriber that stalls.
	if f.held -= v.dropPart(); len(f.spans) > fewRegions && v.untaken <= f.share/2 && !v.asking && v.err == nil {
		f.startIdle(ctx, nil)
	}
	return nil
}

// miss is for the next keys, up to end, when their store's answer lacks them. They have usually moved since their last store
// answered. Otherwise they are read by themselves, which takes round trips in which more keys move, and what has come of the others stays.
func (f *fetch) miss(ctx context.Context, end []byte, why error) error {
	if part := f.formerPart(); part != nil {
		return f.pass(part, keymap.Clip(part.Keys, region.Range{End: end}).End)
	}
	switch {
	case errors.Is(why, errNoRoom) || errors.Is(why, refusal.Denied) && f.skip == nil || f.outer != nil:
		return why
	case f.skip != nil:
		f.skipTo(end)
		return nil
	default:
		f.misses, f.shortagesBefore = f.misses+1, f.shortages.Load()
		defer func(began time.Time) { f.missed += time.Since(began) }(time.Now())
		return f.readTo(ctx, end, f)
	}
}

// formerPart returns one that has the next keys, from any store that capture followed for them, or nil.
func (f *fetch) formerPart() *storewire.Part {
	if f.skip == nil && f.resumeAfter == 0 {
		for _, v := range f.visits {
			if part := v.partFrom(f.left.Keys.Start); part != nil {
				return part
			}
		}
	}
	return nil
}

// isInTheWay reports whether a fetch that waits has read ahead, and other reads have been short of memory meanwhile. f may be nil.
func (f *fetch) isInTheWay() bool {
	return f != nil && (len(f.visits) > 1 && f.shortages.Load() != f.shortagesBefore || f.outer.isInTheWay())
}

// await waits for the store that has the next keys, for as long as it has them, and reads on from all the others meanwhile.
func (f *fetch) await(ctx context.Context, head *visit) error {
	if len(head.answers) > 0 {
		return nil
	}
	wait := recheckEvery
	f.shortagesBefore = f.shortages.Load()
	for recheck := time.After(wait); len(head.answers) == 0 && head.err == nil; {
		f.startIdle(ctx, head)
		select {
		case c := <-f.answered:
			for f.receive(c); len(f.answered) > 0; {
				f.receive(<-f.answered)
			}
		case <-recheck:
			if f.isInTheWay() {
				return errNoRoom
			}
			if owner := f.owners(f.rest(), f.through, 1)[0].Leader; cmp.Or(owner, head.store) != head.store {
				return errMissed
			}
			wait = min(2*wait, 5*recheckEvery)
			recheck = time.After(wait)
		}
	}
	return context.Cause(ctx)
}

// startIdle makes the head's next scan, and those of the visits that run low if there is memory for them.
func (f *fetch) startIdle(ctx context.Context, head *visit) {
	// A visit may hold two answers, so a fetch takes up to two thirds of what the others have left.
	spare := f.memory.spareLeft()
	f.share = min((spare+f.held)/3, spare) / len(f.visits)
	f.idle = slices.DeleteFunc(f.idle, func(v *visit) bool {
		most := min(f.share, aheadBytes)
		if v != head && (v.untaken > f.share/2 || f.share == 0 || v.refused || v.share.lastExcess.Load() > int64(most)) {
			return false
		}
		wanted := cmp.Or(v.request.MaxBytes, firstFetchBytes/len(f.visits))
		if v == head && wanted > spare/2 {
			f.shortages.Add(1)
		}
		v.request.MaxBytes = max(min(wanted, f.share), leastBytes)
		// A store lists all these parts before it reads any, so they should not be many more than will fit.
		v.request.MaxParts = min(v.request.MaxBytes/max(f.keyBytes+partBytes, v.partLength/2)+2, storewire.MaxRanges)
		c := &call{Reader: f.Reader, visit: v, charge: f.newCharge(), head: v == head, alone: len(f.visits) == 1, most: most, keyBytes: f.keyBytes}
		v.asking, f.asking = true, f.asking+1
		go func() {
			c.run(ctx)
			f.answered <- c
		}()
		return true
	})
}

// receive takes in the end of a scan.
func (f *fetch) receive(c *call) {
	f.asking--
	if f.held += c.receive(c); c.err == nil {
		f.idle = append(f.idle, c.visit)
	}
}
