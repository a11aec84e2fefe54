package sink

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/region"
)

// leftOff returns how far an open run's destination is sure to go, if nothing else speaks for its checkpoint, or else 0.
//
// A sink of v0.8.0 noted nothing before it saved a checkpoint, so a crash left its destination looking like one that has gone back.
func (s *run) leftOff(ctx context.Context, checkpoint region.Timestamp) (region.Timestamp, error) {
	switch to := s.to.(type) {
	case filing:
		return s.covered, nil
	case *kafka:
		// Another part could mark the topic while this one was being filled.
		if s.held.Checkpoint >= checkpoint || len(s.listed.Parts) > 0 || s.covered == 0 {
			return 0, nil
		}
		found, err := to.holds(ctx, holding{Through: untold})
		return found.Through, err
	default:
		return 0, nil
	}
}

// refill sends again what came between where the destination left off and the checkpoint. No marker covers that.
// word is the operator's that nothing up to it is needed, which the note then keeps for the next sink.
func (s *run) refill(ctx context.Context, word, checkpoint region.Timestamp) error {
	from, err := s.leftOff(ctx, checkpoint)
	if err != nil || from == 0 || from >= checkpoint {
		return err
	}
	if word < checkpoint {
		err = s.resend(ctx, max(from, word), checkpoint)
	}
	if errors.Is(err, client.ErrExpired) {
		return fmt.Errorf("%s shows nothing after %d, and the changes from there to the checkpoint are no longer kept. If it has lost nothing, and its last sink "+
			"only stopped before a marker, stop the other sinks and give --after %d. Otherwise %s", s.to, from, s.listed.Checkpoint, fillGap(0))
	} else if err != nil {
		return err
	}
	return s.timed(func() error { return s.to.Sync(ctx, checkpoint) })
}

func (s *run) resend(ctx context.Context, after, through region.Timestamp) error {
	options := s.shaped(client.SubscribeOptions{Ranges: s.listed.Keys(), After: after, PreviousValues: s.listed.PreviousValues})
	if len(s.listed.Parts) > 0 {
		options.Ranges = keymap.ClipAll(options.Ranges, s.listed.Parts[s.part].Range)
	}
	if len(options.Ranges) == 0 {
		return nil
	}
	feed, err := s.Client.Subscribe(ctx, options)
	if err != nil {
		return err
	}
	defer feed.Close()
	for batch := (client.Batch{}); err == nil && batch.Resolved < through; {
		if batch, err = feed.Next(); err == nil {
			err = s.write(ctx, slices.DeleteFunc(slices.Clone(batch.Changes), func(c region.Change) bool { return c.Timestamp > through }))
		}
	}
	return err
}
