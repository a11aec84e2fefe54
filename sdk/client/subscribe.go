package client

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// SubscribeOptions says what to subscribe to.
type SubscribeOptions struct {
	// Range is the keys to follow. The zero Range is all of them.
	Range region.Range
	// After asks for the changes later than it. Zero means now: every write that begins after
	// Subscribe returns. With Name, zero means the checkpoint, and anything later becomes the checkpoint.
	After region.Timestamp
	// Name resumes a named subscription, which gives the range and the timestamp, and saves its
	// checkpoint as batches are consumed. SaveSubscription creates one. If it was dropped or has
	// expired, that is ErrNotFound, never a fresh start. An earlier subscriber gets ErrFenced.
	Name string
	// ManualCheckpoint is for a consumer that finishes with batches later, or elsewhere. Next and
	// Close then save nothing: Checkpoint does, or RenewSubscription with the FencingToken.
	ManualCheckpoint bool
	// Peek reads a named subscription from its checkpoint, without moving that, renewing it or disturbing its subscriber.
	Peek bool
	// Contents first delivers the range as it stood at the starting timestamp: each live key's last
	// change, once, in key order. The first resolved timestamp marks their end.
	Contents bool
	// ResolvedEvery is the least time between two resolved timestamps. With 0 they come as often as
	// they advance.
	ResolvedEvery time.Duration
	// Deduplicate drops repeats, for the life of this Subscription. It remembers each key that has
	// changed since the last resolved timestamp.
	Deduplicate bool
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

// Subscription is a feed of changes. It shares a connection with the client's others, and holds none of
// them up if it is not read. It moves to another feed server by itself.
// One goroutine uses it at a time; cancel its context to interrupt Next.
type Subscription struct {
	client  *Client
	options SubscribeOptions
	ctx     context.Context
	cancel  context.CancelCauseFunc

	stream *feedStream
	// placeAt is when to check again that the stream is on the right server. That waits for a resolved
	// timestamp, because a move starts again from the last one.
	justResolved bool
	placeAt      time.Time
	reconnects   atomic.Uint64
	// resolved is where to resume.
	resolved region.Timestamp
	told     toldResolved
	// inContents lasts until the first resolved timestamp. lastKey is nil until a key has come.
	inContents bool
	lastKey    []byte
	// newest has the timestamp of each key's last change, for Deduplicate.
	newest map[string]region.Timestamp
	named  *checkpointer
}

// Subscribe starts a feed, which lasts until ctx ends or it is closed. It returns once a feed server
// has accepted it. Starting before the retention point is ErrExpired.
func (c *Client) Subscribe(ctx context.Context, options SubscribeOptions) (*Subscription, error) {
	if err := options.Range.Validate(); err != nil {
		return nil, refusal.Invalid.If(err)
	}
	if options.Name == "" && (options.Peek || options.ManualCheckpoint) {
		return nil, refusal.Invalid.Because("Peek and ManualCheckpoint are for a named subscription, and Name is empty")
	}
	options.Range = options.Range.Clone()
	s := &Subscription{client: c, options: options, resolved: options.After, inContents: options.Contents}
	s.ctx, s.cancel = context.WithCancelCause(ctx)
	unhook := context.AfterFunc(c.life, func() { s.cancel(ErrClosed) })
	context.AfterFunc(s.ctx, func() { unhook() })
	if options.Deduplicate {
		s.newest = map[string]region.Timestamp{}
	}
	var err error
	if options.Name != "" {
		err = s.resumeNamed()
	} else if s.resolved == 0 {
		s.resolved, err = c.anonymousTimestamp(ctx)
	}
	if err == nil {
		s.options.After = s.resolved
		err = s.connect("", time.Now().Add(c.config.Timeout))
	}
	if err != nil {
		err = s.explain(err)
		_ = s.Close()
		return nil, err
	}
	return s, nil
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
	for s.ctx.Err() == nil {
		if s.justResolved {
			s.justResolved = false
			s.followPlacement()
		}
		batch, err := s.stream.read(s.told.due(s.options.ResolvedEvery))
		if err != nil {
			s.recover(err)
			continue
		}
		if batch.Changes = s.dropRepeats(batch.Changes); batch.Resolved != 0 {
			s.resolved, s.inContents = batch.Resolved, false
			maps.DeleteFunc(s.newest, func(_ string, ts region.Timestamp) bool { return ts <= s.resolved })
		}
		s.justResolved = batch.Resolved != 0
		if batch.Resolved = s.told.next(batch.Resolved, s.options.ResolvedEvery); batch.Resolved != 0 || len(batch.Changes) > 0 {
			return batch, nil
		}
	}
	return Batch{}, s.explain(context.Cause(s.ctx))
}

// recover moves to another feed server, or ends the subscription.
func (s *Subscription) recover(err error) {
	s.stream.close()
	if s.ctx.Err() == nil && refusal.Retryable(err) {
		s.reconnects.Add(1)
		if s.options.OnLost != nil {
			s.options.OnLost(err)
		}
		err = s.connect(s.stream.Address(), time.Time{})
	}
	if err != nil {
		s.cancel(err)
	}
}

func (s *Subscription) dropRepeats(changes []region.Change) []region.Change {
	switch {
	case s.inContents:
		return slices.DeleteFunc(changes, func(c region.Change) bool {
			if s.lastKey != nil && bytes.Equal(c.Key, s.lastKey) {
				return true
			}
			s.lastKey = append(make([]byte, 0, len(c.Key)), c.Key...)
			return false
		})
	case s.newest != nil:
		return slices.DeleteFunc(changes, func(c region.Change) bool {
			if c.Timestamp <= s.newest[string(c.Key)] {
				return true
			}
			s.newest[string(c.Key)] = c.Timestamp
			return false
		})
	}
	return changes
}

func (s *Subscription) request() *quarryv1.SubscribeRequest {
	return &quarryv1.SubscribeRequest{
		Range: wire.RangeToProto(s.options.Range), After: uint64(s.resolved), Label: s.options.Name,
		Contents: s.inContents, ContentsFrom: s.lastKey, ClusterId: s.client.ClusterID(), TakesCreditBack: true,
		ResolvedEveryMillis: uint32(min(max(s.options.ResolvedEvery, 0), resumePointEvery).Milliseconds()),
	}
}

// Close ends the feed. For a named subscription it first saves what has been consumed, and that is
// all that can fail.
func (s *Subscription) Close() error {
	s.cancel(ErrClosed)
	if s.stream != nil {
		s.stream.close()
	}
	if s.named == nil {
		return nil
	}
	return s.named.close(context.WithoutCancel(s.ctx))
}
