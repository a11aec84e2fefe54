package client

import (
	"context"
	"sync/atomic"
	"time"
)

// shortestLease is the least time from a worker's renewal until the replicas may give its parts to another.
const shortestLease = 2 * time.Second

// workLease is how long a worker knows that a part is its own.
type workLease struct{ term atomic.Pointer[leaseTerm] }

type leaseTerm struct {
	end     time.Time
	renewed chan struct{}
}

// extend notes that a renewal has succeeded, which was sent at the given time.
func (l *workLease) extend(sent time.Time) {
	if last := l.term.Swap(&leaseTerm{sent.Add(shortestLease), make(chan struct{})}); last != nil {
		close(last.renewed)
	}
}

// awaitLease waits while the part may have become another's, and returns false if ctx ends first.
// Only a part that Work has given has a lease.
func (p *SubscriptionPart) awaitLease(ctx context.Context) bool {
	for p != nil && p.lease != nil {
		term := p.lease.term.Load()
		if time.Now().Before(term.end) {
			break
		}
		select {
		case <-term.renewed:
		case <-ctx.Done():
			return false
		}
	}
	return true
}
