package capture

import (
	"context"
	"math"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"quarry.example/quarry/internal/feed/keymap"
	"quarry.example/quarry/internal/feed/storewire"
	"quarry.example/quarry/region"
)

const (
	// surveyTime is how long a read waits for the stores to say what they own, before it turns to the map
	// again. After a survey that found no owner it makes no other for as long.
	surveyTime = 2 * time.Second
	// surveyParts is how many ranges each store names in one survey.
	surveyParts = 64
	// inDoubt stands for the owner of keys that more than one store has, or may have.
	inDoubt = math.MaxUint64
)

// bridge returns spans, unless they begin with a gap in the map whose first keys one store owns. Then it
// returns up to limit of the stretches that have an owner. A read that may skip keys does not wait for this.
func (rd *reading) bridge(ctx context.Context, spans []region.Span, limit int) []region.Span {
	if len(spans) == 0 || !spans[0].IsGap() || rd.skip != nil || time.Now().Before(rd.nextSurvey) {
		return spans
	}
	gap := keymap.Clip(rd.left.Keys, spans[0].Range)
	var owned []region.Span
	if owners, err := rd.survey(ctx, gap); err == nil {
		for keys, store := range owners.Pieces(gap) {
			if store == 0 || store == inDoubt || len(owned) == limit {
				break
			}
			// Stores do not know their regions' IDs, and a span without one would be a gap.
			owned = append(owned, region.Span{Region: region.Region{ID: math.MaxUint64, Range: keys, Leader: store}})
		}
	}
	if len(owned) == 0 {
		rd.nextSurvey = time.Now().Add(surveyTime)
		return spans
	}
	return owned
}

// survey asks the stores which of keys they own. All must answer: a store that has keys wrongly lacks their
// history, and only the true owner's claim shows that.
func (r *Reader) survey(ctx context.Context, keys region.Range) (*keymap.Map[uint64], error) {
	ctx, cancel := context.WithTimeout(ctx, surveyTime)
	defer cancel()
	if err := r.surveying.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer r.surveying.Release(1)
	stores, err := r.routes.Stores(ctx)
	if err != nil {
		return nil, err
	}
	request := &storewire.Scan{Ranges: []storewire.Asked{{Keys: keys, Purpose: storewire.List}}, MaxBytes: leastBytes, MaxParts: surveyParts}
	owners := keymap.New[uint64](0, nil)
	var mu sync.Mutex
	asking, ctx := errgroup.WithContext(ctx)
	for _, store := range stores {
		asking.Go(func() error {
			answer, err := ask(ctx, r.routes, r.retention, store.ID, request, storewire.Room{})
			if err != nil {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			for i := range answer.Parts {
				owners.Update(answer.Parts[i].Keys, func(other uint64) uint64 {
					if other != 0 {
						return inDoubt
					}
					return store.ID
				})
			}
			if answer.Covered == 0 {
				owners.Set(region.Range{Start: answer.Next}, inDoubt)
			}
			return nil
		})
	}
	return owners, asking.Wait()
}
