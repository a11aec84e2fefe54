package capture

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"quarry.example/quarry/internal/feed/keymap"
	"quarry.example/quarry/internal/feed/storewire"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
)

const (
	// regionBytes is about what a region costs in a fetch, its changes apart.
	regionBytes = 512
	// partBytes is about what a part of an answer takes, its keys and changes apart.
	partBytes = 16
	// recheckEvery is how often a fetch that waits for a store looks whether it should go on waiting.
	recheckEvery = 200 * time.Millisecond
)

// fetch reads some regions from all their stores side by side, and takes the answers in key order. It reads
// ahead only while it waits for a store, so little is wasted on a subscriber that stalls.
type fetch struct {
	*reading
	stretches []stretch
	// idle are the visits that may have more to ask, and answered brings back the others.
	idle     []*visit
	answered chan *call
	asking   sync.WaitGroup
	// giveWay ends the fetch, for others that need its memory.
	giveWay func()
	// held is the length of the answers that have parts yet to be taken.
	held int
}

// visit is what is read from one store.
type visit struct {
	store uint64
	share *storeShare
	// request has the ranges yet to be asked for, and parts what has come and is yet to be taken.
	request  storewire.Scan
	keyBytes int
	parts    []storewire.Part
	failure  string
	// err says why no more will come.
	err error
	// unanswered says that the last scan got no answer, and refused that there was no memory to read it ahead.
	unanswered, refused bool
	// answers are the charges for parts, oldest first.
	answers []heldAnswer
}

// heldAnswer is the memory of an answer that has so many parts yet to be taken.
type heldAnswer struct {
	*charge
	length, parts int
}

// stretch is some keys of one store.
type stretch struct {
	*visit
	keys region.Range
}

