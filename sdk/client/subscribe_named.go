package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
)

// checkpointEvery is how often a named subscription is saved, unless its TTL calls for more.
const checkpointEvery = 5 * time.Second

// checkpointer saves how far a named subscription has been consumed, which also renews it.
type checkpointer struct {
	client *Client
	saved  NamedSubscription
	// token is 0 for a subscriber that only peeks.
	token    uint64
	consumed atomic.Uint64
	stopped  chan struct{}
}

// newToken returns a random number other than 0. The client picks its tokens, so that a request
// that is retried cannot fence its own sender.
func newToken() uint64 { return rand.Uint64() | 1 }

func (s *Subscription) resumeNamed() error {
	if s.options.After != 0 || !s.options.Range.Equal(region.Range{}) {
		return refusal.Invalid.Because("a named subscription has its own range and timestamp, so neither may be given")
	}
	saved, err := s.client.Subscription(s.ctx, s.options.Name)
	if err != nil {
		return err
	}
	var token uint64
	if !s.options.Peek {
		token = newToken()
		request := &quarryv1.SaveSubscriptionRequest{MustExist: true, ResumeToken: token}
		if saved, err = s.client.saveSubscription(s.ctx, NamedSubscription{Name: saved.Name, Range: saved.Range}, request); err != nil {
			return err
		}
	}
	s.options.Range, s.resolved = saved.Range, saved.Checkpoint
	s.named = &checkpointer{client: s.client, saved: saved, token: token, stopped: make(chan struct{})}
	go func() {
		defer close(s.named.stopped)
		if err := s.named.run(s.ctx); err != nil {
			s.cancel(err)
		}
	}()
	return nil
}

// run saves until ctx ends or the subscription is no longer this subscriber's. One that peeks keeps
// the subscription from expiring if it may, and reads on if it may not.
func (c *checkpointer) run(ctx context.Context) error {
	ticker := time.NewTicker(max(min(checkpointEvery, c.saved.TTL/4), time.Millisecond))
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return nil
		}
		switch err := c.save(ctx, false); {
		case c.token == 0 && errors.Is(err, ErrDenied):
			return nil
		case subscriptionLost(err):
			return err
		}
	}
}

// subscriptionLost says whether a save was refused for good. ErrInvalid is for a subscription that
// was made again with another range.
func subscriptionLost(err error) bool {
	return errors.Is(err, ErrNotFound) || errors.Is(err, ErrDenied) || errors.Is(err, ErrFenced) || errors.Is(err, ErrInvalid)
}

func (c *checkpointer) save(ctx context.Context, release bool) error {
	_, err := c.client.saveSubscription(ctx, NamedSubscription{
		Name: c.saved.Name, Range: c.saved.Range, Checkpoint: region.Timestamp(c.consumed.Load()), FencingToken: c.token,
	}, &quarryv1.SaveSubscriptionRequest{MustExist: true, Release: release})
	return err
}

// close waits for run to end, and makes the last save.
func (c *checkpointer) close(ctx context.Context) error {
	if <-c.stopped; c.token == 0 {
		return nil
	}
	return c.save(ctx, true)
}

func (s *Subscription) markConsumed() {
	if s.FencingToken() != 0 {
		s.named.consumed.Store(uint64(s.resolved))
	}
}

// FencingToken returns the token under which this subscriber took its named subscription over. It
// is 0 without a name, and with Peek.
func (s *Subscription) FencingToken() uint64 {
	if s.named == nil {
		return 0
	}
	return s.named.token
}

// Checkpoint says that the last batch is consumed, and saves that now rather than in a few seconds.
// It does nothing for a subscription without a name, or with Peek.
func (s *Subscription) Checkpoint(ctx context.Context) error {
	if s.FencingToken() == 0 {
		return nil
	}
	s.markConsumed()
	err := s.named.save(ctx, false)
	if subscriptionLost(err) {
		s.cancel(err)
	}
	return err
}
