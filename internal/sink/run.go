package sink

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

// run sends a whole subscription, or one part of it.
type run struct {
	*Sink
	to    Destination
	part  int
	apart bool
	// listed is the whole subscription, as last seen.
	listed client.NamedSubscription
	marked region.Timestamp
	// covered is the destination's Marked as the run began.
	covered region.Timestamp
	// held is the most that the destination is known to have held at a checkpoint.
	held holding
	// token is taken only once, so that a sink that has been replaced cannot take the subscription back.
	token uint64
}

// keepSending begins again at the checkpoint after an error that can pass. part is nil for a subscription that has none.
func (s *run) keepSending(ctx context.Context, part *client.SubscriptionPart) error {
	return outlast(ctx, s.Logger, func() error {
		now, err := s.Client.Subscription(ctx, s.Name)
		if err == nil && part == nil && now.ID == s.listed.ID {
			now, err = s.takeOver(ctx, now)
		}
		if err == nil {
			err = s.note(now)
		}
		if err != nil {
			return err
		}
		s.marked = now.Checkpoint
		return s.send(ctx, client.SubscribeOptions{Part: part, FencingToken: s.token})
	})
}

// takeOver resumes a subscription without parts, unless it has, and moves it as After says.
func (s *run) takeOver(ctx context.Context, now client.NamedSubscription) (_ client.NamedSubscription, err error) {
	if s.token == 0 {
		if _, err := s.mustMove(now); err != nil {
			return now, err
		}
		if now, err = s.resume(ctx, now); err != nil {
			return now, err
		}
		s.token = now.FencingToken
	}
	return s.move(ctx, now, s.token)
}

// shaped has a feed give changes as the destination and the format need them.
func (s *run) shaped(options client.SubscribeOptions) client.SubscribeOptions {
	options.OnLost = func(err error) { s.Logger.Warn("lost the feed server; trying again", "error", err) }
	// A feed may repeat a change after a later one, and compaction would keep that.
	_, options.Deduplicate = s.to.(*kafka)
	if s.Format.Debezium {
		options.Deduplicate, options.PreviousValues = true, true
	}
	return options
}

func (s *run) send(life context.Context, options client.SubscribeOptions) error {
	group, ctx := errgroup.WithContext(life)
	options.Name, options.ManualCheckpoint, options.ResolvedEvery = s.Name, true, s.ResolvedEvery
	feed, err := s.Client.Subscribe(ctx, s.shaped(options))
	if err != nil {
		return err
	}
	defer func() { _ = feed.Close() }() // It has no checkpoint to save.
	defer s.to.Close()
	s.feeds.Add(1)
	defer s.feeds.Add(-1)
	saved := s.aimedHere(s.listed.Renewal(feed.FencingToken(), feed.After()))
	saved.ClusterID = s.Client.ClusterID()
	waiting := newQueue()
	group.Go(func() error { return waiting.fill(feed) })
	group.Go(func() error { return s.drain(ctx, waiting, saved) })
	return group.Wait()
}

func (s *run) open(ctx context.Context, saved client.NamedSubscription) error {
	var run region.Timestamp
	if err := outlast(ctx, s.Logger, func() (err error) { run, err = s.Client.Timestamp(ctx); return err }); err != nil {
		return err
	}
	if err := s.timed(func() error { return s.to.Open(ctx, run, func() error { return s.save(ctx, saved) }) }); err != nil {
		return err
	}
	if !s.mayHaveMarked(s.to.Marked(), saved.Checkpoint) {
		return anothers("the destination")
	}
	if err := s.timed(func() error { return s.checkContinues(ctx, saved.Checkpoint) }); err != nil {
		return err
	}
	word, err := s.settleNote(ctx, saved.Checkpoint)
	if err != nil {
		return err
	}
	s.covered = s.to.Marked()
	if err := s.refill(ctx, word, saved.Checkpoint); err != nil {
		return err
	}
	s.marked, s.held.Began, s.held.Checkpoint = max(s.marked, s.covered), run, saved.Checkpoint
	return s.saveHolding(ctx, saved)
}

