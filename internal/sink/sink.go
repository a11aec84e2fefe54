// Package sink runs a named subscription into Kafka, a folder of files, a webhook or a PostgreSQL table. It uses only the public SDK.
//
// At each resolved timestamp the destination is synced, then the checkpoint is saved, and only then is the timestamp
// marked at the destination. So a restart loses nothing, and repeats nothing that a marker has passed.
// The checkpoint keeps how far the destination then went, and no run goes on at one that has less: see holding.
//
// A subscription with parts has one such run for each, in whichever sink holds the part.
package sink

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/region"
)

// Destination is where changes go. One goroutine calls it, and after an error only to close it. Each
// method retries for as long as that can help, so an error is final.
type Destination interface {
	// Check comes first, and disturbs no sink that is running. It refuses a destination that cannot be used, or is another source's.
	Check(ctx context.Context, source Source) error
	// ID tells it from every other destination, once Check has passed. It is the same for every sink that writes there.
	ID() uint64
	// Open begins a run, which Close ends. run is higher than that of any earlier sink of the subscription, if owns
	// then succeeds. That fails once a later one has begun.
	Open(ctx context.Context, run region.Timestamp, owns func() error) error
	// Marked returns the highest marker that the destination is known to have had, or been synced for, when it was opened, or 0.
	Marked() region.Timestamp
	// Covers says whether a change at or before Marked has been passed by a marker that its own readers get.
	Covers(change region.Change) bool
	// Write takes changes, which are only lent. None may arrive before an earlier one of its key has.
	Write(ctx context.Context, changes []region.Change) error
	// Sync returns once all that was written up to a resolved timestamp is safe at the destination. It fails if the
	// destination is no longer the one that was opened, or has lost some of that.
	Sync(ctx context.Context, resolved region.Timestamp) error
	// Mark tells every reader of a resolved timestamp.
	Mark(ctx context.Context, resolved region.Timestamp) error
	Close()
	// ForPart is called after Check and instead of the rest, from any goroutine. It returns the destination of one part, and whether
	// that is read apart from the others, and so has markers of its own.
	ForPart(index int) (to Destination, apart bool)
}

// Sink sends a subscription, or its share of one, to a destination.
type Sink struct {
	Client        *client.Client
	Name          string
	To            Destination
	Format        Format
	ResolvedEvery time.Duration
	Logger        *slog.Logger
	// After, unless 0, becomes the checkpoint, and may not be before it. It also lets the subscription change its destination.
	After region.Timestamp
	// AfterIsBare says that nothing shows which cluster gave it.
	AfterIsBare bool
	// Worker is this sink's name among those that share a subscription's parts.
	Worker string

	changes, bytes, checkpoint atomic.Uint64
	waitingSince               [region.MaxSubscriptionParts]atomic.Pointer[time.Time]
	// feeds counts those that are open, each of which renews the subscription.
	feeds atomic.Int32
	// idleAt is the subscription's count of takeovers when keepAlive last found it out of use.
	idleAt atomic.Pointer[uint64]
	// firstNoted has each part's note as it was at the start, if the destination is a filing.
	firstNoted []region.Timestamp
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
	if _, is := s.To.(*table); is && s.Format.Debezium {
		return errors.New("a table has rows, and no format")
	}
	var saved client.NamedSubscription
	if err := outlast(ctx, s.Logger, func() (err error) { saved, err = s.Client.Subscription(ctx, s.Name); return err }); err != nil {
		return err
	}
	if err := outlast(ctx, s.Logger, func() error { return s.checkAfter(ctx, saved) }); err != nil {
		return err
	}
	s.checkpoint.Store(uint64(saved.Checkpoint))
	var renewing sync.WaitGroup
	defer renewing.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	renewing.Go(func() { s.keepAlive(ctx, saved) })
	whole := &run{Sink: s, to: s.To, listed: saved}
	if err := whole.timed(func() error { return s.check(ctx, saved) }); err != nil {
		return err
	}
	if err := whole.timed(func() error { return s.awaitTurn(ctx) }); err != nil {
		return err
	}
	if len(saved.Parts) == 0 {
		return whole.keepSending(ctx, nil)
	}
	return s.share(ctx, saved)
}

