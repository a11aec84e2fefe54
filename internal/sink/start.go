package sink

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"time"

	"quarry.example/quarry/client"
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
	return s.Client.CheckResume(ctx, saved, s.After)
}

func (s *Sink) goesElsewhere(now client.NamedSubscription) bool {
	return now.Destination != 0 && now.Destination != s.To.ID()
}

func sentElsewhere(now client.NamedSubscription) error {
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
		return false, sentElsewhere(now)
	}
	return true, nil
}

// move has a subscription that was resumed with token go on from After, to this destination.
func (s *Sink) move(ctx context.Context, now client.NamedSubscription, token uint64) (client.NamedSubscription, error) {
	if moves, err := s.mustMove(now); !moves {
		return now, err
	}
	moved := now.Renewal(token, s.After)
	moved.Destination = s.To.ID()
	return s.Client.RenewSubscription(ctx, moved)
}

// moveParts moves every part, since this sink may be given only some of them.
func (s *Sink) moveParts(ctx context.Context) error {
	now, err := s.Client.Subscription(ctx, s.Name)
	// A dead worker, such as one of a backup's, is listed until its lease is over. A live one renews it first.
	for heard := now.WorkersHeard; err == nil; now, err = s.Client.Subscription(ctx, s.Name) {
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
		now, err = s.Client.ResumeSubscription(ctx, s.Name)
	}
	if err == nil {
		_, err = s.move(ctx, now, now.FencingToken)
	}
	return err
}
