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
		return Batch{Resolved: s.options.After}, nil
	}
	if batch.Resolved < end.at {
		return Batch{Changes: batch.Changes}, nil
	}
	end.scouting, batch.Resolved = false, end.at
	return batch, end.scout.Close()
}
