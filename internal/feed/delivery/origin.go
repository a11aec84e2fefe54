package delivery

import (
	"context"
	"slices"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// checkBare refuses a start that names no cluster and may be a lost one's, unless a subscriber of those keys has just been told it.
func (s *Service) checkBare(ctx context.Context, keys region.Range, after region.Timestamp) error {
	refused := wire.CheckUnambiguous(after, region.Timestamp(s.source.View().Directory.GetAmbiguousAfter()))
	if refused == nil {
		return nil
	}
	// Each listing can take as much memory as all the subscriptions do.
	s.listing.Lock()
	defer s.listing.Unlock()
	all, err := s.source.Cluster.Subscriptions(ctx)
	if err != nil || slices.ContainsFunc(all, func(named client.NamedSubscription) bool { return resumesAt(named, keys, after) }) {
		return err
	}
	// A named subscriber would report an expiry, and lose its history.
	return refusal.Invalid.Because("%s", refusal.From(refused).Cause)
}

// resumesAt says whether the subscriber of a subscription, or a worker, is to ask for the keys after a timestamp, without contents.
func resumesAt(s client.NamedSubscription, keys region.Range, after region.Timestamp) bool {
	there := func(p client.SubscriptionPart) bool {
		return p.Checkpoint == after && !p.WithContents && p.Range.Covers(keys)
	}
	whole := client.SubscriptionPart{Range: s.Range, Checkpoint: s.Checkpoint, WithContents: s.WithContents}
	return s.InUse && (there(whole) || slices.ContainsFunc(s.Parts, there))
}
