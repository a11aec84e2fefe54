// Package fairshare divides what a server's callers have in common, so that no certificate's holder can take all of it.
//
// A tenant may hold as much as it leaves free. Any other holder, whose certificate may be a whole fleet's, may hold fifteen
// times that. Nothing is set aside, and only the server itself may take what is not free.
package fairshare

import "sync"

// fleetFactor is how many times what it leaves a holder without limits may take.
const fleetFactor = 15

// Claimant stands for a holder, on every server. The zero Claimant is the server itself, or anyone without TLS, and may take all.
type Claimant uint64

// NewClaimant returns the one for a digest of a holder's name and rights.
func NewClaimant(digest uint64, tenant bool) Claimant {
	if tenant {
		return Claimant(digest | 3)
	}
	return Claimant(digest&^1 | 2)
}

// IsTenant reports whether the holder's certificate is limited to some keys.
func (c Claimant) IsTenant() bool { return c&1 != 0 }

// MayHold reports whether the holder may have so much, while so much is left free.
func (c Claimant) MayHold(held, free int64) bool {
	switch {
	case c == 0:
		return free >= 0
	case c.IsTenant():
		return held <= free
	default:
		return held <= fleetFactor*free
	}
}

// Pool is an amount of something, which nobody waits for. It is safe for concurrent use.
type Pool struct {
	mu   sync.Mutex
	free int64
	held map[Claimant]int64
}

// NewPool returns one of which all is free.
func NewPool(size int64) *Pool { return &Pool{free: size, held: map[Claimant]int64{}} }

// Account is one holder's way to a Pool.
type Account struct {
	pool     *Pool
	claimant Claimant
}

// Of returns a holder's account, which needs no closing.
func (p *Pool) Of(c Claimant) Account { return Account{p, c} }

// TryAcquire takes an amount, unless that would be past the holder's share.
func (a Account) TryAcquire(amount int64) bool {
	p := a.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	if !a.claimant.MayHold(p.held[a.claimant]+amount, p.free-amount) {
		return false
	}
	p.free -= amount
	p.held[a.claimant] += amount
	return true
}

// Seize takes an amount, whether or not that is free. Nobody then acquires any until the Debt is repaid.
func (a Account) Seize(amount int64) {
	p := a.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	p.free -= amount
	p.held[a.claimant] += amount
}

// Debt returns how much more is held than there is. The pool's owner sees to it that holders give that back.
func (p *Pool) Debt() int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return max(-p.free, 0)
}

// Release gives back what the same holder has taken.
func (a Account) Release(amount int64) {
	p := a.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	p.free += amount
	if p.held[a.claimant] -= amount; p.held[a.claimant] == 0 {
		delete(p.held, a.claimant)
	} else if p.held[a.claimant] < 0 {
		panic("fairshare: a holder gave back more than it had")
	}
}