func (r *fetch) run(ctx context.Context, regions int) error {
	ctx, cancel := context.WithCancelCause(ctx)
	r.giveWay = func() { cancel(errNoRoom) }
	planned := r.newCharge()
	if regions > 1 && !planned.takeSpare(regions*regionBytes) {
		regions = 1
		r.shortages.Add(1)
	}
	defer func() {
		cancel(nil)
		for r.asking.Wait(); len(r.answered) > 0; {
			r.receive(<-r.answered)
		}
		for _, s := range r.stretches {
			for ; len(s.answers) > 0; s.answers = s.answers[1:] {
				s.answers[0].release()
			}
		}
		planned.release()
	}()
	spans, err := r.locate(ctx, regions)
	spans = r.bridge(ctx, spans, regions)
	planned.shrink(len(spans) * regionBytes)
	if r.plan(spans); len(r.stretches) == 0 {
		return errors.Join(err, errMissed)
	}
	for _, next := range r.stretches {
		for !r.done && next.keys.Contains(r.left.Keys.Start) {
			if err := r.await(ctx, next.visit); err != nil {
				return err
			}
			if err := r.take(next); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *fetch) newCharge() *charge { return &charge{pool: &r.memory, giveWay: r.giveWay} }

// plan shares out the spans.
func (r *fetch) plan(spans []region.Span) {
	visits, left, asked := map[uint64]*visit{}, r.left.Keys, r.left
	for i := 0; i < len(spans) && spans[i].Range.Contains(left.Start) && left.EndsAfter(left.Start); i++ {
		v := visits[spans[i].Leader]
		if v == nil {
			v = &visit{store: spans[i].Leader, share: r.shareOf(spans[i].Leader), request: storewire.Scan{Through: r.through}}
			if visits[v.store], r.idle = v, append(r.idle, v); spans[i].IsGap() || r.lost[v.store] {
				v.err = errMissed
			}
		}
		n, last := len(v.request.Ranges), len(r.stretches)-1
		if n == storewire.MaxRanges-1 || v.keyBytes > storewire.MaxKeyBytes {
			break
		}
		if asked.Keys = keymap.Clip(left, spans[i].Range); n > 0 && r.stretches[last].visit == v {
			v.request.Ranges[n-1].Keys.End, r.stretches[last].keys.End = asked.Keys.End, asked.Keys.End
		} else {
			r.stretches, v.request.Ranges = append(r.stretches, stretch{v, asked.Keys}), append(v.request.Ranges, asked)
		}
		left.Start, v.keyBytes = asked.Keys.End, v.keyBytes+len(asked.Keys.Start)+len(asked.Keys.End)
		if len(left.Start) == 0 {
			break
		}
	}
	for _, v := range r.idle {
		v.request.MaxBytes = max(firstFetchBytes/len(visits), leastBytes)
	}
	if r.answered = make(chan *call, len(visits)); len(visits) > 0 && r.resumeAfter != 0 {
		r.idle[0].resume(r.resumeAfter)
	}
}

// resume has the first key that is left read from after a timestamp.
func (v *visit) resume(after region.Timestamp) {
	first := &v.request.Ranges[0]
	begun := storewire.Asked{Keys: keymap.Point(first.Keys.Start), Purpose: first.Purpose, After: after}
	if first.Keys.Start = begun.Keys.End; first.Keys.EndsAfter(begun.Keys.End) {
		v.request.Ranges = slices.Insert(v.request.Ranges, 0, begun)
	} else {
		*first = begun
	}
}

// await waits for the store that has the next keys, for as long as it has them, and reads on from all the
// others meanwhile. If other reads are short of memory, the fetch gives up what it holds.
func (r *fetch) await(ctx context.Context, head *visit) error {
	if len(head.parts) > 0 {
		return nil
	}
	shortages, wait := r.shortages.Load(), recheckEvery
	for recheck := time.After(wait); len(head.parts) == 0 && head.err == nil; {
		r.idle = slices.DeleteFunc(r.idle, func(v *visit) bool { return v.err != nil || r.start(ctx, v, v == head) })
		select {
		case c := <-r.answered:
			r.receive(c)
		case <-recheck:
			if len(r.stretches) > 1 && r.shortages.Load() != shortages {
				return errNoRoom
			}
			asking, cancel := context.WithTimeout(ctx, wait)
			spans, _ := r.locate(asking, 1)
			if cancel(); len(spans) > 0 && !spans[0].IsGap() && spans[0].Leader != head.store {
				return errMissed
			}
			wait = min(2*wait, 5*recheckEvery)
			recheck = time.After(wait)
		}
	}
	return context.Cause(ctx)
}

// start makes a visit's next scan if there is memory for it. The head needs none, for leastBytes.
func (r *fetch) start(ctx context.Context, v *visit, head bool) bool {
	// A fetch reads ahead until it has half of spareBytes, or they are all taken.
	visits, spare := cap(r.answered), r.memory.spareLeft()
	ahead := min(spareBytes/2-r.held, spare) / visits
	c := &call{Reader: r.Reader, visit: v, charge: r.newCharge(), head: head, most: min(ahead, aheadBytes)}
	switch {
	case head && v.request.MaxBytes > spare/2:
		v.request.MaxBytes = max(spare/2, leastBytes)
		r.shortages.Add(1)
	case head:
	case ahead <= 0 || v.share.lastExcess.Load() > int64(c.most) || v.refused:
		return false
	default:
		v.request.MaxBytes = min(v.request.MaxBytes, max(min(maxFetchBytes/visits, ahead), leastBytes))
	}
	r.asking.Go(func() {
		c.run(ctx)
		r.answered <- c
	})
	return true
}

// receive takes in the end of a scan.
func (r *fetch) receive(c *call) {
	v, answer := c.visit, c.answer
	if c.failed == nil && len(answer.Parts) > 0 {
		v.answers, r.held = append(v.answers, heldAnswer{c.charge, c.length, len(answer.Parts)}), r.held+c.length
	} else {
		c.charge.release()
	}
	if v.refused = errors.Is(c.failed, errUncharged); v.refused {
		r.idle = append(r.idle, v)
		return
	}
	if v.err, v.unanswered = c.failed, c.failed != nil; v.unanswered {
		return
	}
	v.parts, v.failure = append(v.parts, answer.Parts...), cmp.Or(answer.Failure, v.failure)
	if v.request.Ranges = v.request.Ranges[answer.Covered:]; len(v.request.Ranges) == 0 {
		v.err = errMissed
		return
	}
	v.request.Ranges[0].Keys.Start, r.idle = answer.Next, append(r.idle, v)
	if n := len(answer.Parts); n > 0 && answer.Parts[n-1].Outcome == storewire.Partial {
		v.resume(answer.Parts[n-1].Newest())
	} else if n > 0 && answer.Full && bytes.Equal(answer.Parts[n-1].Keys.Start, answer.Next) {
		v.err = errMissed // A part of one key has failed.
	}
	if answer.Full {
		v.request.MaxBytes = min(v.request.MaxBytes*fetchGrowth, maxFetchBytes)
	}
}

// take passes on what a store has said of the next keys.
func (r *fetch) take(s stretch) error {
	if len(s.parts) == 0 || !bytes.Equal(s.parts[0].Keys.Start, r.left.Keys.Start) {
		if len(s.parts) > 0 && s.keys.Contains(s.parts[0].Keys.Start) {
			s.keys.End = s.parts[0].Keys.Start
		} else if r.skip != nil && s.unanswered && !errors.Is(s.err, errNoRoom) {
			r.lost[s.store] = true
		}
		return r.miss(s.keys.End, cmp.Or(s.err, errMissed))
	}
	part := s.parts[0]
	s.parts[0], s.parts = storewire.Part{}, s.parts[1:]
	if s.answers[0].parts--; s.answers[0].parts == 0 {
		defer s.answers[0].release()
		s.answers, r.held = s.answers[1:], r.held-s.answers[0].length
	}
	switch {
	case part.Outcome == storewire.Expired:
		return &refusal.Error{Reason: refusal.Expired, Cause: s.failure}
	case part.Outcome > storewire.Partial:
		return r.miss(part.Keys.End, errMissed)
	}
	return r.pass(&part)
}
