package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"quarry.example/quarry/internal/changefeed/commitorder"
	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/internal/changefeed/merge"
	"quarry.example/quarry/internal/changefeed/repeats"
	"quarry.example/quarry/internal/changefeed/shelf"
	"quarry.example/quarry/internal/spoil"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/region"
)

// SubscribeOptions says what to subscribe to.
type SubscribeOptions struct {
	// Range is the keys to follow. The zero Range is all of them, or all that a limited certificate is for.
	Range region.Range
	// Ranges takes the place of Range, for keys that are not all together. There may be region.MaxRanges, in any order.
	Ranges []region.Range
	// After asks for the changes later than it. Zero means now: every write that begins after
	// Subscribe returns. With Name, zero means the checkpoint, and anything later becomes the checkpoint,
	// with Contents once those are consumed.
	After region.Timestamp
	// ClusterID is that of the cluster that gave After, so save the two together. Any other is ErrWrongCluster. Without it or
	// Config.ClusterID, a timestamp that a lost cluster may also have given is ErrExpired, unless all the Contents are asked for,
	// or it is the checkpoint, or one of the last 256 that this client has returned.
	ClusterID uint64
	// Name resumes a named subscription, which gives the range and the timestamp, and saves its
	// checkpoint as batches are consumed. SaveSubscription creates one. If it was dropped or has
	// expired, that is ErrNotFound, never a fresh start. An earlier subscriber gets ErrFenced.
	Name string
	// Part, with Name, follows and saves only a part that Work has given, and takes nothing over.
	Part *SubscriptionPart
	// FencingToken, with Name, goes on under a token from ResumeSubscription, and takes nothing over. So a subscriber
	// that tries again gets ErrFenced if it has been replaced meanwhile.
	FencingToken uint64
	// ManualCheckpoint is for a consumer that finishes with batches later, or elsewhere. Next and
	// Close then save nothing: Checkpoint does, or RenewSubscription with the FencingToken.
	ManualCheckpoint bool
	// Peek reads a named subscription from its checkpoint, without moving that, renewing it or disturbing its subscriber.
	Peek bool
	// Contents first delivers the range as it stood at the starting timestamp: each live key's last
	// change, once, in key order. The first resolved timestamp marks their end.
	Contents bool
	// ContentsFrom leaves the earlier keys out of those. It is for going on with contents that were begun at the same After.
	ContentsFrom []byte
	// PreviousValues gives each change its Before. That is read from the key's store, so changes come a tick later. Those of a store
	// that is down wait, and the others too once 8 MiB or 32,768 do. A named subscription that was created with it always has it.
	PreviousValues bool
	// ResolvedEvery is the least time between two resolved timestamps. With 0 they come as often as
	// they advance.
	ResolvedEvery time.Duration
	// Deduplicate drops repeats, for the life of this Subscription. It remembers each key that has
	// changed since the last resolved timestamp: 800,000 in memory, and the rest in a temporary file.
	Deduplicate bool
	// Transactions makes each batch after any contents at most one transaction: all the range's changes of one commit
	// timestamp, once each, in key order. They come in commit order, and Resolved is that timestamp.
	Transactions bool
	// TransactionBytes bounds the memory for those that wait to be resolved, at 256 MiB if it is 0. What does not
	// fit waits in a temporary file, or failing that is read again later.
	// One transaction that is larger ends the feed with ErrInvalid, after all earlier ones.
	TransactionBytes int
	// OnLost, if set, is told why a feed server was lost, before another is tried.
	OnLost func(error)
}

// Batch is some changes, and then perhaps a resolved timestamp.
type Batch struct {
	// Changes first arrive in each key's commit order. Different keys are in no order. A change may
	// be repeated, until a resolved timestamp passes it.
	Changes []region.Change
	// Resolved, unless it is 0, says that every change at or before it has now been delivered, and
	// that none will be again.
	Resolved region.Timestamp
}

// Subscription is a feed of changes. It shares connections with the client's others, and holds none of
// them up if it is not read. It chooses its feed servers, and moves to others by itself.
// One goroutine uses it at a time; another may interrupt Next by Close, or by cancelling its context.
type Subscription struct {
	client  *Client
	options SubscribeOptions
	ctx     context.Context
	cancel  context.CancelCauseFunc

	feed merge.Reader
	// news is raised by its streams, by the end of ctx, and by timer at due.
	news  wake.Signal
	timer *time.Timer
	due   time.Time

	reconnects atomic.Uint64
	parts      shelf.Parts
	// decoded is the last batch's changes, and told the last resolved timestamp that a batch had.
	decoded *[]region.Change
	told    region.Timestamp
	// reached is the later of told and its start, for other goroutines.
	reached     atomic.Uint64
	contentsEnd contentsEnd
	// seen is for Deduplicate.
	seen     *repeats.Filter
	named    *checkpointer
	sorter   *commitorder.Sorter
	lookback *lookback
	// shelf is nil outside a feed server.
	shelf *shelf.Shelf
}

