package client

import (
	"cmp"
	"context"

	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// checkOrigin refuses to go on from a timestamp that another cluster gave, or may have. asked is as the caller gave it, with any origin that is known.
// listed is what the last list of feed servers said, so that a feed can start while the replicas are away.
func (s *Subscription) checkOrigin(asked *SubscribeOptions, listed region.Timestamp) (err error) {
	c := s.client
	bare := asked.After != 0 && asked.ClusterID == 0 && (!asked.Contents || len(asked.ContentsFrom) > 0)
	if listed == wire.AmbiguityUnknown && (bare || asked.ClusterID != 0 && c.ClusterID() == 0) {
		if listed, err = c.readAmbiguity(s.ctx); err != nil {
			return err
		}
	}
	switch id := c.ClusterID(); {
	case asked.ClusterID != 0 && id != 0 && asked.ClusterID != id:
		return refusal.WrongCluster.Because("the timestamp %d is from cluster %d, and this is %d", asked.After, asked.ClusterID, id)
	case bare:
		return s.checkBare(asked, listed)
	default:
		return nil
	}
}

// checkBare lets a named subscriber give its own checkpoint, and then notes that origin in asked.
func (s *Subscription) checkBare(asked *SubscribeOptions, ambiguousAfter region.Timestamp) error {
	refused := wire.CheckUnambiguous(asked.After, ambiguousAfter)
	if refused == nil || asked.Name == "" {
		return refused
	}
	saved, err := s.client.Subscription(s.ctx, asked.Name)
	if asked.Part != nil {
		saved.Checkpoint = asked.Part.Checkpoint
	}
	if err != nil || asked.After != saved.Checkpoint {
		return cmp.Or(err, refused)
	}
	asked.ClusterID = s.client.ClusterID()
	return nil
}

// originOf returns the cluster that gave a timestamp, as the caller says or the client knows, or 0.
func (c *Client) originOf(ts region.Timestamp, named uint64) uint64 {
	if named = cmp.Or(named, c.config.ClusterID); named != 0 || ts == 0 {
		return named
	}
	if own := c.given.recognize(ts); own {
		return c.ClusterID()
	}
	return 0
}

// readAmbiguity asks the replicas, once the cluster is open. A closed one gives no timestamp.
func (c *Client) readAmbiguity(ctx context.Context) (region.Timestamp, error) {
	if _, err := c.anonymousTimestamp(ctx); err != nil {
		return 0, err
	}
	list, err := c.FeedDirectory(ctx)
	return region.Timestamp(list.GetAmbiguousAfter()), err
}

// checkSaved refuses a checkpoint that the caller has brought from elsewhere, if a lost cluster may have given it.
// The replicas cannot tell that from a resolved timestamp.
func (c *Client) checkSaved(ctx context.Context, s NamedSubscription) error {
	feed, open := c.fed.Load(s.FencingToken)
	fed := open && uint64(s.Checkpoint) <= feed.(*Subscription).reached.Load()
	if fed || s.FencingToken == 0 || s.Checkpoint == 0 || c.originOf(s.Checkpoint, s.ClusterID) != 0 {
		return nil
	}
	if id := c.ClusterID(); id != 0 && id == c.unambiguous.Load() {
		return nil
	}
	ambiguousAfter, err := c.readAmbiguity(ctx)
	if err == nil && ambiguousAfter == 0 {
		c.unambiguous.Store(c.ClusterID())
	}
	refused := wire.CheckUnambiguous(s.Checkpoint, ambiguousAfter)
	if err != nil || refused == nil {
		return err
	}
	now, err := c.Subscription(ctx, s.Name)
	if err != nil || s.Checkpoint <= now.Checkpoint {
		return err
	}
	return refused
}
