package client

import (
	"quarry.example/quarry/internal/changefeed/shelf"
	"quarry.example/quarry/internal/transport/refusal"
)

const defaultTransactionBytes = 256 << 20

// readTransaction is read, for SubscribeOptions.Transactions.
func (s *Subscription) readTransaction() (Batch, error) {
	if changes, resolved := s.sorter.Next(); resolved != 0 {
		return Batch{Changes: changes, Resolved: resolved}, nil
	}
	if after, err := s.sorter.Spent(); err != nil {
		return Batch{}, refusal.Invalid.Because("%v: raise TransactionBytes", err)
	} else if after != 0 {
		s.feed.Close()
		s.sorter.Close()
		s.parts = shelf.Parts{}
		s.open(after, false)
	}
	contents := s.feed.InContents()
	batch, err := s.read()
	if contents || err != nil {
		return batch, err
	}
	s.sorter.Add(batch.Changes, batch.Resolved)
	return Batch{}, nil
}