// Subscribe starts a feed, which lasts until ctx ends or it is closed. It returns once a feed server
// has accepted it. Starting before the retention point is ErrExpired.
func (c *Client) Subscribe(ctx context.Context, options SubscribeOptions) (*Subscription, error) {
	var err error
	if options.Range, options.Ranges, err = tidyRanges(options.Range, options.Ranges); err != nil {
		return nil, err
	}
	if options.Name == "" && (options.Peek || options.ManualCheckpoint || options.Part != nil || options.FencingToken != 0) {
		return nil, refusal.Invalid.Because("FencingToken, Part, Peek and ManualCheckpoint are for a named subscription, and Name is empty")
	}
	if len(options.ContentsFrom) > 0 && options.After == 0 {
		return nil, refusal.Invalid.Because("contents that go on from a key must be read at the same timestamp: give that as After")
	}
	if options.TransactionBytes < 0 {
		return nil, refusal.Invalid.Because("TransactionBytes is negative")
	}
	giveUp := time.Now().Add(c.config.Timeout)
	s := &Subscription{client: c, options: options, news: wake.NewSignal(), shelf: shelf.Of(ctx)}
	s.timer = time.AfterFunc(0, s.news.Raise)
	s.ctx, s.cancel = context.WithCancelCause(ctx)
	unhook := context.AfterFunc(c.life, func() { s.cancel(ErrClosed) })
	context.AfterFunc(s.ctx, func() {
		unhook()
		s.news.Raise()
	})
	// The sorter drops repeats itself, and needs those of what it has forgotten.
	if options.Deduplicate && !options.Transactions {
		s.seen = repeats.New(s.ctx, repeats.MemoryKeys)
	}
	if err := s.start(ctx, giveUp); err != nil {
		_ = s.Close()
		return nil, err
	}
	return s, nil
}

func (s *Subscription) start(ctx context.Context, giveUp time.Time) error {
	asked := s.options
	asked.ClusterID = s.client.originOf(asked.After, asked.ClusterID)
	var err error
	if asked.Name != "" {
		// After is about to move the checkpoint, so no earlier list will do.
		if err := s.checkOrigin(&asked, wire.AmbiguityUnknown); err != nil {
			return err
		}
		err = s.resumeNamed()
	} else if err = s.narrow(); err == nil && asked.After == 0 {
		s.options.After, err = s.client.anonymousTimestamp(ctx)
		s.client.given.note(s.options.After)
	}
	if err == nil {
		err = s.connect(giveUp)
	}
	if err != nil {
		return s.explain(err)
	}
	return s.checkOrigin(&asked, region.Timestamp(s.client.feedServers.ambiguousAfter.Load()))
}

// After returns the timestamp after which the feed started.
func (s *Subscription) After() region.Timestamp { return s.options.After }

// Context ends when the subscription does, so that a consumer that is busy elsewhere can stop. Next then says why.
func (s *Subscription) Context() context.Context { return s.ctx }

// Reconnects returns how often the feed server has been lost. It is safe for concurrent use.
func (s *Subscription) Reconnects() uint64 { return s.reconnects.Load() }

// Next waits for a batch, which is valid until the next call. It retries for as long as that can
// help, so an error is final: ErrExpired, for one, if the subscriber has fallen behind the
// retention point. For a named subscription, calling Next says that the last batch is consumed.
func (s *Subscription) Next() (Batch, error) {
	if !s.options.ManualCheckpoint {
		s.markConsumed()
	}
	read := s.read
	if s.sorter != nil {
		read = s.readTransaction
	}
	for s.ctx.Err() == nil {
		batch, err := s.pastContents(read)
		if err != nil {
			s.cancel(err)
		} else if (batch.Resolved != 0 || len(batch.Changes) > 0) && s.options.Part.awaitLease(s.ctx) {
			s.told = max(s.told, batch.Resolved)
			s.reached.Store(max(s.reached.Load(), uint64(s.told)))
			s.client.given.note(batch.Resolved)
			return batch, nil
		}
	}
	return Batch{}, s.explain(context.Cause(s.ctx))
}

// The process's subscriptions share the room for decoded changes, so one that waits holds none.
var decodedPool = sync.Pool{New: func() any { return new([]region.Change) }}

// read returns the next batch, or waits for news and returns an empty one.
func (s *Subscription) read() (Batch, error) {
	if s.decoded != nil {
		clear(*s.decoded) // or the pool would keep their values alive
		*s.decoded = spoil.Slice(*s.decoded)
		decodedPool.Put(s.decoded)
		s.decoded = nil
	}
	s.shelf.Keep(s.neededValues)
	if s.lookback != nil {
		return s.readWithPrevious()
	}
	batch, some, err := s.readFeed()
	if !some && err == nil {
		s.await(s.feed)
	}
	return batch, err
}

// readFeed returns the next batch, if one has come.
func (s *Subscription) readFeed() (Batch, bool, error) {
	contents := s.feed.InContents()
	batch, some, err := s.decode(s.feed, &s.parts)
	if s.seen != nil && !contents && err == nil {
		if batch.Changes, err = s.seen.Drop(batch.Changes, batch.Resolved); err != nil {
			err = fmt.Errorf("too many keys have changed since the last resolved timestamp to drop repeats without a file: set TMPDIR to a folder on a sound disk with room: %w", err)
		}
	}
	return batch, some, err
}

// decode returns the whole changes of a feed's next message, if one has come.
func (s *Subscription) decode(feed merge.Reader, parts *shelf.Parts) (Batch, bool, error) {
	m, some, err := feed.Read(time.Now())
	switch {
	case errors.Is(err, merge.ErrTorn):
		*parts = shelf.Parts{}
		return Batch{}, true, nil
	case err != nil || !some:
		return Batch{}, false, err
	}
	whole, err := parts.Join(s.shelf, m.Changes, m.Part)
	if err != nil {
		return Batch{}, false, err
	}
	s.decoded = decodedPool.Get().(*[]region.Change)
	*s.decoded, err = feedwire.ReadChanges(*s.decoded, whole)
	return Batch{Changes: *s.decoded, Resolved: m.Resolved}, true, err
}

// Close ends the feed. For a named subscription it first saves what has been consumed, and that is
// all that can fail.
func (s *Subscription) Close() error {
	// Its streams end with its context. The feed is left alone, since Next may be using it.
	s.cancel(ErrClosed)
	s.timer.Stop()
	if s.named == nil {
		return nil
	}
	return s.named.close(context.WithoutCancel(s.ctx))
}
