package core

const (
	// timeoutPerDelay is how many times the longest recent delay the timeout lasts.
	timeoutPerDelay = 3
	// maxTimeoutGrowth bounds the timeout, as a multiple of the one it starts at.
	maxTimeoutGrowth = 8
	// One delay can multiply the timeout by nearMiss, or by miss if it has cost the leader its place.
	nearMiss, miss = 2, 4
	// timeoutDecay is what a tick leaves of the timeout. It halves in about 10 s.
	timeoutDecay = 1 - 1.0/1500
	// After calmTicks of none but short delays, the long ones were an outage and not a full network.
	calmTicks = 300
)

// timeout is how long a leader may be silent before it is replaced. It follows the
// delays between replicas, and only decides when to hold an election: no answer's
// correctness depends on it. journal/elections.md has the reasons for its numbers.
type timeout struct {
	ticks, start, shortest, longest float64
	// slowAt is when a delay last called for more than the timeout starts at.
	slowAt int
	// limit is the most that the delays which were under way at limitAt can raise it to.
	limit   float64
	limitAt int
}

func newTimeout(ticks int) timeout {
	start := float64(ticks)
	return timeout{ticks: start, start: start, shortest: start * 3 / 5, longest: start * maxTimeoutGrowth}
}

func (t *timeout) tick() { t.ticks = max(t.ticks*timeoutDecay, t.shortest) }

// observe takes a wait for another replica that has just ended. One outage multiplies
// the timeout by growth at most, however long it was and however many messages it held up.
func (t *timeout) observe(began, now int, growth float64) {
	wanted := float64(timeoutPerDelay * (now - began))
	if wanted > t.start {
		t.slowAt = now
	} else if now-t.slowAt > calmTicks {
		t.ticks = min(t.ticks, t.start)
	}
	if wanted <= t.ticks {
		return
	}
	if began >= t.limitAt {
		t.limit, t.limitAt = min(growth*t.ticks, t.longest), now
	}
	t.ticks = max(t.ticks, min(wanted, t.limit))
}

// electionTicks is the timeout as it stands.
func (c *Core) electionTicks() int { return int(c.election.timeout.ticks) }

// PatienceTicks bounds the waits that gain nothing from being short: a leader's for its
// majority, a read's and a handover's. It is the election timeout, but never under
// ElectionTicks. It may be called outside Do, though not during it.
func (c *Core) PatienceTicks() int { return max(c.electionTicks(), c.ElectionTicks) }

// slowTicks is added to the waits within an election. It is 0 on a healthy network, and
// on a slow one a round trip or two.
func (c *Core) slowTicks() int { return (c.PatienceTicks() - c.ElectionTicks) / 2 }
