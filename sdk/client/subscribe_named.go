package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/region"
)

// checkpointEvery is how often a named subscription is saved, unless its TTL calls for more.
// The replicas give a subscriber that long to learn of a shorter TTL.
const checkpointEvery = 5 * time.Second

// checkpointer saves how far a named subscription has been consumed, which also renews it.
type checkpointer struct {
	client *Client
	// saved is the subscription as it was resumed, with this subscriber's token.
	saved    NamedSubscription
	consumed atomic.Uint64
	// lone is false for a worker. One may take its part to owe the contents for as long as that is at the first checkpoint.
	lone bool
	// expiredAfter is 0 until the feed has found that changes after it are gone.
	expiredAfter atomic.Uint64
	// ttl is the last that any save was told, and shortened is raised when that falls.
	ttl       atomic.Int64
	shortened wake.Signal
	stopped   chan struct{}
}

// newToken returns a random number other than 0. The client picks its tokens, so that a request
// that is retried cannot fence its own sender.
func newToken() uint64 { return rand.Uint64() | 1 }

func (s *Subscription) resumeNamed() error {
	if !s.options.Range.Equal(region.Range{}) || s.options.Ranges != nil {
		return refusal.Invalid.Because("a named subscription has its own range, so none may be given")
	}
	saved, err := s.findNamed()
	if err != nil {
		return err
	}
	s.options.Range, s.options.Ranges, s.options.PreviousValues = saved.Range, saved.Ranges, s.options.PreviousValues || saved.PreviousValues
	if given := s.options.Part; given != nil {
		if given.Index < 0 || given.Index >= len(saved.Parts) {
			return refusal.Invalid.Because("the subscription %q has no part %d", saved.Name, given.Index)
		}
		part := saved.Parts[given.Index]
		s.options.Ranges = keymap.ClipAll(saved.Ranges, part.Range)
		s.options.Range, saved.Checkpoint, saved.WithContents = part.Range, part.Checkpoint, part.WithContents
	}
	if err := s.checkContentsWanted(saved); err != nil {
		return err
	}
	s.options.After = cmp.Or(s.options.After, saved.Checkpoint)
	s.options.Contents = s.options.Contents || saved.WithContents && s.options.After <= saved.Checkpoint
	if saved.WithContents && s.options.After == saved.Checkpoint {
		s.contentsEnd = contentsEnd{at: saved.Checkpoint + 1, reserved: saved.contentsEnd > saved.Checkpoint}
	}
	if s.options.Peek {
		return nil
	}
	s.reached.Store(uint64(s.options.After))
	s.client.fed.Store(saved.FencingToken, s)
	context.AfterFunc(s.ctx, func() { s.client.fed.CompareAndDelete(saved.FencingToken, s) })
	// Contents move the checkpoint only once they are consumed, or the next subscriber would go on without them.
	if s.options.After > saved.Checkpoint && !s.options.Contents {
		if err := s.client.CheckResume(s.ctx, saved, s.options.After); err != nil {
			return err
		}
		if _, err := s.client.RenewSubscription(s.ctx, saved.Renewal(saved.FencingToken, s.options.After)); err != nil {
			return err
		}
	}
	s.named = &checkpointer{client: s.client, saved: saved, lone: s.options.Part == nil, shortened: wake.NewSignal(), stopped: make(chan struct{})}
	s.named.ttl.Store(int64(saved.TTL))
	go func() {
		defer close(s.named.stopped)
		if err := s.named.run(s.ctx); err != nil {
			s.cancel(err)
		}
	}()
	return nil
}

func (s *Subscription) findNamed() (NamedSubscription, error) {
	token := s.options.FencingToken
	if s.options.Part != nil {
		token = s.options.Part.FencingToken
	} else if !s.options.Peek && token == 0 {
		if err := s.checkAfter(); err != nil {
			return NamedSubscription{}, err
		}
		return s.client.ResumeSubscription(s.ctx, s.options.Name)
	}
	listed, err := s.client.Subscription(s.ctx, s.options.Name)
	if err != nil || s.options.Peek {
		return listed, err
	}
	return s.client.RenewSubscription(s.ctx, listed.Renewal(token, 0))
}

// checkAfter refuses an After that could not become the checkpoint, before the last subscriber is fenced.
func (s *Subscription) checkAfter() error {
	if s.options.After == 0 {
		return nil
	}
	newest, err := s.client.anonymousTimestamp(s.ctx)
	if err != nil {
		return err
	}
	if s.options.After > newest {
		return refusal.Invalid.Because("the timestamp %d is in the future: the newest is %d", s.options.After, newest)
	}
	listed, err := s.client.Subscription(s.ctx, s.options.Name)
	if err != nil {
		return nil //nolint:nilerr // The resume says why, in its own words.
	}
	return s.checkContentsWanted(listed)
}

