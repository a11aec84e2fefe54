package client

import (
	"context"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
)

// FeedDirectory returns the feed servers, the state of their leases, and the shard that each holds.
func (c *Client) FeedDirectory(ctx context.Context) (*quarryv1.ListFeedServersResponse, error) {
	return unary(ctx, c, anyReplica, quarryv1.NewFeedRegistryServiceClient, registryClient.ListFeedServers, &quarryv1.ListFeedServersRequest{})
}

// RenewFeedLease is for feed servers. It saves one's progress, and returns the shard that it holds.
func (c *Client) RenewFeedLease(ctx context.Context, request *quarryv1.RenewFeedLeaseRequest) (*quarryv1.RenewFeedLeaseResponse, error) {
	return unary(ctx, c, leaderOnly, quarryv1.NewFeedRegistryServiceClient, registryClient.RenewFeedLease, request)
}

// RetentionLimits say how much history stores keep when no named subscription needs more.
type RetentionLimits struct {
	// Window is how long a change is kept once feed servers have captured it.
	Window time.Duration
	// MaxWait is how long retention waits for them to do so.
	MaxWait time.Duration
	// MaxHold is how old a named subscription's checkpoint may grow before its history expires, or 0 if there is no limit.
	// A longer Window takes its place.
	MaxHold time.Duration
	// RestoredAt is when the cluster was restored, until the retention point passes that, and otherwise
	// 0. The lost cluster may have let stores discard changes between the two.
	RestoredAt region.Timestamp
	// DoubtfulUntil is the timestamp from before which a restore lets no feed go on, or 0.
	DoubtfulUntil region.Timestamp
	// AheadUntil is the last timestamp that was over a second ahead of the leader's clock, or 0. A change that
	// was made before then may have any timestamp up to it.
	AheadUntil region.Timestamp
	// BehindFrom, unless 0, is the timestamp from which they may have been behind the date, so that a later time of day does not
	// say which changes were made since. BehindUntil is the one by which they had caught up, or 0 if they may not have.
	BehindFrom, BehindUntil region.Timestamp
}

// RestoredFrom returns the IDs of the clusters that this one descends from by restores, oldest first.
func (c *Client) RestoredFrom(ctx context.Context) ([]uint64, error) {
	response, err := unary(ctx, c, anyReplica, quarryv1.NewFeedRegistryServiceClient, registryClient.GetRetention, &quarryv1.GetRetentionRequest{})
	return response.GetRestoredFrom(), err
}

// RetentionLimits returns the limits in force.
func (c *Client) RetentionLimits(ctx context.Context) (RetentionLimits, error) {
	response, err := unary(ctx, c, anyReplica, quarryv1.NewFeedRegistryServiceClient, registryClient.GetRetention, &quarryv1.GetRetentionRequest{})
	return limitsFromProto(response), err
}

func limitsFromProto(response *quarryv1.GetRetentionResponse) RetentionLimits {
	return RetentionLimits{
		Window: time.Duration(response.GetWindowMillis()) * time.Millisecond, MaxWait: time.Duration(response.GetMaxWaitMillis()) * time.Millisecond,
		RestoredAt: region.Timestamp(response.GetRestoredAt()), AheadUntil: region.Timestamp(response.GetAheadUntil()),
		BehindFrom: region.Timestamp(response.GetBehindFrom()), BehindUntil: region.Timestamp(response.GetBehindUntil()),
		DoubtfulUntil: region.Timestamp(response.GetDoubtfulUntil()), MaxHold: time.Duration(response.GetMaxHoldMillis()) * time.Millisecond,
	}
}

// SetRetentionLimits is SetRetention that also sets how long retention waits for capture.
func (c *Client) SetRetentionLimits(ctx context.Context, window, maxWait time.Duration) error {
	request := &quarryv1.SetRetentionRequest{WindowMillis: window.Milliseconds(), MaxWaitMillis: new(maxWait.Milliseconds())}
	_, err := unary(ctx, c, leaderOnly, quarryv1.NewFeedRegistryServiceClient, registryClient.SetRetention, request)
	return err
}

// SetMaxWait sets how long retention waits for capture, and leaves the window as it is.
func (c *Client) SetMaxWait(ctx context.Context, maxWait time.Duration) error {
	request := &quarryv1.SetRetentionRequest{KeepWindow: true, MaxWaitMillis: new(maxWait.Milliseconds())}
	_, err := unary(ctx, c, leaderOnly, quarryv1.NewFeedRegistryServiceClient, registryClient.SetRetention, request)
	return err
}

// SetMaxHold sets how old a checkpoint may grow, or with 0 lifts the limit. If one is older already, that is ErrInvalid, unless
// expire lets its history go at once.
func (c *Client) SetMaxHold(ctx context.Context, maxHold time.Duration, expire bool) error {
	if maxHold != 0 && maxHold.Milliseconds() == 0 {
		return refusal.Invalid.Because("a checkpoint may grow a second old at least, not %v", maxHold)
	}
	request := &quarryv1.SetMaxHoldRequest{MaxHoldMillis: maxHold.Milliseconds(), Expire: expire}
	_, err := unary(ctx, c, leaderOnly, quarryv1.NewFeedRegistryServiceClient, registryClient.SetMaxHold, request)
	return err
}

// Held returns the limits in force, and the age of the retention point. No checkpoint that holds it back is older.
func (c *Client) Held(ctx context.Context) (RetentionLimits, time.Duration, error) {
	response, err := unary(ctx, c, anyReplica, quarryv1.NewFeedRegistryServiceClient, registryClient.GetRetention, &quarryv1.GetRetentionRequest{})
	return limitsFromProto(response), time.Duration(response.GetHeldMillis()) * time.Millisecond, err
}

// LongestHold returns the age at which a checkpoint's history expires, or 0 if none does.
func (l RetentionLimits) LongestHold() time.Duration {
	if l.MaxHold == 0 {
		return 0
	}
	return max(l.MaxHold, l.Window)
}
