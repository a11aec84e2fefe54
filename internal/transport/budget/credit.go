package budget

import "time"

const (
	// mostCredit bounds a balance either way, so a client gains or loses its precedence within about that long.
	mostCredit = time.Second
	// firstCredit is low, so that a flood of new connections goes after the clients known to be light.
	firstCredit = 100 * time.Millisecond
)

// credit tells a light client from one that asks for all it can get. It falls while the client has
// a small read waiting or under way, and rises while it has none.
//
// Work done would not tell them apart: among ten thousand greedy clients, each gets less than a
// light one asks for.
type credit struct {
	balance, at time.Duration
	// reads counts the small reads that wait or are under way.
	reads int
}

// count brings the balance up to now, and then adds to the reads.
func (c *credit) count(reads int, now time.Duration) {
	if c.reads > 0 {
		c.balance = max(c.balance-(now-c.at), -mostCredit)
	} else {
		c.balance = min(c.balance+(now-c.at), mostCredit)
	}
	c.reads, c.at = c.reads+reads, now
}
