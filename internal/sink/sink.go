// Package sink runs a named subscription into Kafka, a folder of files or a webhook. It uses only the public SDK.
//
// At each resolved timestamp the destination is synced, then the checkpoint is saved, and only then is the timestamp
// marked at the destination. So a restart loses nothing, and repeats nothing that a marker has passed.
//
// A subscription with parts has one such run for each, in whichever sink holds the part.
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
	// ForPart is called instead of all those, from any goroutine. It returns the destination of one part, and whether
	// that is read apart from the others, and so has markers of its own.
	ForPart(index int) (to Destination, apart bool)
}

// Sink sends a subscription, or its share of one, to a destination.
type Sink struct {
	Client        *client.Client
	Name          string
	To            Destination
	ResolvedEvery time.Duration
	Logger        *slog.Logger
	// After, unless 0, becomes the checkpoint, and may not be before it.
	After region.Timestamp
	// Worker is this sink's name among those that share a subscription's parts.
	Worker string

	changes, bytes, checkpoint atomic.Uint64
	waitingSince               [region.MaxSubscriptionParts]atomic.Pointer[time.Time]
}

// Stats are a sink's figures since it started.
type Stats struct {
	Changes, Bytes uint64
	Checkpoint     region.Timestamp
	// Waiting is how long the destination has taken over the oldest call in hand.
	Waiting time.Duration
}

// Stats may be called from any goroutine.
func (s *Sink) Stats() Stats {
	stats := Stats{Changes: s.changes.Load(), Bytes: s.bytes.Load(), Checkpoint: region.Timestamp(s.checkpoint.Load())}
	for i := range s.waitingSince {
		if since := s.waitingSince[i].Load(); since != nil {
			stats.Waiting = max(stats.Waiting, time.Since(*since))
		}
	}
	return stats
}

// Run takes the subscription over, or joins its workers if it has parts, and goes on until ctx ends or something fails for good.
func (s *Sink) Run(ctx context.Context) error {
	saved, err := s.Client.Subscription(ctx, s.Name)
	if err != nil {
		return err
	}
	if s.After != 0 && s.After < saved.Checkpoint {
		return fmt.Errorf("the checkpoint is at %d, and never goes back: leave --after out, or create another subscription with it", saved.Checkpoint)
	}
	s.checkpoint.Store(uint64(saved.Checkpoint))
	if len(saved.Parts) == 0 {
		return (&run{Sink: s, to: s.To, marked: saved.Checkpoint}).send(ctx, saved.Range, client.SubscribeOptions{After: s.After})
	}
	return s.Client.Work(ctx, s.Name, s.Worker, func(ctx context.Context, part *client.SubscriptionPart) error {
		// A part can come at any time, so it waits for the feed servers too.
		return s.askCluster(ctx, func() error {
			r, options := &run{Sink: s, part: part.Index, marked: saved.Checkpoint}, client.SubscribeOptions{Part: part}
			if r.to, r.apart = s.To.ForPart(part.Index); s.After > part.Checkpoint {
				options.After = s.After
			}
			return r.send(ctx, saved.Range, options)
		})
	})
}

// run sends a whole subscription, or one part of it.
type run struct {
	*Sink
	to    Destination
	part  int
	apart bool
	// lowest is the subscription's checkpoint, as of the last save.
	marked, lowest region.Timestamp
}

func (s *run) send(ctx context.Context, whole region.Range, options client.SubscribeOptions) error {
	group, ctx := errgroup.WithContext(ctx)
	options.Name, options.ManualCheckpoint, options.ResolvedEvery = s.Name, true, s.ResolvedEvery
	options.OnLost = func(err error) { s.Logger.Warn("lost the feed server; trying again", "error", err) }
	feed, err := s.Client.Subscribe(ctx, options)
	if err != nil {
		return err
	}
	defer func() { _ = feed.Close() }() // It has no checkpoint to save.
	defer s.to.Close()
	saved := client.NamedSubscription{Name: s.Name, Range: whole, Checkpoint: feed.After(), FencingToken: feed.FencingToken()}
	waiting := newQueue()
	group.Go(func() error { return waiting.fill(feed) })
	group.Go(func() error { return s.drain(ctx, waiting, saved) })
	return group.Wait()
}

func (s *run) open(ctx context.Context, saved client.NamedSubscription) error {
	var run region.Timestamp
	if err := s.askCluster(ctx, func() (err error) { run, err = s.Client.Timestamp(ctx); return err }); err != nil {
		return err
	}
	return s.timed(func() error { return s.to.Open(ctx, run, func() error { return s.save(ctx, saved) }) })
}

func (s *run) drain(ctx context.Context, waiting *queue, saved client.NamedSubscription) error {
	if err := s.open(ctx, saved); err != nil {
		return err
	}
	s.Logger.Info("sending changes", "subscription", s.Name, "part", s.part, "after", saved.Checkpoint)
	for {
		batch, size, err := waiting.take(ctx)
		if err == nil && len(batch.Changes) > 0 {
			err = s.timed(func() error { return s.to.Write(ctx, batch.Changes) })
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

func (s *run) resolve(ctx context.Context, saved client.NamedSubscription) error {
	if err := s.timed(func() error { return s.to.Sync(ctx) }); err != nil {
		return err
	}
	if err := s.save(ctx, saved); err != nil {
		return err
	}
	switch {
	case s.apart:
		s.marked = saved.Checkpoint
	case s.part == 0 && s.lowest > s.marked:
		// Every part has been acknowledged that far. One marks for all, so that markers rise.
		s.marked = s.lowest
	default:
		return nil
	}
	return s.timed(func() error { return s.to.Mark(ctx, s.marked) })
}

func (s *run) save(ctx context.Context, saved client.NamedSubscription) error {
	return s.askCluster(ctx, func() error {
		now, err := s.Client.RenewSubscription(ctx, saved)
		if err == nil {
			s.lowest = now.Checkpoint
			s.checkpoint.Store(uint64(s.lowest))
		}
		return err
	})
}

func (s *run) timed(call func() error) error {
	s.waitingSince[s.part].Store(new(time.Now()))
	defer s.waitingSince[s.part].Store(nil)
	return call()
}

// askCluster outlasts an outage of the replicas.
func (s *Sink) askCluster(ctx context.Context, call func() error) error {
	return retry(ctx, s.Logger, "the cluster", func() error {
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
