package capture

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"quarry.example/quarry/internal/feed/feedwire"
	"quarry.example/quarry/internal/feed/keymap"
	"quarry.example/quarry/internal/feed/storewire"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
)

const (
	// storeTurns is how many scans a Reader makes of one store at once.
	storeTurns = 8
	// A page is read in rounds, of one region at first and then more, since it is not known how many
	// will fill it. leastShare is the fewest bytes asked of each store in a round.
	roundGrowth, maxRoundRegions, leastShare = 16, 16384, 8 << 10
	// recheckEvery is how often a read that waits for a store looks whether the keys have moved. One
	// that has changes to return waits only that long, beyond what its earlier rounds suggest.
	recheckEvery = 500 * time.Millisecond
	// loopPageBytes is the size of the pages that History and Contents read.
	loopPageBytes = 4 << 20
)

var errMissed = refusal.Unavailable.Because("the range has no store that has resolved it yet")

// Scan asks for the changes to Keys that are later than After and no later than Through, in key
// order and each key's oldest first.
type Scan struct {
	Keys           region.Range
	After, Through region.Timestamp
	// Contents asks instead for the put that each key held at Through.
	Contents bool
	// ResumeAfter leaves out the changes to the first key that are at or before it.
	ResumeAfter region.Timestamp
	// MaxBytes bounds the page, unless it has only one change.
	MaxBytes int
}

// Page is the beginning of what a Scan asks for.
type Page struct {
	// Changes are as package feedwire encodes them.
	Changes []byte
	// Unless Done, the scan goes on with Next as Keys.Start and NextAfter as ResumeAfter.
	Next      []byte
	NextAfter region.Timestamp
	Done      bool
}

// Reader reads the past from the stores that the map names. It is safe for concurrent use. Each
// store has a budget of its own, so a dead or slow one delays only the reads that need it.
type Reader struct {
	cluster Cluster
	routes  Routes
	turns   sync.Map // store ID to *semaphore.Weighted
}

// NewReader returns a reader.
func NewReader(cluster Cluster, routes Routes) *Reader {
	return &Reader{cluster: cluster, routes: routes}
}

// reading is one call of Read. Scan is what is left to read, and Page what has been.
type reading struct {
	*Reader
	Scan
	Page
	full  bool
	began time.Time
}

// Read returns one page, which may be empty. It waits for a store that is slow, and fails only if it
// can make no progress: with refusal.Expired if a store has discarded a change, and with a retryable
// error if the first keys are moving, unreachable or not resolved that far.
func (r *Reader) Read(ctx context.Context, scan Scan) (Page, error) {
	if !scan.Keys.EndsAfter(scan.Keys.Start) {
		return Page{}, refusal.Invalid.If(scan.Keys.Validate())
	}
	rd := &reading{Reader: r, Scan: scan, began: time.Now()}
	var err error
	for regions := 1; err == nil && !rd.Done && !rd.full; regions = min(regions*roundGrowth, maxRoundRegions) {
		err = rd.round(ctx, regions)
	}
	if err == nil || rd.Done || rd.ResumeAfter != scan.ResumeAfter || !bytes.Equal(rd.Keys.Start, scan.Keys.Start) {
		rd.Next, rd.NextAfter = bytes.Clone(rd.Keys.Start), rd.ResumeAfter
		return rd.Page, nil
	}
	if ctx.Err() != nil {
		return Page{}, ctx.Err()
	}
	if errors.Is(err, refusal.Expired) || errors.Is(err, refusal.Denied) {
		return Page{}, err
	}
	return Page{}, refusal.Unavailable.If(err)
}

// visit is one store's scan in a round.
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
	index int
}

// round asks every store of the next regions at once, and takes the answers in key order.
func (rd *reading) round(ctx context.Context, regions int) error {
	plan, visits, err := rd.plan(ctx, regions)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	var asking sync.WaitGroup
	defer asking.Wait()
	defer cancel()
	room := rd.MaxBytes - len(rd.Changes)
	for _, v := range visits {
		v.request.MaxBytes = min(room, max(room/len(visits), leastShare))
		asking.Go(func() { rd.call(ctx, v) })
	}
	patience := time.Now().Add(roundGrowth * time.Since(rd.began))
	for _, next := range plan {
		if err := rd.await(ctx, next.visit, patience); err != nil {
			return err
		}
		// What is cut short is left for the next page, whose first round is small and has all the room.
		if whole, err := rd.take(next); !whole {
			rd.full = true
			return err
		}
	}
	return nil
}

// plan lists the next regions, up to the first gap.
func (rd *reading) plan(ctx context.Context, regions int) (plan []stretch, visits map[uint64]*visit, err error) {
	left := rd.Keys
	page, err := rd.locate(ctx, regions)
	visits = map[uint64]*visit{}
	asked := storewire.Asked{Purpose: storewire.History, After: rd.After}
	if rd.Scan.Contents {
		asked.Purpose = storewire.Contents
	}
	for i := range page {
		span := &page[i]
		if span.IsGap() || !span.Range.Contains(left.Start) {
			break
		}
		v := visits[span.Leader]
		if v == nil {
			v = &visit{store: span.Leader, request: storewire.Scan{Through: rd.Through}, done: make(chan struct{})}
			visits[span.Leader] = v
		}
		if len(v.request.Ranges) == storewire.MaxRanges || v.keyBytes > storewire.MaxKeyBytes {
			break
		}
		asked.Keys = keymap.Clip(left, span.Range)
		resumes := rd.ResumeAfter > rd.After && !rd.Scan.Contents
		if resumes {
			asked.Keys, asked.After = keymap.Point(left.Start), rd.ResumeAfter
		}
		if n := len(v.request.Ranges); n > 0 && plan[len(plan)-1].visit == v {
			v.request.Ranges[n-1].Keys.End = asked.Keys.End
		} else {
			plan, v.request.Ranges = append(plan, stretch{v, n}), append(v.request.Ranges, asked)
		}
		v.keyBytes += len(asked.Keys.Start) + len(asked.Keys.End)
		if left.Start = asked.Keys.End; resumes || bytes.Equal(left.Start, left.End) {
			break
		}
	}
	if err == nil && len(plan) == 0 {
		err = errMissed
	}
	return plan, visits, err
}

