package client

import (
	"time"

	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// awaitOrigin is checkOrigin for a named subscription, whose checkpoint After is about to move.
func (s *Subscription) awaitOrigin(asked *SubscribeOptions, giveUp time.Time) error {
	if asked.After != 0 && !s.awaitListing(time.Until(giveUp)+listingPatience) {
		return errUnlisted
	}
	return s.checkOrigin(asked)
}

// checkOrigin refuses to go on from a timestamp that another cluster gave, or may have. asked is as the caller gave it.
func (s *Subscription) checkOrigin(asked *SubscribeOptions) error {
	c := s.client
	switch id := c.ClusterID(); {
	case asked.ClusterID != 0 && id != 0 && asked.ClusterID != id:
		return refusal.WrongCluster.Because("the timestamp %d is from cluster %d, and this is %d", asked.After, asked.ClusterID, id)
	case asked.ClusterID != 0, c.config.ClusterID != 0, asked.Contents && len(asked.ContentsFrom) == 0:
		return nil
	default:
		return wire.CheckUnambiguous(asked.After, region.Timestamp(c.feedServers.ambiguousAfter.Load()))
	}
}
