// Package sink runs a named subscription into Kafka, a folder of files or a webhook. It uses only the public SDK.
//
// At each resolved timestamp the destination is synced, then the checkpoint is saved, and only then is the timestamp
// marked at the destination. So a restart loses nothing, and repeats nothing that a marker has passed.
package sink

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/cenkalti/backoff/v5"
	"golang.org/x/sync/errgroup"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/keytext"
)

// Destination is where changes go. One goroutine calls it, and never again after an error. Each
// method retries for as long as that can help, so an error is final.
type Destination interface {
	// Open comes first. run is higher than that of any earlier sink of the subscription, if owns
	// then succeeds. That fails once a later one has begun.
	Open(ctx context.Context, run region.Timestamp, owns func() error) error
	// Write takes changes, which are only lent. None may arrive before an earlier one of its key has.
	Write(ctx context.Context, changes []region.Change) error
	// Sync returns once all that was written is safe at the destination.
	Sync(ctx context.Context) error
	// Mark tells every reader of a resolved timestamp.
	Mark(ctx context.Context, resolved region.Timestamp) error
	Close()
}

// Sink is one run of a subscription into a destination.
type Sink struct {
	Client        *client.Client
	Name          string
	To            Destination
	ResolvedEvery time.Duration
	Logger        *slog.Logger
	// After, unless 0, becomes the checkpoint, and may not be before it.
	After region.Timestamp

	changes, bytes, checkpoint atomic.Uint64
	waitingSince               atomic.Pointer[time.Time]
}

// Stats are a sink's figures since it started.
type Stats struct {
	Changes, Bytes uint64
	Checkpoint     region.Timestamp
	// Waiting is how long the destination has taken over the call in hand.
	Waiting time.Duration
}

// Stats may be called from any goroutine.
func (s *Sink) Stats() Stats {
	stats := Stats{Changes: s.changes.Load(), Bytes: s.bytes.Load(), Checkpoint: region.Timestamp(s.checkpoint.Load())}
	if since := s.waitingSince.Load(); since != nil {
		stats.Waiting = time.Since(*since)
	}
	return stats
}

// Run takes the subscription over, and goes on until ctx ends or something fails for good.
func (s *Sink) Run(ctx context.Context) error {
	saved, err := s.Client.Subscription(ctx, s.Name)
	if err != nil {
		return err
	}
	if s.After != 0 && s.After < saved.Checkpoint {
		return fmt.Errorf("the checkpoint is at %d, and never goes back: leave --after out, or create another subscription with it", saved.Checkpoint)
	}
	group, ctx := errgroup.WithContext(ctx)
	feed, err := s.Client.Subscribe(ctx, client.SubscribeOptions{
		Name: s.Name, After: s.After, ManualCheckpoint: true, ResolvedEvery: s.ResolvedEvery,
		OnLost: func(err error) { s.Logger.Warn("lost the feed server; trying again", "error", err) },
	})
	if err != nil {
		return err
	}
	defer func() { _ = feed.Close() }() // It has no checkpoint to save.
	defer s.To.Close()
	saved = client.NamedSubscription{Name: s.Name, Range: saved.Range, Checkpoint: feed.After(), FencingToken: feed.FencingToken()}
	s.checkpoint.Store(uint64(saved.Checkpoint))
	waiting := newQueue()
	group.Go(func() error { return waiting.fill(feed) })
	group.Go(func() error { return s.drain(ctx, waiting, saved) })
	return group.Wait()
}

func (s *Sink) open(ctx context.Context, saved client.NamedSubscription) error {
	var run region.Timestamp
	if err := s.askCluster(ctx, func() (err error) { run, err = s.Client.Timestamp(ctx); return err }); err != nil {
		return err
	}
	return s.timed(func() error { return s.To.Open(ctx, run, func() error { return s.save(ctx, saved) }) })
}

func (s *Sink) drain(ctx context.Context, waiting *queue, saved client.NamedSubscription) error {
	if err := s.open(ctx, saved); err != nil {
		return err
	}
	s.Logger.Info("sending changes", "subscription", s.Name, "after", saved.Checkpoint)
	for {
		batch, size, err := waiting.take(ctx)
		if err == nil && len(batch.Changes) > 0 {
			err = s.timed(func() error { return s.To.Write(ctx, batch.Changes) })
		}
		if err != nil {
			return err
		}
		s.changes.Add(uint64(len(batch.Changes)))
		s.bytes.Add(uint64(size))
		// Contents are sent again until the checkpoint has risen, so the first timestamp itself is never marked.
		if batch.Resolved > saved.Checkpoint {
			saved.Checkpoint = batch.Resolved
			if err := s.resolve(ctx, saved); err != nil {
				return err
			}
		}
	}
}

func (s *Sink) resolve(ctx context.Context, saved client.NamedSubscription) error {
	if err := s.timed(func() error { return s.To.Sync(ctx) }); err != nil {
		return err
	}
	if err := s.save(ctx, saved); err != nil {
		return err
	}
	s.checkpoint.Store(uint64(saved.Checkpoint))
	return s.timed(func() error { return s.To.Mark(ctx, saved.Checkpoint) })
}

func (s *Sink) save(ctx context.Context, saved client.NamedSubscription) error {
	return s.askCluster(ctx, func() error {
		_, err := s.Client.RenewSubscription(ctx, saved)
		return err
	})
}

func (s *Sink) timed(call func() error) error {
	s.waitingSince.Store(new(time.Now()))
	defer s.waitingSince.Store(nil)
	return call()
}

// askCluster outlasts an outage of the replicas.
func (s *Sink) askCluster(ctx context.Context, call func() error) error {
	return retry(ctx, s.Logger, "the replicas", func() error {
		err := call()
		if errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrNotReady) || errors.Is(err, client.ErrOverloaded) {
			return err
		}
		return backoff.Permanent(err)
	})
}

// retry calls try until it succeeds, ctx ends, or it returns a backoff.Permanent error.
func retry(ctx context.Context, logger *slog.Logger, whom string, try func() error) error {
	pauses := backoff.NewExponentialBackOff()
	pauses.InitialInterval, pauses.MaxInterval = 100*time.Millisecond, 5*time.Second
	_, err := backoff.Retry(ctx, func() (none struct{}, _ error) { return none, try() }, backoff.WithBackOff(pauses), backoff.WithMaxElapsedTime(0),
		backoff.WithNotify(func(err error, _ time.Duration) { logger.Warn("waiting for "+whom, "error", err) }))
	return err
}

func refused(c *region.Change, cause error) error {
	return fmt.Errorf("the destination refuses the change to %.200s at %d, of %d bytes, and nothing is skipped: %w", keytext.Quote(c.Key), c.Timestamp, size(c), cause)
}

func size(c *region.Change) int { return len(c.Key) + len(c.Value) }
