package client

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/wake"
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
