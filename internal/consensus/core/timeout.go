package core

const (
	// timeoutPerDelay is how many times the longest recent delay the timeout lasts.
	timeoutPerDelay = 3
	// The timeout stays within these multiples of the one it starts at.
	minTimeoutGrowth, maxTimeoutGrowth = 0.6, 8
	// stallGrowth is the most that one stall multiplies the timeout by.
	stallGrowth = 2
	// timeoutDecay is what a tick leaves of the timeout. It halves in about 10 s.
	timeoutDecay = 1 - 1.0/1500
	// calmTicks is how long a stall holds the timeout up, on a network that is otherwise quick.
	calmTicks = 300
)

// timeout is how long a leader may be silent before it is replaced. It follows the
// delays between replicas, and only decides when to hold an election: no answer's
// correctness depends on it. journal/elections.md has the reasons for its numbers.
//
// A long delay is a stall if the timeout outlasted it, and otherwise an outage.
// An outage may be the start of a full network, so it raises the timeout at once, but
// only until a round trip is quick again.
type timeout struct {
	start float64
	// The timeout is the larger of what the stalls and the last outage call for.
	forStalls, forOutage float64
	// stallAt and outageAt are when the last of each ended.
	stallAt, outageAt int
	outageTerm        uint64
	// limit is the most that the delays which were under way at limitAt can raise it to.
	limit   float64
	limitAt int
}

func newTimeout(ticks int) timeout {
	return timeout{start: float64(ticks), forStalls: float64(ticks), stallAt: -calmTicks, outageAt: -calmTicks}
}

func (t *timeout) shortest() float64 { return t.start * minTimeoutGrowth }
func (t *timeout) longest() float64  { return t.start * maxTimeoutGrowth }

func (t *timeout) ticks() float64 { return max(t.forStalls, t.forOutage) }

func (t *timeout) tick() {
	t.forStalls = max(t.forStalls*timeoutDecay, t.shortest())
	t.forOutage *= timeoutDecay
}

// wanted is the timeout that a delay calls for.
func wanted(began, now int) float64 { return float64(timeoutPerDelay * (now - began)) }

// observe takes a wait for another replica that has just ended. One stall counts once,
// however many messages it held up.
func (t *timeout) observe(began, now int) {
	if began < t.outageAt {
		return // the outage held it up
	}
	want := wanted(began, now)
	if want > t.start {
		t.stallAt = now
	}
	if want <= t.forStalls {
		return
	}
	if began >= t.limitAt {
		t.limit, t.limitAt = min(stallGrowth*t.ticks(), t.longest()), now
	}
	t.forStalls = max(t.forStalls, min(want, t.limit))
}

// observeOutage takes a silence that outlasted the timeout, and has ended after all.
func (t *timeout) observeOutage(s suspicion, now int) {
	// No timeout would have outlasted a longer silence.
	if float64(now-s.since) < t.longest() {
		t.forOutage = max(t.forOutage, min(wanted(s.since, now), t.longest()))
	}
	// Outages that keep coming, with elections between them, are the network's: no election cures them.
	if s.since < t.outageAt+calmTicks && s.term != t.outageTerm {
		t.forStalls, t.stallAt = t.ticks(), now
	}
	t.outageAt, t.outageTerm = now, s.term
}

// observeRoundTrip takes a wait for the leader and its majority, and reports whether it was quick.
func (t *timeout) observeRoundTrip(began, now int) (quick bool) {
	t.observe(began, now)
	if wanted(began, now) > t.start {
		return false
	}
	if t.forOutage = 0; now >= t.stallAt+calmTicks {
		t.forStalls = min(t.forStalls, t.start)
	}
	return true
}

// electionTicks is the timeout as it stands.
func (c *Core) electionTicks() int { return int(c.election.timeout.ticks()) }

// PatienceTicks bounds the waits that gain nothing from being short: a leader's for its
// majority, a read's and a handover's. It is the election timeout, but never under
// ElectionTicks. It may be called outside Do, though not during it.
func (c *Core) PatienceTicks() int { return max(c.electionTicks(), c.ElectionTicks) }

// slowTicks is added to the waits within an election. It is 0 on a healthy network, and
// on a slow one a round trip or two.
func (c *Core) slowTicks() int { return (c.PatienceTicks() - c.ElectionTicks) / 2 }
