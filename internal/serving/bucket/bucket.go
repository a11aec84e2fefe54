// Package bucket is a token bucket for work whose cost is known only afterwards. Unlike a
// rate.Limiter it can go into debt, and it has neither a lock nor a clock.
package bucket

import "time"

// Bucket counts cost as the time that paying for it takes. The zero Bucket is full. A burst is the
// debt that the caller allows before it waits.
type Bucket struct{ full time.Time }

// Debt returns how long after now all that has been charged will be paid.
func (b *Bucket) Debt(now time.Time) time.Duration {
	if !b.full.After(now) {
		return 0
	}
	return b.full.Sub(now)
}

// Charge adds to the debt, up to most, and returns it.
func (b *Bucket) Charge(now time.Time, cost, most time.Duration) time.Duration {
	debt := min(b.Debt(now)+cost, most)
	b.full = now.Add(debt)
	return debt
}
