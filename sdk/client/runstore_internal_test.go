package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/region"
)

func newStoreRun(config StoreConfig) *storeRun {
	return &storeRun{StoreConfig: config, steps: map[stepName]*obedience{}, finished: wake.NewSignal()}
}

func TestAStepThatMayHaveHappenedIsNotDeclinedThoughItIsCancelled(t *testing.T) {
	for cause, declines := range map[error]int{ErrOutdated: 0, context.Canceled: 1} {
		r := newStoreRun(StoreConfig{Obey: func(context.Context, Order) error { return cause }})
		orders := []*quarryv1.Order{{Id: 1, Cancelled: true}}
		r.take(t.Context(), &quarryv1.ReportStoreResponse{Orders: orders})
		r.running.Wait()
		request, _ := r.request(orders)
		require.Len(t, request.GetDeclined(), declines)
	}
}

func TestAStepThatIsMissingFromACutListGoesOn(t *testing.T) {
	calls := make(chan context.Context, 2)
	r := newStoreRun(StoreConfig{Obey: func(ctx context.Context, _ Order) error { calls <- ctx; return nil }})
	listed := &quarryv1.ReportStoreResponse{Orders: []*quarryv1.Order{{Id: 1}}}
	for _, response := range []*quarryv1.ReportStoreResponse{listed, {Cut: true}, listed} {
		r.take(t.Context(), response)
	}
	r.running.Wait()
	require.Len(t, calls, 1)
	ctx := <-calls
	require.NoError(t, ctx.Err())
	r.take(t.Context(), new(quarryv1.ReportStoreResponse))
	require.Error(t, ctx.Err())
}

func TestEachRollCallIsAnsweredOnceAndAgainIfThatFails(t *testing.T) {
	calls := 0
	r := newStoreRun(StoreConfig{RollCall: func(context.Context, uint64) ([]region.Region, error) {
		if calls++; calls == 1 {
			return nil, errors.New("no verdict")
		}
		return nil, nil
	}})
	var answered []uint64
	for _, number := range []uint64{0, 7, 7, 7, 9, 0} {
		r.attend(t.Context(), number)
		r.running.Wait()
		request, _ := r.request(nil)
		answered = append(answered, request.GetAnswer().GetRollCall())
	}
	require.Equal(t, []uint64{0, 0, 7, 7, 9, 0}, answered)
	require.Equal(t, 3, calls)
}

func TestAnAnswerCoversMoreCopiesThanItCanName(t *testing.T) {
	var kept []region.Region
	for i := 2 * maxKept; i > 0; i-- {
		kept = append(kept, region.Region{Range: region.Range{Start: fmt.Appendf(nil, "%04d", i), End: fmt.Appendf(nil, "%04d!", i)}, Term: uint64(i)})
	}
	cover := coverKept(kept)
	require.Len(t, cover, maxKept)
	for _, r := range kept {
		require.True(t, slices.ContainsFunc(cover, func(c *quarryv1.Region) bool {
			return wire.RangeFromProto(c.GetRange()).Contains(r.Range.Start) && c.GetTerm() >= r.Term
		}))
	}
}