// CheckResume returns ErrExpired if a restore has expired a subscription's checkpoint, and after is later than that restore.
// This cluster cannot have given the subscriber such a timestamp, but the lost one may have. Subscribe checks this by itself.
func (c *Client) CheckResume(ctx context.Context, saved NamedSubscription, after region.Timestamp) error {
	response, err := unary(ctx, c, anyReplica, quarryv1.NewFeedRegistryServiceClient, registryClient.GetRetention, &quarryv1.GetRetentionRequest{})
	restoredAt := region.Timestamp(response.GetRestoredAt())
	if err != nil || uint64(saved.Checkpoint) >= response.GetDoubtfulUntil() || after <= restoredAt {
		return err
	}
	return refusal.Expired.Because("the subscription %q has had no feed since a restore, so the timestamp %d may be the lost cluster's: "+
		"create it again with the contents, or resume after %d and do without what came before", saved.Name, after, restoredAt)
}

// run saves until ctx ends or the subscription is no longer this subscriber's.
func (c *checkpointer) run(ctx context.Context) error {
	for c.shortened.Wait(ctx, max(min(checkpointEvery, time.Duration(c.ttl.Load())/4), time.Millisecond)) {
		if err := c.save(ctx, false); subscriptionLost(err) {
			return err
		}
	}
	return nil
}

// subscriptionLost says whether a save was refused for good.
func subscriptionLost(err error) bool {
	_, refused := errors.AsType[*refusal.Error](err)
	return refused && !refusal.Retryable(err)
}

func (c *checkpointer) save(ctx context.Context, release bool) error {
	renewal := c.saved.Renewal(c.saved.FencingToken, region.Timestamp(c.consumed.Load()))
	request := &quarryv1.SaveSubscriptionRequest{MustExist: true, Release: release, ExpiredAfter: c.expiredAfter.Load()}
	renewal.HistoryExpired, renewal.ContentsConsumed = request.GetExpiredAfter() != 0, renewal.Checkpoint != 0 && c.lone
	renewal.ClusterID = c.client.ClusterID()
	saved, err := c.client.saveSubscription(ctx, renewal, request)
	if saved.TTL != 0 && c.ttl.Swap(int64(saved.TTL)) > int64(saved.TTL) {
		c.shortened.Raise()
	}
	return err
}

// close waits for run to end, and makes the last save.
func (c *checkpointer) close(ctx context.Context) error {
	<-c.stopped
	return c.save(ctx, true)
}

// explain turns a feed's expiry into an error that says what is gone and what to do, and has the last
// save report it. It leaves other errors as they are.
func (s *Subscription) explain(err error) error {
	if !errors.Is(err, ErrExpired) {
		return err
	}
	advice := "subscribe from now with the range's contents, to rebuild whatever was kept from this feed"
	if s.options.Name != "" {
		advice = "if the cluster was restored and this subscriber had got further, resume after the last resolved timestamp that it dealt with; " +
			"otherwise drop the subscription, create it again and start with the range's contents"
	}
	resolved := max(s.options.After, s.told)
	if s.feed != nil && s.lookback.idle() {
		resolved = max(s.feed.Resolved(), s.told)
	}
	if s.named != nil && resolved >= s.named.saved.Checkpoint {
		s.named.expiredAfter.Store(uint64(resolved))
	}
	// A store need not say more than that its history has expired.
	if cause := refusal.From(err).Cause; cause != "" && cause != ErrExpired.Error() {
		advice = cause + "; " + advice
	}
	return refusal.Expired.Because("changes to %s after timestamp %d (%s) are no longer all kept: %s",
		describeKeys(s.options.Range), resolved, resolved.Time().UTC().Format(time.RFC3339), advice)
}

func describeKeys(keys region.Range) string {
	start, end := "the first", "the last"
	if len(keys.Start) > 0 {
		start = fmt.Sprintf("%.64q", keys.Start)
	}
	if len(keys.End) > 0 {
		end = fmt.Sprintf("%.64q", keys.End)
	}
	return "the keys from " + start + " up to " + end
}

func (s *Subscription) markConsumed() {
	if s.named != nil {
		s.named.consumed.Store(uint64(s.told))
	}
}

// FencingToken returns the token under which this subscriber took its named subscription over. It
// is 0 without a name, and with Peek.
func (s *Subscription) FencingToken() uint64 {
	if s.named == nil {
		return 0
	}
	return s.named.saved.FencingToken
}

// Checkpoint says that the last batch is consumed, and saves that now rather than in a few seconds.
// It does nothing for a subscription without a name, or with Peek.
func (s *Subscription) Checkpoint(ctx context.Context) error {
	if s.named == nil {
		return nil
	}
	s.markConsumed()
	err := s.named.save(ctx, false)
	if subscriptionLost(err) {
		s.cancel(err)
	}
	return err
}
