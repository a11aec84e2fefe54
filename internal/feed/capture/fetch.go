package capture

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"quarry.example/quarry/internal/feed/keymap"
	"quarry.example/quarry/internal/feed/storewire"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
)

const (
	// regionBytes is about what a region costs in a fetch, its changes apart.
	regionBytes = 512
	// recheckEvery is how often a fetch that waits for a store looks whether it should go on waiting.
	recheckEvery = 200 * time.Millisecond
)

var errCutShort = errors.New("the fetch has ended early")

// fetch asks every store of the next regions at once, and takes the answers in key order.
type fetch struct {
	*reading
	stretches []stretch
	visits    map[uint64]*visit
	// reserved is the fetch's share of the reader's memory.
	reserved               atomic.Int64
	readRegions, readBytes int
}

// visit is one store's scan.
type visit struct {
	store    uint64
	request  storewire.Scan
	keyBytes int
	// done is closed once answer or err is set.
	done   chan struct{}
	answer *storewire.Answer
	err    error
}

// stretch is one range of a visit's request.
type stretch struct {
	*visit
	index, regions int
}

func (r *fetch) run(ctx context.Context, regions, size int) error {
	defer func() { r.memory.Release(r.reserved.Load()) }()
	if regions > 1 && r.reserve(regions*regionBytes) {
		r.reserved.Add(int64(regions * regionBytes))
	} else {
		regions = 1
	}
	spans, err := r.locate(ctx, regions)
	if r.plan(spans); len(r.stretches) == 0 {
		return errors.Join(err, errMissed)
	}
	ctx, cancel := context.WithCancel(ctx)
	var asking sync.WaitGroup
	defer asking.Wait()
	defer cancel()
	for _, v := range r.visits {
		v.request.MaxBytes = max(size/len(r.visits), leastBytes)
		asking.Go(func() {
			defer close(v.done)
			v.err = r.call(ctx, v)
		})
	}
	for _, next := range r.stretches {
		if err := r.await(ctx, next.visit); err != nil {
			return err
		}
		if err := r.take(next); err != nil {
			return err
		}
	}
	return nil
}

// plan shares out the spans, up to the first gap.
func (r *fetch) plan(spans []region.Span) {
	r.visits = map[uint64]*visit{}
	left, asked := r.left.Keys, r.left
	for i := range spans {
		span := &spans[i]
		if span.IsGap() || !span.Range.Contains(left.Start) {
			return
		}
		v := r.visits[span.Leader]
		if v == nil {
			v = &visit{store: span.Leader, request: storewire.Scan{Through: r.through}, done: make(chan struct{})}
			r.visits[span.Leader] = v
		}
		n, last := len(v.request.Ranges), len(r.stretches)-1
		if n == storewire.MaxRanges || v.keyBytes > storewire.MaxKeyBytes {
			return
		}
		if asked.Keys = keymap.Clip(left, span.Range); r.resumeAfter != 0 {
			asked.Keys, asked.After = keymap.Point(left.Start), r.resumeAfter
		}
		if n > 0 && r.stretches[last].visit == v {
			v.request.Ranges[n-1].Keys.End = asked.Keys.End
			r.stretches[last].regions++
		} else {
			r.stretches, v.request.Ranges = append(r.stretches, stretch{v, n, 1}), append(v.request.Ranges, asked)
		}
		v.keyBytes += len(asked.Keys.Start) + len(asked.Keys.End)
		if left.Start = asked.Keys.End; r.resumeAfter != 0 || bytes.Equal(left.Start, left.End) {
			return
		}
	}
}

// call makes a visit's scan, within the store's budget and the reader's memory.
func (r *fetch) call(ctx context.Context, v *visit) (err error) {
	found, _ := r.slots.LoadOrStore(v.store, semaphore.NewWeighted(storeScans))
	slots := found.(*semaphore.Weighted)
	if err := slots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer slots.Release(1)
	first, reserved := v == r.stretches[0].visit, v.request.MaxBytes
	if !r.reserve(reserved) {
		if reserved, v.request.MaxBytes = 0, leastBytes; !first {
			return errCutShort
		}
	}
	answer, err := ask(ctx, r.routes, r.retention, v.store, &v.request)
	used := 0
	for i := 0; err == nil && i < len(answer.Parts); i++ {
		used += len(answer.Parts[i].Changes)
	}
	switch {
	case used <= reserved:
		r.memory.Release(int64(reserved - used))
	case reserved == 0 && used <= 2*leastBytes:
		used = 0
	case r.reserve(used - reserved):
	default:
		// One change is larger than was asked for. Only a fetch that holds nothing else may wait for room.
		if r.memory.Release(int64(reserved)); len(r.visits) > 1 || r.reserved.Load() > 0 {
			return errMissed
		}
		if err := r.memory.Acquire(ctx, int64(used)); err != nil {
			return err
		}
	}
	r.reserved.Add(int64(used))
	v.answer = answer
	return err
}

// await waits for the store that has the next keys, for as long as it has them. If others are short
// of memory meanwhile, the fetch gives up what it has read ahead.
func (r *fetch) await(ctx context.Context, v *visit) error {
	select {
	case <-v.done:
		return v.err
	default:
	}
	for shortages, wait := r.shortages.Load(), recheckEvery; ; wait = min(2*wait, 5*recheckEvery) {
		select {
		case <-v.done:
			return v.err
		case <-time.After(wait):
		}
		if len(r.stretches) > 1 && r.reserved.Load() > 0 && r.shortages.Load() != shortages {
			return errMissed
		}
		asking, cancel := context.WithTimeout(ctx, wait)
		spans, _ := r.locate(asking, 1)
		if cancel(); len(spans) > 0 && spans[0].Leader != v.store {
			return errMissed
		}
	}
}

// take passes on what a store said of a stretch, and fails unless that is all of it.
func (r *fetch) take(s stretch) error {
	answer := s.answer
	for len(answer.Parts) > 0 && answer.Parts[0].Asked == s.index && bytes.Equal(answer.Parts[0].Keys.Start, r.left.Keys.Start) {
		part := &answer.Parts[0]
		if answer.Parts = answer.Parts[1:]; part.Outcome == storewire.Expired {
			return &refusal.Error{Reason: refusal.Expired, Cause: answer.Failure}
		}
		if part.Outcome > storewire.Partial {
			return errMissed
		}
		r.readBytes += len(part.Changes)
		if err := r.pass(part); err != nil {
			return err
		}
		if bytes.Equal(part.Keys.End, s.request.Ranges[s.index].Keys.End) {
			r.readRegions += s.regions
			return nil
		}
	}
	if answer.Covered == s.index && bytes.Equal(answer.Next, r.left.Keys.Start) {
		return errCutShort
	}
	return errMissed
}
