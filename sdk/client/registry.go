package client

import (
	"cmp"
	"context"
	"slices"
	"time"
	"unicode/utf8"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

type registryClient = quarryv1.FeedRegistryServiceClient

// RegisterFeedServer lists a feed server for the next 30 seconds.
func (c *Client) RegisterFeedServer(ctx context.Context, address string) error {
	if err := c.awaitRevocations(ctx); err != nil {
		return err
	}
	request := &quarryv1.RegisterFeedServerRequest{Address: address}
	_, err := unary(ctx, c, leaderOnly, quarryv1.NewFeedRegistryServiceClient, registryClient.RegisterFeedServer, request)
	return err
}

// DismissFeedServer forgets a feed server that is listed or missing, or returns ErrNotFound.
func (c *Client) DismissFeedServer(ctx context.Context, address string) error {
	request := &quarryv1.DismissFeedServerRequest{Address: address}
	_, err := unary(ctx, c, leaderOnly, quarryv1.NewFeedRegistryServiceClient, registryClient.DismissFeedServer, request)
	return err
}

// FeedServers returns the addresses of the listed feed servers, in order.
func (c *Client) FeedServers(ctx context.Context) ([]string, error) {
	response, err := c.FeedDirectory(ctx)
	addresses := make([]string, 0, len(response.GetServers()))
	for _, server := range response.GetServers() {
		addresses = append(addresses, server.GetAddress())
	}
	return addresses, err
}

// NamedSubscription is a subscriber's saved place, which holds back the retention point.
type NamedSubscription struct {
	Name string
	// ID is set in answers, and tells it from any other that has had its name. It is 0 for one from before cluster version 7.
	ID uint64
	// Range is fixed when the subscription is created.
	Range region.Range
	// Ranges, if any, are the only keys of Range that it is for. They may be given in its place, and are fixed too.
	Ranges []region.Range
	// PreviousValues has each subscriber ask for those. It is fixed when creating.
	PreviousValues bool
	// Checkpoint says that every change at or before it has been consumed. Only a restore
	// lowers it. Zero means now when creating, and no change when renewing.
	Checkpoint region.Timestamp
	// ClusterID goes with a Checkpoint, and is as in SubscribeOptions. A save needs none if this client has a feed under its FencingToken that has got that far.
	ClusterID uint64
	// TTL is how long the cluster may serve without a save before the subscription expires: a second
	// or more. Zero means a day when creating, and no change when renewing.
	TTL time.Duration
	// Expires is set in answers.
	Expires time.Time
	// FencingToken changes when the subscription is created and each time it is resumed, and is told
	// only to whoever did that. A save with an earlier one is ErrFenced. One with none can only create
	// the subscription or set its TTL or Owner: anything more is ErrDenied.
	FencingToken uint64
	// Owner is the name of the only certificate, besides administrators', that may save it. Only they
	// can set it. If it is empty, the first to resume the subscription becomes its owner, even an administrator.
	Owner string
	// HistoryExpired says that the retention point has passed the checkpoint, or that its subscriber has found later changes
	// to be gone. It then soon holds nothing back, unless it is resumed from a later timestamp.
	HistoryExpired bool
	// Held is set in answers. It is the checkpoint's age, which RetentionLimits.MaxHold bounds. Outages of the cluster do not count.
	Held time.Duration
	// WithContents has each subscriber begin with the range's contents, until one has consumed them. It is set when creating.
	WithContents bool
	// ContentsConsumed, in a save with a FencingToken, says that Checkpoint is a resolved timestamp of that subscriber's feed.
	// The one that ends the contents may be the first checkpoint itself, so without this they are owed until a later one is saved.
	ContentsConsumed bool
	// Destination is an odd number that stands for where its changes go. It is 0 until one is given, and becomes even once changes
	// are consumed with none. Giving another to TakeOver, WorkFor or a part's save is ErrInvalid, as is consuming a part with none.
	// Only a lone subscriber's save replaces it.
	// Every part then goes back to the subscription's checkpoint.
	Destination uint64
	// Format names how changes are written at the Destination. It is given with that, and kept by the same rules.
	// A Destination that has one is not given by saving an answer that only told of it: set both on a Renewal.
	Format string
	// Bookmark says what the Destination held, in at most its part's share of 1 MiB. A save with a FencingToken sets it, or its part's, unless it gives
	// none or a lower Checkpoint. All are cleared when the subscription is given another Destination.
	Bookmark []byte
	// Takeovers is set in answers. It counts the times that it has been resumed or joined.
	Takeovers uint64
	// InUse is set in answers, if it has had such a takeover and has a live subscriber or workers.
	InUse bool
	// Parts, if any, cover Range in key order, for Work to share. They are fixed when creating. Checkpoint is the lowest of theirs.
	Parts []SubscriptionPart
	// Workers are the names of those that share them, in answers.
	Workers []string
	// WorkersHeard is the cluster's uptime when one of them last renewed its lease. One that has died is listed until that is over.
	WorkersHeard time.Duration

	// contentsEnd is set in answers, and endsContents in a save that announces it.
	contentsEnd, endsContents region.Timestamp
	// anothers is the Destination of an answer whose request did not give it, if it has a Format, as a sink's has.
	anothers uint64
}

// Renewal returns what to give RenewSubscription to save a checkpoint, and change nothing else. Either argument may be 0.
func (s NamedSubscription) Renewal(token uint64, checkpoint region.Timestamp) NamedSubscription {
	return NamedSubscription{Name: s.Name, Range: s.Range, Ranges: s.Ranges, PreviousValues: s.PreviousValues, FencingToken: token, Checkpoint: checkpoint}
}

// Keys returns its Ranges, or else its Range.
func (s NamedSubscription) Keys() []region.Range { return rangesOf(s.Range, s.Ranges) }

func subscriptionFromProto(s *quarryv1.Subscription) NamedSubscription {
	named := NamedSubscription{
		Name: s.GetName(), ID: s.GetId(), Range: wire.RangeFromProto(s.GetRange()), Checkpoint: region.Timestamp(s.GetCheckpoint()),
		TTL: time.Duration(s.GetTtlMillis()) * time.Millisecond, Expires: time.UnixMilli(s.GetExpiresMillis()),
		FencingToken: s.GetFencingToken(), Owner: s.GetOwner(), HistoryExpired: s.GetHistoryExpired(), WithContents: s.GetWithContents(),
		Destination: s.GetDestination(), Held: time.Duration(s.GetHeldMillis()) * time.Millisecond, PreviousValues: s.GetPreviousValues(),
		Format: s.GetFormat(), Takeovers: s.GetTakeovers(), InUse: s.GetInUse(), Bookmark: s.GetBookmark(), contentsEnd: region.Timestamp(s.GetContentsEnd()),
	}
	if named.Format != "" {
		named.anothers = named.Destination
	}
	if len(s.GetRanges()) > 0 {
		named.Ranges = wire.KeysOf(s)
	}
	for i, p := range s.GetParts() {
		named.Parts = append(named.Parts, SubscriptionPart{
			Range: wire.RangeFromProto(p.GetRange()), Index: i, Checkpoint: region.Timestamp(p.GetCheckpoint()), Worker: p.GetHolder().GetName(), FencingToken: p.GetFencingToken(),
			WithContents: s.GetWithContents() && p.GetCheckpoint() == s.GetCheckpoint() && !p.GetContentsConsumed(), Bookmark: p.GetBookmark(),
		})
	}
	for _, w := range s.GetWorkers() {
		named.Workers = append(named.Workers, w.GetName())
		named.WorkersHeard = max(named.WorkersHeard, time.Duration(w.GetRenewedMillis())*time.Millisecond)
	}
	return named
}

// SaveSubscription creates s or renews it, and returns it as it now stands. Creating one before
// the retention point is ErrExpired. With a FencingToken it creates nothing.
func (c *Client) SaveSubscription(ctx context.Context, s NamedSubscription) (NamedSubscription, error) {
	return c.saveSubscription(ctx, s, &quarryv1.SaveSubscriptionRequest{})
}

// CreateSubscription is SaveSubscription for a new one. If the name is taken, that is ErrInvalid.
func (c *Client) CreateSubscription(ctx context.Context, s NamedSubscription) (NamedSubscription, error) {
	return c.saveSubscription(ctx, s, &quarryv1.SaveSubscriptionRequest{MustNotExist: true})
}

// RenewSubscription is SaveSubscription for one that should exist. If it was dropped or has
// expired, that is ErrNotFound.
func (c *Client) RenewSubscription(ctx context.Context, s NamedSubscription) (NamedSubscription, error) {
	return c.saveSubscription(ctx, s, &quarryv1.SaveSubscriptionRequest{MustExist: true})
}

func checkName(name string) error {
	if name == "" || !utf8.ValidString(name) {
		return refusal.Invalid.Because("a subscription's name must be UTF-8 text and not empty, and %.256q is not", name)
	}
	return nil
}

// saveSubscription sends request with s in it.
func (c *Client) saveSubscription(ctx context.Context, s NamedSubscription, request *quarryv1.SaveSubscriptionRequest) (NamedSubscription, error) {
	if err := checkName(s.Name); err != nil {
		return NamedSubscription{}, err
	}
	if s.TTL != 0 && s.TTL.Milliseconds() == 0 {
		return NamedSubscription{}, refusal.Invalid.Because("a subscription's TTL is at least a second, not %v", s.TTL)
	}
	if err := c.checkSaved(ctx, s); err != nil {
		return NamedSubscription{}, err
	}
	if len(s.Ranges) > 0 {
		var err error
		s.Range, s.Ranges, err = tidyRanges(s.Range, s.Ranges)
		if err != nil {
			return NamedSubscription{}, err
		}
	}
	if !request.GetMustExist() && (s.Ranges != nil || s.PreviousValues) {
		if err := c.refuseOldCluster(ctx); err != nil {
			return NamedSubscription{}, err
		}
	}
	if s.anothers != 0 && s.Destination == s.anothers {
		// An answer that is saved as it came would pass for that destination's own subscriber.
		s.Destination, s.Format, s.Bookmark = 0, "", nil
	}
	request.Subscription = &quarryv1.Subscription{
		Name: s.Name, Range: wire.RangeToProto(s.Range), Checkpoint: uint64(s.Checkpoint), TtlMillis: s.TTL.Milliseconds(),
		FencingToken: s.FencingToken, Owner: s.Owner, HistoryExpired: s.HistoryExpired, WithContents: s.WithContents, Destination: s.Destination,
		PreviousValues: s.PreviousValues, Format: s.Format, Id: s.ID, Bookmark: s.Bookmark, ContentsEnd: uint64(s.endsContents),
	}
	request.ContentsConsumed, request.ClusterId = s.ContentsConsumed, cmp.Or(s.ClusterID, c.config.ClusterID)
	if s.FencingToken == 0 && !request.GetMustExist() {
		request.ClusterId = c.originOf(s.Checkpoint, s.ClusterID)
	}
	for _, keys := range s.Ranges {
		request.Subscription.Ranges = append(request.Subscription.Ranges, wire.RangeToProto(keys))
	}
	for _, p := range s.Parts {
		request.Subscription.Parts = append(request.Subscription.Parts, &quarryv1.SubscriptionPart{Range: wire.RangeToProto(p.Range)})
	}
	response, err := unary(ctx, c, leaderOnly, quarryv1.NewFeedRegistryServiceClient, registryClient.SaveSubscription, request)
	saved := subscriptionFromProto(response.GetSubscription())
	if saved.Destination == s.Destination {
		saved.anothers = 0
	}
	c.given.noteCheckpoints(saved)
	return saved, err
}

// Subscriptions returns every named subscription, in order of name.
func (c *Client) Subscriptions(ctx context.Context) ([]NamedSubscription, error) {
	return c.listSubscriptions(ctx, new(quarryv1.ListSubscriptionsRequest), "")
}

// ExpiredSubscriptions is Subscriptions for those with HistoryExpired.
func (c *Client) ExpiredSubscriptions(ctx context.Context) ([]NamedSubscription, error) {
	listed, err := c.listSubscriptions(ctx, &quarryv1.ListSubscriptionsRequest{OnlyExpired: true}, "")
	// A replica of v0.8.0 lists all.
	return slices.DeleteFunc(listed, func(s NamedSubscription) bool { return !s.HistoryExpired }), err
}

// listSubscriptions returns the subscriptions of every page. Unless through is empty, it stops
// at the page that reaches that name.
func (c *Client) listSubscriptions(ctx context.Context, request *quarryv1.ListSubscriptionsRequest, through string) ([]NamedSubscription, error) {
	var all []NamedSubscription
	for ; ; request.After = all[len(all)-1].Name {
		page, err := unary(ctx, c, anyReplica, quarryv1.NewFeedRegistryServiceClient, registryClient.ListSubscriptions, request)
		if err != nil {
			return nil, err
		}
		for _, s := range page.GetSubscriptions() {
			all = append(all, subscriptionFromProto(s))
		}
		if !page.GetMore() || through != "" && all[len(all)-1].Name >= through {
			return all, nil
		}
	}
}

// Subscription returns one named subscription without renewing it, or ErrNotFound.
func (c *Client) Subscription(ctx context.Context, name string) (NamedSubscription, error) {
	if err := checkName(name); err != nil {
		return NamedSubscription{}, err
	}
	_, lastRune := utf8.DecodeLastRuneInString(name)
	all, err := c.listSubscriptions(ctx, &quarryv1.ListSubscriptionsRequest{After: name[:len(name)-lastRune]}, name)
	if err != nil {
		return NamedSubscription{}, err
	}
	at := slices.IndexFunc(all, func(s NamedSubscription) bool { return s.Name == name })
	if at < 0 {
		return NamedSubscription{}, refusal.NotFound.Because("there is no subscription %.256q: it was never created, was dropped, or has expired", name)
	}
	c.given.noteCheckpoints(all[at])
	return all[at], nil
}

// DropSubscription deletes a named subscription, or returns ErrNotFound.
func (c *Client) DropSubscription(ctx context.Context, name string) error {
	if err := checkName(name); err != nil {
		return err
	}
	request := &quarryv1.DropSubscriptionRequest{Name: name}
	_, err := unary(ctx, c, leaderOnly, quarryv1.NewFeedRegistryServiceClient, registryClient.DropSubscription, request)
	return err
}

// Retention returns the retention point, after which stores keep every change, and the least
// history that is kept.
func (c *Client) Retention(ctx context.Context) (point region.Timestamp, window time.Duration, err error) {
	response, err := unary(ctx, c, anyReplica, quarryv1.NewFeedRegistryServiceClient, registryClient.GetRetention, &quarryv1.GetRetentionRequest{})
	return region.Timestamp(response.GetPoint()), time.Duration(response.GetWindowMillis()) * time.Millisecond, err
}

// SetRetention sets how much history is kept when no subscription needs more.
func (c *Client) SetRetention(ctx context.Context, window time.Duration) error {
	request := &quarryv1.SetRetentionRequest{WindowMillis: window.Milliseconds()}
	_, err := unary(ctx, c, leaderOnly, quarryv1.NewFeedRegistryServiceClient, registryClient.SetRetention, request)
	return err
}

// WholeAfter returns the earliest timestamp that a feed can start from. It is the retention point, unless
// restored is set: a lost cluster may then have let stores discard the history before it, without a trace.
func (c *Client) WholeAfter(ctx context.Context) (point region.Timestamp, restored bool, err error) {
	response, err := unary(ctx, c, anyReplica, quarryv1.NewFeedRegistryServiceClient, registryClient.GetRetention, &quarryv1.GetRetentionRequest{})
	return region.Timestamp(max(response.GetPoint(), response.GetDoubtfulUntil())), response.GetDoubtfulUntil() != 0, err
}
