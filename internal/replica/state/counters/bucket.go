package counters

import "quarry.example/quarry/internal/transport/refusal"

// rate is a token bucket's refill and size.
type rate struct {
	what            string
	perMilli, burst uint64
}

// bucket is a token bucket on the log's clock. The zero value is full.
type bucket struct {
	used uint64
	// clock is the leader's at the last refill, in Unix milliseconds.
	clock int64
}

// drainedBucket has only enough for the first small calls, before the clock has moved.
func drainedBucket(r rate, now int64) bucket { return bucket{used: r.burst - 4*r.perMilli, clock: now} }

// refill follows the clock both ways, so that a leader whose clock is behind still earns tokens.
func (b *bucket) refill(r rate, now int64) {
	b.used -= min(b.used, scale(now-b.clock, r.perMilli))
	b.clock = now
}

// take must leave a quarter as much behind, so that large calls in a loop cannot starve small ones.
func (b *bucket) take(r rate, count uint64) error {
	if b.used+count+count/4 > r.burst {
		return refusal.Overloaded.Because("callers are asking for more than %d %s a second: ask for fewer than %d, or try again", 1000*r.perMilli, r.what, count)
	}
	b.used += count
	return nil
}
