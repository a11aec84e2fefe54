package sink

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// destinationID is odd, as a subscription's Destination must be.
func destinationID(description string) uint64 {
	sum := sha256.Sum256([]byte(description))
	return binary.BigEndian.Uint64(sum[:]) | 1
}

// checkAfter refuses an After that cannot become the checkpoint, before any other sink is disturbed.
func (s *Sink) checkAfter(ctx context.Context, saved client.NamedSubscription) error {
	if s.After == 0 {
		return nil
	}
	if s.After < saved.Checkpoint {
		return fmt.Errorf("the checkpoint is at %d, and never goes back: leave --after out, or create another subscription with it", saved.Checkpoint)
	}
	newest, err := s.Client.Timestamp(ctx)
	if err != nil {
		return err
	}
	if s.After > newest {
		return fmt.Errorf("--after %d is in the future: the newest timestamp is %d", s.After, newest)
	}
	point, _, err := s.Client.Retention(ctx)
	if err != nil {
		return err
	}
	if s.After < point {
		return fmt.Errorf("%w: changes after %d are no longer all kept: give an --after that is later than %s and do without what came before, "+
			"or create the subscription again with --contents and send it to a new destination", client.ErrExpired, s.After, point.Time().UTC().Format(time.RFC3339))
	}
	if err := s.Client.CheckResume(ctx, saved, s.After); err != nil || !s.AfterIsBare || s.After == saved.Checkpoint {
		return err
	}
	directory, err := s.Client.FeedDirectory(ctx)
	if err != nil {
		return err
	}
	return wire.CheckUnambiguous(s.After, region.Timestamp(directory.GetAmbiguousAfter()))
}

// hasFallenBack says whether a checkpoint is a backup's, no run has begun since, and the operator's word does not reach it.
// One whose history is gone does not count, since it has its own advice.
func (s *Sink) hasFallenBack(ctx context.Context, checkpoint region.Timestamp, held holding) (bool, error) {
	if s.After >= checkpoint {
		return false, nil
	}
	limits, err := s.Client.RetentionLimits(ctx)
	if err != nil || max(checkpoint, held.Began) >= limits.RestoredAt {
		return false, err
	}
	whole, _, err := s.Client.WholeAfter(ctx)
	return err == nil && checkpoint >= whole, err
}

// checkWebhook refuses to go on from a backup's checkpoint. Other destinations show their last marker.
func (s *Sink) checkWebhook(ctx context.Context, saved client.NamedSubscription) error {
	if _, is := s.To.(*webhook); !is {
		return nil
	}
	if fallen, err := s.hasFallenBack(ctx, saved.Checkpoint, together(ofParts(saved), false)[0]); !fallen {
		return err
	}
	return fmt.Errorf("the checkpoint is a backup's, so the webhook may have had later changes and markers: give --after its last marker, "+
		"or %d if it has had no later one. If this restore is only a trial, start no sink", saved.Checkpoint)
}

func (s *Sink) formatName() string {
	if s.Format.Debezium {
		return "debezium"
	}
	return "quarry"
}

// aimedHere has a save bind the subscription to this destination and format, or be refused if it has others.
func (s *Sink) aimedHere(save client.NamedSubscription) client.NamedSubscription {
	save.Destination, save.Format = s.To.ID(), s.formatName()
	return save
}

func (s *Sink) madeAgain() error {
	return fmt.Errorf("%w: the subscription %q has been dropped and made again", client.ErrFenced, s.Name)
}

func (s *Sink) goesElsewhere(now client.NamedSubscription) bool {
	return now.Destination != 0 && now.Destination != s.To.ID() || now.Format != "" && now.Format != s.formatName()
}

func (s *Sink) sentElsewhere(now client.NamedSubscription) error {
	if now.Destination == s.To.ID() {
		return fmt.Errorf("the subscription %q has been sent here with --format %s, and markers in another would pass changes that never came in it: "+
			"give that --format, or create another subscription with --contents for this one", now.Name, now.Format)
	}
	return fmt.Errorf("the changes of the subscription %q have gone to another destination or subscriber, so markers here would pass some that never came: "+
		"give --to as its last sink had it, or create another subscription for this destination. "+
		"If this is the same one at a new address, or needs only what is yet to be sent, stop the other sinks and give --after the checkpoint, which is now %d",
		now.Name, now.Checkpoint)
}

