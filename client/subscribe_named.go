package client

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"quarry.example/quarry/internal/refusal"
	"quarry.example/quarry/region"
)

// checkpointEvery is how often a named subscription is saved, unless its TTL calls for more.
const checkpointEvery = 5 * time.Second

// checkpointer saves how far a named subscription has been consumed, which also renews it.
type checkpointer struct {
	client   *Client
	saved    NamedSubscription
	consumed atomic.Uint64
	stopped  chan struct{}
}

func (s *Subscription) resumeNamed() error {
	if s.options.After != 0 || !s.options.Range.Equal(region.Range{}) {
		return refusal.Invalid.Because("a named subscription has its own range and timestamp, so neither may be given")
	}
	all, err := s.client.Subscriptions(s.ctx)
	if err != nil {
		return err
	}
	at := slices.IndexFunc(all, func(n NamedSubscription) bool { return n.Name == s.options.Name })
	if at < 0 {
		return refusal.NotFound.Because("there is no subscription %q: it was never created, was dropped, or has expired", s.options.Name)
	}
	saved, err := s.client.RenewSubscription(s.ctx, all[at])
	if err != nil {
		return err
	}
	s.options.Range, s.resolved = saved.Range, saved.Checkpoint
	s.named = &checkpointer{client: s.client, saved: saved, stopped: make(chan struct{})}
	go func() {
		defer close(s.named.stopped)
		s.cancel(s.named.run(s.ctx))
	}()
	return nil
}

// run saves until ctx ends or the subscription is gone.
func (c *checkpointer) run(ctx context.Context) error {
	ticker := time.NewTicker(max(min(checkpointEvery, c.saved.TTL/4), time.Millisecond))
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		if err := c.save(ctx); errors.Is(err, ErrNotFound) || errors.Is(err, ErrDenied) {
			return err
		}
	}
}

func (c *checkpointer) save(ctx context.Context) error {
	_, err := c.client.RenewSubscription(ctx, NamedSubscription{
		Name: c.saved.Name, Range: c.saved.Range, Checkpoint: region.Timestamp(c.consumed.Load()),
	})
	return err
}

func (s *Subscription) markConsumed() {
	if s.named != nil {
		s.named.consumed.Store(uint64(s.resolved))
	}
}

// Checkpoint says that the last batch is consumed, and saves that now rather than in a few seconds.
// It does nothing for a subscription without a name.
func (s *Subscription) Checkpoint(ctx context.Context) error {
	if s.markConsumed(); s.named == nil {
		return nil
	}
	return s.named.save(ctx)
}
