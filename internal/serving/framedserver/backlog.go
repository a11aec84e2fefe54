package framedserver

import "sync/atomic"

// LargeBytes is the length past which a request is large. Only a batch of reports can be.
const LargeBytes = 1 << 20

// Backlog counts the bytes of many clients' unanswered requests. Large requests are counted apart,
// because one can be as long as all the room there is, and must not shut out the small ones.
type Backlog struct{ small, large atomic.Int64 }

// Of returns the count that a request of this length belongs to.
func (b *Backlog) Of(length int) *atomic.Int64 {
	if length > LargeBytes {
		return &b.large
	}
	return &b.small
}