// mustMove says whether After changes the subscription's checkpoint or destination. It refuses one that goes elsewhere and would stay so.
func (s *Sink) mustMove(now client.NamedSubscription) (bool, error) {
	if !s.goesElsewhere(now) {
		return s.After > now.Checkpoint, nil
	}
	if s.After < now.Checkpoint {
		return false, s.sentElsewhere(now)
	}
	return true, nil
}

// move has a subscription that was resumed with token go on from After, to this destination.
func (s *Sink) move(ctx context.Context, now client.NamedSubscription, token uint64) (client.NamedSubscription, error) {
	if moves, err := s.mustMove(now); !moves {
		return now, err
	}
	moved := s.aimedHere(now.Renewal(token, s.After))
	moved.ClusterID = s.Client.ClusterID() // checkAfter has passed it.
	return s.Client.RenewSubscription(ctx, moved)
}

// resume takes the subscription over, if it still is as it was read. That binds it to this destination, unless After is yet to move it.
func (s *Sink) resume(ctx context.Context, read client.NamedSubscription) (client.NamedSubscription, error) {
	if moves, _ := s.mustMove(read); !moves {
		read = s.aimedHere(read)
	}
	resumed, err := s.Client.TakeOver(ctx, read)
	if errors.Is(err, client.ErrFenced) {
		return resumed, fmt.Errorf("%w: the subscription %q has changed hands since it was read", client.ErrUnavailable, s.Name)
	}
	return resumed, err
}

// awaitTurn keeps a sink that its webhook does not admit from taking work from one that is running.
func (s *Sink) awaitTurn(ctx context.Context) error {
	hook, is := s.To.(*webhook)
	if !is || hook.admitted {
		return nil
	}
	return outlast(ctx, s.Logger, func() error {
		now, err := s.Client.Subscription(ctx, s.Name)
		if idleAt := s.idleAt.Load(); err != nil || !now.InUse || idleAt != nil && *idleAt == now.Takeovers {
			return err
		}
		// Parts are never moved from under live workers.
		if moves, err := s.mustMove(now); err != nil || moves && len(now.Parts) > 0 {
			return err
		}
		answer, err := hook.probe(ctx)
		if err == nil && !hook.admitted {
			err = fmt.Errorf("%w: another has the subscription, and is left to go on until the webhook takes this sink's empty request: %s", errInterrupted, answer.Error())
		}
		return err
	})
}

// share joins the workers of a subscription with parts, which binds it to this destination before any part is consumed.
func (s *Sink) share(ctx context.Context, checked client.NamedSubscription) error {
	if err := outlast(ctx, s.Logger, func() error { return s.moveParts(ctx, checked.ID) }); err != nil {
		return err
	}
	return outlast(ctx, s.Logger, func() error {
		return s.Client.WorkFor(ctx, s.aimedHere(checked), s.Worker, func(ctx context.Context, part *client.SubscriptionPart) error {
			r := &run{Sink: s, part: part.Index, listed: checked}
			r.to, r.apart = s.To.ForPart(part.Index)
			return r.keepSending(ctx, part)
		})
	})
}

// moveParts moves every part, since this sink may be given only some of them.
func (s *Sink) moveParts(ctx context.Context, id uint64) error {
	now, err := s.Client.Subscription(ctx, s.Name)
	// A dead worker, such as one of a backup's, is listed until its lease is over. A live one renews it first.
	for heard := now.WorkersHeard; err == nil; now, err = s.Client.Subscription(ctx, s.Name) {
		if now.ID != id {
			return s.madeAgain()
		}
		if moves, err := s.mustMove(now); !moves {
			return err
		}
		if len(now.Workers) == 0 {
			break
		}
		if now.WorkersHeard > heard {
			return fmt.Errorf("--after moves every part, so stop the other workers first: %q", now.Workers)
		}
		time.Sleep(200 * time.Millisecond)
	}
	if err == nil {
		now, err = s.resume(ctx, now)
	}
	if err == nil {
		_, err = s.move(ctx, now, now.FencingToken)
	}
	return err
}
