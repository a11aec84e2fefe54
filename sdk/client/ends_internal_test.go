package client

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/region"
)

// returned requires that run returns, and gives its error.
func returned(t *testing.T, run func() error) error {
	ended := make(chan error, 1)
	go func() { ended <- run() }()
	select {
	case err := <-ended:
		return err
	case <-time.After(20 * time.Second):
		require.FailNow(t, "it hangs")
		return nil
	}
}

func TestRunStoreEndsWithItsClient(t *testing.T) {
	t.Parallel()
	for _, diskFailure := range []error{nil, errors.New("no disk")} {
		c := settledClient(t, 1)
		require.ErrorIs(t, returned(t, func() error {
			return c.RunStore(t.Context(), StoreConfig{ID: 1, Capacity: func() (uint64, uint64, error) {
				c.Close()
				return 1, 1, diskFailure
			}})
		}), ErrClosed)
	}
}

func TestACallThatFailsAtOnceCallsBackFromElsewhere(t *testing.T) {
	t.Parallel()
	open, closed := settledClient(t, 1), settledClient(t, 1)
	closed.Close()
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	lookup := func(ctx context.Context, c *Client, q region.Query) func(func(error)) {
		return func(done func(error)) {
			c.LookupFunc(ctx, []region.Query{q}, func(_ []region.Span, err error) { done(err) })
		}
	}
	for want, start := range map[error]func(func(error)){
		context.Canceled: lookup(ended, open, region.Query{By: region.ByKey}),
		ErrInvalid:       lookup(t.Context(), open, region.Query{By: region.ByID}),
		ErrClosed: func(done func(error)) {
			closed.SizeFunc(t.Context(), region.Range{}, func(_ region.Size, err error) { done(err) })
		},
	} {
		require.ErrorIs(t, returned(t, func() error {
			var held sync.Mutex
			outcome := make(chan error, 1)
			held.Lock()
			start(func(err error) {
				held.Lock()
				defer held.Unlock()
				outcome <- err
			})
			held.Unlock()
			return <-outcome
		}), want)
	}
}

func TestALanesOwnConnectionEndsOnceTheClientIsIdle(t *testing.T) {
	t.Parallel()
	c := settledClient(t, 1)
	_, shared, err := c.scans.route(time.Now())
	require.NoError(t, err)
	for range 2 {
		c.pool.step(func(now time.Time) { c.pool.state.Use(now) })
		own := c.pool.dialApart(shared)
		c.pool.step(func(time.Time) {})
		require.Never(t, func() bool { return own.Err() != nil }, 20*time.Millisecond, time.Millisecond)
		c.pool.step(func(now time.Time) { c.pool.state.Use(now.Add(-time.Hour)) })
		require.Eventually(t, func() bool { return own.Err() != nil }, 20*time.Second, time.Millisecond)
		require.NoError(t, shared.Err())
	}
}