// mayHaveMarked tells the subscription from an earlier one where no ID does. That is needed until a sink has been let in and
// has saved a bookmark. Before then its own markers follow its contents, and pass its checkpoint only when a restore has lowered that.
func (s *run) mayHaveMarked(marker, checkpoint region.Timestamp) bool {
	switch {
	case s.listed.ID != 0, hasBookmark(s.listed):
		return true
	case s.listed.WithContents && s.listed.Checkpoint == checkpoint:
		return marker == 0
	default:
		return marker <= checkpoint || s.After != 0
	}
}

func (s *run) drain(ctx context.Context, waiting *queue, saved client.NamedSubscription) error {
	err := s.open(ctx, saved)
	if err == nil {
		s.Logger.Info("sending changes", "subscription", s.Name, "part", s.part, "after", max(saved.Checkpoint, s.to.Marked()))
		err = s.pass(ctx, waiting, &saved)
	}
	if errors.Is(err, errLost) {
		// What was written since may hide the loss from the next run.
		return cmp.Or(s.saveHolding(ctx, saved), err)
	}
	return err
}

// pass gives the destination all that comes, and keeps saved at the last checkpoint for which that was synced.
func (s *run) pass(ctx context.Context, waiting *queue, saved *client.NamedSubscription) error {
	for {
		batch, size, err := waiting.take(ctx)
		if err == nil {
			err = s.write(ctx, batch.Changes)
		}
		if err != nil {
			return err
		}
		s.bytes.Add(uint64(size))
		// Contents are sent again until the checkpoint has risen, so the first timestamp itself is never marked.
		if batch.Resolved > saved.Checkpoint {
			if err := s.resolve(ctx, saved, batch.Resolved); err != nil {
				return err
			}
		}
	}
}

// write leaves out what the destination already has. That is ahead of the checkpoint after a restore, or if a sink has ended between the two.
func (s *run) write(ctx context.Context, changes []region.Change) error {
	changes = slices.DeleteFunc(changes, func(c region.Change) bool { return c.Timestamp <= s.covered && s.to.Covers(c) || s.Format.omits(c) })
	if len(changes) == 0 {
		return nil
	}
	if err := s.timed(func() error { return s.to.Write(ctx, changes) }); err != nil {
		return err
	}
	s.changes.Add(uint64(len(changes)))
	return nil
}

func (s *run) resolve(ctx context.Context, saved *client.NamedSubscription, resolved region.Timestamp) error {
	if err := s.timed(func() error { return s.to.Sync(ctx, resolved) }); err != nil {
		return err
	}
	saved.Checkpoint, s.held.Checkpoint = resolved, resolved
	if err := s.saveHolding(ctx, *saved); err != nil {
		return err
	}
	switch {
	case s.apart && saved.Checkpoint > s.marked:
		s.marked = saved.Checkpoint
	case !s.apart && s.part == 0 && s.listed.Checkpoint > s.marked:
		// Every part has been acknowledged that far. One marks for all, so that markers rise.
		s.marked = s.listed.Checkpoint
	default:
		return nil
	}
	return s.timed(func() error { return s.mark(ctx) })
}

func (s *run) save(ctx context.Context, saved client.NamedSubscription) error {
	return outlast(ctx, s.Logger, func() error {
		now, err := s.Client.RenewSubscription(ctx, saved)
		if err != nil {
			return err
		}
		return s.note(now)
	})
}

func (s *run) note(now client.NamedSubscription) error {
	if now.ID != s.listed.ID {
		return s.madeAgain()
	}
	if s.goesElsewhere(now) {
		return s.sentElsewhere(now)
	}
	s.listed = now
	s.checkpoint.Store(uint64(now.Checkpoint))
	return nil
}

func (s *run) timed(call func() error) error {
	s.waitingSince[s.part].Store(new(time.Now()))
	defer s.waitingSince[s.part].Store(nil)
	return call()
}
