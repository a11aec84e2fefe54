package client

import (
	"context"
	"slices"

	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
)

// contentsEnd moves the end of a named subscription's contents to the timestamp after its first checkpoint. Otherwise a
// subscriber that resumed from their end could not be told from one that has yet to get them.
type contentsEnd struct {
	// at is 0 if no contents are owed.
	at region.Timestamp
	// reserved says that no change has that timestamp. If one may, a second feed looks for those while this one waits. If it finds
	// any, the contents must end at the checkpoint after all, and the changes and that timestamp follow at once.
	reserved, scouting bool
	scout              *Subscription
	// found is the scout's last batch, while that waits for the checkpoint to be given as resolved.
	found Batch
}

// pastContents wraps read, which gives the feed's own batches, until that has passed the end.
func (s *Subscription) pastContents(read func() (Batch, error)) (Batch, error) {
	end := &s.contentsEnd
	switch {
	case end.at == 0 || s.told > end.at:
		return read()
	case end.scouting:
		return s.readScout()
	}
	batch, err := read()
	switch {
	case s.told == end.at:
		batch.Changes = slices.DeleteFunc(batch.Changes, func(c region.Change) bool { return c.Timestamp <= end.at })
		if batch.Resolved <= end.at {
			batch.Resolved = 0
		}
	case batch.Resolved == 0 || batch.Resolved >= end.at:
	case end.reserved:
		batch.Resolved = end.at
	default:
		batch.Resolved, end.scouting = 0, true
	}
	return batch, err
}

// announceEnd tells the replicas that the checkpoint itself is about to end the contents.
func (s *Subscription) announceEnd() error {
	if s.named == nil || !s.named.lone {
		return nil
	}
	renewal := s.named.saved.Renewal(s.named.saved.FencingToken, 0)
	renewal.endsContents = s.options.After
	_, err := s.client.RenewSubscription(s.ctx, renewal)
	return err
}

// checkContentsWanted refuses an After that may be the checkpoint from before the contents, or the resolved timestamp that ended them.
func (s *Subscription) checkContentsWanted(saved NamedSubscription) error {
	if o := s.options; !saved.WithContents || o.Contents || o.Peek || o.After != saved.Checkpoint || o.After != saved.contentsEnd {
		return nil
	}
	return refusal.Invalid.Because("the contents of the subscription %q have been given up to their end at %d, which was never confirmed: "+
		"to get them again, give no timestamp. To go on without them, confirm its receipt, or save it with ContentsConsumed", saved.Name, saved.Checkpoint)
}

func (s *Subscription) startScout() (err error) {
	o := s.options
	if len(o.Ranges) > 0 {
		o.Range = region.Range{}
	}
	s.contentsEnd.scout, err = s.client.Subscribe(s.ctx, SubscribeOptions{
		Range: o.Range, Ranges: o.Ranges, After: o.After, ClusterID: s.client.ClusterID(), PreviousValues: o.PreviousValues,
		Deduplicate: o.Deduplicate, Transactions: o.Transactions, TransactionBytes: o.TransactionBytes, OnLost: o.OnLost,
	})
	if refusal.Retryable(err) {
		return nil // Next asks again.
	}
	return err
}

// readScout returns the changes that have the end's own timestamp, and then the end.
func (s *Subscription) readScout() (Batch, error) {
	end := &s.contentsEnd
	if end.scout == nil {
		return Batch{}, s.startScout()
	}
	batch := end.found
	if end.found = (Batch{}); len(batch.Changes) == 0 {
		var err error
		if batch, err = end.scout.Next(); err != nil {
			return Batch{}, context.Cause(end.scout.ctx)
		}
	}
	batch.Changes = slices.DeleteFunc(batch.Changes, func(c region.Change) bool { return c.Timestamp > end.at })
	if len(batch.Changes) > 0 && s.told < s.options.After {
		end.found = batch
		switch err := s.announceEnd(); {
		case err == nil:
			return Batch{Resolved: s.options.After}, nil
		case subscriptionLost(err):
			return Batch{}, err
		default:
			return Batch{}, nil // Next tries again.
		}
	}
	if batch.Resolved < end.at {
		return Batch{Changes: batch.Changes}, nil
	}
	end.scouting, batch.Resolved = false, end.at
	return batch, end.scout.Close()
}
