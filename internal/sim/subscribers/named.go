package subscribers

import (
	"context"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/refusal"
)

// register creates the subscriber's named subscription, as soon as its checkpoint is not in the future.
func (s *subscriber) register(ctx context.Context) error {
	checkpoint, cluster := s.stream.resolved, s.group.config.Registry
	pause(ctx, time.Until(checkpoint.Time()))
	for {
		now, err := cluster.Timestamp(ctx)
		if err == nil && now >= checkpoint {
			if _, err = cluster.SaveSubscription(ctx, client.NamedSubscription{Name: s.name, Range: s.keys, Checkpoint: checkpoint}); err == nil {
				return nil
			}
		}
		if err != nil && !refusal.Retryable(err) || !pause(ctx, retryPause) {
			return err
		}
	}
}

// unregister keeps a subscription that has ended from holding back the retention point.
func (s *subscriber) unregister(ctx context.Context) {
	_ = s.group.config.Registry.DropSubscription(context.WithoutCancel(ctx), s.name) // If this fails, it expires.
}