// locate asks the map for the next regions.
func (rd *reading) locate(ctx context.Context, regions int) ([]region.Span, error) {
	keys := rd.Keys
	// The key after one of the longest is too long to ask the map about, and is in the same region.
	keys.Start = keys.Start[:min(len(keys.Start), region.MaxKeyBytes)]
	if len(keys.End) > region.MaxKeyBytes {
		keys.End = nil
	}
	page, err := rd.cluster.ScanPage(ctx, keys, region.Filter{}, regions)
	return page.Spans, err
}

func (r *Reader) call(ctx context.Context, v *visit) {
	defer close(v.done)
	found, _ := r.turns.LoadOrStore(v.store, semaphore.NewWeighted(storeTurns))
	turns := found.(*semaphore.Weighted)
	if v.err = turns.Acquire(ctx, 1); v.err == nil {
		defer turns.Release(1)
		v.answer, v.err = ask(ctx, r.routes, v.store, &v.request)
	}
}

// await waits for the store that has the next keys, for as long as it has them.
func (rd *reading) await(ctx context.Context, v *visit, patience time.Time) error {
	for {
		select {
		case <-v.done:
			return v.err
		case <-time.After(recheckEvery):
		}
		if len(rd.Changes) > 0 && time.Now().After(patience) {
			return errMissed
		}
		asking, cancel := context.WithTimeout(ctx, recheckEvery)
		spans, _ := rd.locate(asking, 1)
		if cancel(); len(spans) > 0 && spans[0].Leader != v.store {
			return errMissed
		}
	}
}

// take adds what a store said of a stretch to the page, and reports whether that was all of it.
func (rd *reading) take(s stretch) (whole bool, err error) {
	keys := s.request.Ranges[s.index].Keys
	for len(s.answer.Parts) > 0 && s.answer.Parts[0].Asked == s.index {
		part := &s.answer.Parts[0]
		s.answer.Parts = s.answer.Parts[1:]
		switch {
		case !bytes.Equal(part.Keys.Start, rd.Keys.Start):
			return false, errMissed
		case part.Outcome == storewire.Expired:
			return false, &refusal.Error{Reason: refusal.Expired, Cause: s.answer.Failure}
		case part.Outcome == storewire.Failed:
			return false, refusal.Unavailable.Because("store %d: %s", s.store, s.answer.Failure)
		case part.Outcome > storewire.Partial:
			return false, errMissed
		case !rd.add(part.Changes):
			return false, nil
		case part.Outcome == storewire.Partial:
			rd.ResumeAfter = part.Newest()
			return false, nil
		}
		rd.Keys.Start, rd.ResumeAfter, rd.Done = part.Keys.End, 0, bytes.Equal(part.Keys.End, rd.Keys.End)
		if bytes.Equal(part.Keys.End, keys.End) {
			return true, nil
		}
	}
	return false, errMissed
}

// add appends changes if they fit, or if they are the first.
func (rd *reading) add(changes []byte) bool {
	if len(rd.Changes) == 0 {
		rd.Changes = changes[:len(changes):len(changes)]
	} else if len(rd.Changes)+len(changes) > rd.MaxBytes {
		return false
	} else {
		rd.Changes = append(rd.Changes, changes...)
	}
	return true
}

// History yields, exactly once, each change to keys that is later than after and no later than
// through: in key order, and each key's oldest first. A change is only lent to yield.
//
// It waits out moves, failed stores and writes open before through, until ctx ends or yield fails.
// If a store has discarded any of the changes, the error is refusal.Expired.
func (r *Reader) History(ctx context.Context, keys region.Range, after, through region.Timestamp, yield func(*region.Change) error) error {
	return r.each(ctx, Scan{Keys: keys, After: after, Through: through, MaxBytes: loopPageBytes}, yield)
}

// Contents yields, in key order, the put that each key of keys held at a timestamp. It is
// otherwise like History.
func (r *Reader) Contents(ctx context.Context, keys region.Range, at region.Timestamp, yield func(*region.Change) error) error {
	return r.each(ctx, Scan{Keys: keys, Through: at, Contents: true, MaxBytes: loopPageBytes}, yield)
}

func (r *Reader) each(ctx context.Context, scan Scan, yield func(*region.Change) error) error {
	for retry := newBackoff(); ; {
		page, err := r.Read(ctx, scan)
		if errors.Is(err, refusal.Unavailable) && pause(ctx, retry.NextBackOff(), nil) {
			continue
		}
		var change region.Change
		for err == nil && len(page.Changes) > 0 {
			page.Changes = page.Changes[feedwire.ReadChange(page.Changes, &change):]
			err = yield(&change)
		}
		if err != nil || page.Done {
			return cmp.Or(ctx.Err(), err)
		}
		retry.Reset()
		scan.Keys.Start, scan.ResumeAfter = page.Next, page.NextAfter
	}
}
