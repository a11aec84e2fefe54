package capture

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"quarry.example/quarry/internal/feed/keymap"
	"quarry.example/quarry/internal/feed/storewire"
	"quarry.example/quarry/region"
)

const (
	// surveyTime is how long a read waits for the stores to say what they own, before it turns to the map
	// again. After a survey that found no owner it makes no other for as long.
	surveyTime = 2 * time.Second
	// A store that leaves a survey unanswered is not waited for during silentTime, if another has the keys.
	silentTime = 5 * surveyTime
	// surveyParts is the fewest ranges that each store may name in one survey.
	surveyParts = 64
	// inDoubt stands for the owner of keys that more than one store has, or may have.
	inDoubt = math.MaxUint64
)

// bridge returns up to limit spans that have no gap in the map, or else those given. Where they begin
// with a gap, the gaps are given to the stores that own them. A read that may skip keys does not wait for this.
func (rd *reading) bridge(ctx context.Context, spans []region.Span, limit int) []region.Span {
	switch first := slices.IndexFunc(spans, func(s region.Span) bool { return s.IsGap() }); {
	case first < 0 || rd.skip != nil:
		return spans
	case first > 0:
		return spans[:first]
	case time.Now().Before(rd.nextSurvey):
		return spans
	}
	keys := keymap.Clip(rd.left.Keys, region.Range{End: spans[len(spans)-1].Range.End})
	owners, whole := rd.survey(ctx, keys, limit)
	bridged := fillGaps(spans, keys, owners, limit)
	// A store that has keys wrongly lacks their history, and only the true owner's claim shows that. Live
	// capture hears every claim as it is made, so where it goes on, a silent store is making none.
	if n := len(bridged); n > 0 && (whole || rd.isLive(ctx, keymap.Clip(keys, region.Range{End: bridged[n-1].Range.End}))) {
		return bridged
	}
	rd.nextSurvey = time.Now().Add(surveyTime)
	return spans
}

func (r *Reader) isLive(ctx context.Context, keys region.Range) bool {
	ctx, cancel := context.WithTimeout(ctx, surveyTime)
	defer cancel()
	return r.Live != nil && r.Live(ctx, keys)
}

// fillGaps returns spans with owners in place of their gaps, as far as the first key that has none.
func fillGaps(spans []region.Span, keys region.Range, owners *keymap.Map[uint64], limit int) (filled []region.Span) {
	for _, span := range spans {
		if !span.IsGap() {
			filled = append(filled, span)
			continue
		}
		for owned, store := range owners.Pieces(keymap.Clip(keys, span.Range)) {
			if store == 0 || store == inDoubt || len(filled) >= limit {
				return filled
			}
			// Stores do not know their regions' IDs, and a span without one would be a gap.
			filled = append(filled, region.Span{Region: region.Region{ID: math.MaxUint64, Range: owned, Leader: store}})
		}
	}
	return filled[:min(len(filled), limit)]
}

// survey asks the stores which of keys they own, as far as about so many regions. It reports whether all answered.
func (r *Reader) survey(ctx context.Context, keys region.Range, regions int) (owners *keymap.Map[uint64], whole bool) {
	owners = keymap.New[uint64](0, nil)
	queueing, cancel := context.WithTimeout(ctx, 2*surveyTime)
	defer cancel()
	if r.surveying.Acquire(queueing, 1) != nil {
		return owners, false
	}
	endTurn := sync.OnceFunc(func() { r.surveying.Release(1) })
	defer endTurn()
	asking, stop := context.WithTimeout(ctx, surveyTime)
	defer stop()
	stores, err := r.routes.Stores(asking)
	if err != nil || len(stores) == 0 {
		return owners, false
	}
	request := &storewire.Scan{
		Ranges:   []storewire.Asked{{Keys: keys, Purpose: storewire.List}},
		MaxBytes: leastBytes, MaxParts: min(max(2*regions/len(stores), surveyParts), storewire.MaxRanges),
	}
	var mu sync.Mutex
	var awaited, others sync.WaitGroup
	answered := 0
	for _, store := range stores {
		share, group := r.shareOf(store.ID), &awaited
		if time.Now().UnixNano() < share.silentUntil.Load() {
			group = &others
		}
		group.Go(func() {
			answer, err := ask(asking, r.routes, r.retention, store.ID, request, storewire.ReceiveAll)
			mu.Lock()
			defer mu.Unlock()
			switch {
			case err == nil:
				answered++
				share.silentUntil.Store(0)
				noteOwner(owners, store.ID, answer)
			case group == &awaited && errors.Is(asking.Err(), context.DeadlineExceeded) && ctx.Err() == nil:
				share.silentUntil.Store(time.Now().Add(silentTime).UnixNano())
			}
		})
	}
	awaited.Wait()
	endTurn()
	mu.Lock()
	if owners.At(keys.Start) != 0 {
		stop()
	}
	mu.Unlock()
	others.Wait()
	return owners, answered == len(stores)
}

func noteOwner(owners *keymap.Map[uint64], store uint64, answer *storewire.Answer) {
	for i := range answer.Parts {
		owners.Update(answer.Parts[i].Keys, func(other uint64) uint64 {
			if other != 0 {
				return inDoubt
			}
			return store
		})
	}
	if answer.Covered == 0 {
		owners.Set(region.Range{Start: answer.Next}, inDoubt)
	}
}
