package client

import (
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// checkOrigin refuses to go on from a timestamp that another cluster gave, or may have. asked is as the caller gave it.
// listed is what the last list of feed servers said, so that a feed can start while the replicas are away.
func (s *Subscription) checkOrigin(asked *SubscribeOptions, listed region.Timestamp) (err error) {
	c := s.client
	bare := asked.After != 0 && asked.ClusterID == 0 && c.config.ClusterID == 0 && (!asked.Contents || len(asked.ContentsFrom) > 0)
	if listed == wire.AmbiguityUnknown && (bare || asked.ClusterID != 0 && c.ClusterID() == 0) {
		if listed, err = s.readAmbiguity(); err != nil {
			return err
		}
	}
	switch id := c.ClusterID(); {
	case asked.ClusterID != 0 && id != 0 && asked.ClusterID != id:
		return refusal.WrongCluster.Because("the timestamp %d is from cluster %d, and this is %d", asked.After, asked.ClusterID, id)
	case bare:
		return wire.CheckUnambiguous(asked.After, listed)
	default:
		return nil
	}
}

// readAmbiguity asks the replicas, once the cluster is open. A closed one gives no timestamp.
func (s *Subscription) readAmbiguity() (region.Timestamp, error) {
	if _, err := s.client.anonymousTimestamp(s.ctx); err != nil {
		return 0, err
	}
	list, err := s.client.FeedDirectory(s.ctx)
	return region.Timestamp(list.GetAmbiguousAfter()), err
}