// awaitFeed returns once the feed servers of the subscription, or of one of its parts, can be reached.
func (s *Sink) awaitFeed(ctx context.Context, saved client.NamedSubscription) error {
	keys, tries := saved.Range, 0
	return outlast(ctx, s.Logger, func() error {
		if tries++; len(saved.Parts) > 0 {
			keys = saved.Parts[tries%len(saved.Parts)].Range
		}
		feed, err := s.Client.Subscribe(ctx, client.SubscribeOptions{Ranges: keymap.ClipAll(saved.Keys(), keys)})
		if err != nil {
			return err
		}
		return feed.Close()
	})
}

// count reads the subscription's contents at a timestamp.
func (s *Sink) count(ctx context.Context, saved client.NamedSubscription, at region.Timestamp) (keys int64, _ error) {
	feed, err := s.Client.Subscribe(ctx, client.SubscribeOptions{Ranges: saved.Keys(), After: at, Contents: true})
	if err != nil {
		return 0, err
	}
	defer feed.Close()
	for batch := (client.Batch{}); err == nil && batch.Resolved == 0; keys += int64(len(batch.Changes)) {
		batch, err = feed.Next()
	}
	return keys, err
}

// check waits for the destination and the feed before anything is taken over.
func (s *Sink) check(ctx context.Context, saved client.NamedSubscription) error {
	var ancestors []uint64
	if err := outlast(ctx, s.Logger, func() (err error) { ancestors, err = s.Client.RestoredFrom(ctx); return err }); err != nil {
		return err
	}
	lineage := slices.Concat(ancestors, []uint64{s.Client.ClusterID()})
	source := Source{ID: saved.ID, Cluster: lineage[0], Lineage: lineage, Name: s.Name, Range: saved.Range, Ranges: saved.Ranges, Format: s.Format, Checkpoints: map[int]region.Timestamp{0: saved.Checkpoint}}
	if source.OwesContents = saved.WithContents && s.After <= saved.Checkpoint; !source.OwesContents {
		source.After = s.After
	}
	source.NeedsFreshReaders = (saved.WithContents || saved.Destination == 0) && s.After == 0
	source.Destination, source.Spread = saved.Destination, len(together(ofParts(saved), false)[0].trail())
	source.Count = func(ctx context.Context, at region.Timestamp) (int64, error) { return s.count(ctx, saved, at) }
	for i, part := range saved.Parts {
		if source.Checkpoints[i] = part.Checkpoint; i > 0 {
			source.Cuts = append(source.Cuts, part.Range.Start)
		}
	}
	// A webhook's ID needs no Check, whose request would show the receiver a new source.
	if _, is := s.To.(*webhook); is {
		if _, err := s.mustMove(saved); err != nil {
			return err
		}
	}
	if err := s.To.Check(ctx, source); err != nil {
		return err
	}
	if err := s.checkHoldings(ctx, saved); err != nil {
		return err
	}
	if err := s.checkNotes(ctx, saved); err != nil {
		return err
	}
	if err := s.awaitFeed(ctx, saved); err != nil {
		return err
	}
	return outlast(ctx, s.Logger, func() error { return s.checkWebhook(ctx, saved) })
}

// keepAlive renews the subscription whenever no feed does, as while the destination or the feed servers are down.
func (s *Sink) keepAlive(ctx context.Context, saved client.NamedSubscription) {
	for ttl := saved.TTL; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(min(ttl/4, 5*time.Second)):
		}
		if s.feeds.Load() > 0 {
			continue
		}
		now, err := s.Client.Subscription(ctx, s.Name)
		// Whoever uses it renews it. A renewal from here would make a subscriber that has died seem to be there still.
		if err == nil && !now.InUse {
			s.idleAt.Store(&now.Takeovers)
			renewal := saved.Renewal(0, 0)
			ttl, renewal.TTL = now.TTL, now.TTL
			_, err = s.Client.RenewSubscription(ctx, renewal)
		}
		if err != nil && ctx.Err() == nil {
			s.Logger.Warn("could not renew the subscription", "error", err)
		}
	}
}
