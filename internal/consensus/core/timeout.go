package core

const (
	// timeoutPerDelay is how many times the longest recent delay the timeout lasts.
	timeoutPerDelay = 3
	// The timeout stays within these multiples of its initial value.
	minTimeoutGrowth, maxTimeoutGrowth = 0.6, 8
	// stallGrowth is the most that one stall multiplies the timeout by.
	stallGrowth = 2
	// timeoutDecay multiplies the timeout at each tick. It halves in about 10 s.
	timeoutDecay = 1 - 1.0/1500
	// holdTicks is how long a stall keeps the timeout raised although RTTs are low again.
	holdTicks = 300
)

// electionTimeout is how long a leader may be silent before it is replaced. It adapts to
// the delays between replicas, and only decides when to hold an election: no answer's
// correctness depends on it. journal/consensus/elections.md has the reasons for its numbers.
//
// A long delay is a stall if it was shorter than the timeout, and otherwise an outage.
// An outage may be the start of congestion, so it raises the timeout at once, but
// only until an RTT is low again.
type electionTimeout struct {
	clock   *clock
	initial float64
	// The timeout is the larger of what the stalls and the last outage call for.
	forStalls, forOutage float64
	// stallAt and outageAt are when the last of each ended.
	stallAt, outageAt int
	outageTerm        uint64
	// limit is the most that the delays which were under way at limitAt can raise it to.
	limit   float64
	limitAt int
}

func newElectionTimeout(clock *clock, ticks int) *electionTimeout {
	return &electionTimeout{clock: clock, initial: float64(ticks), forStalls: float64(ticks), stallAt: -holdTicks, outageAt: -holdTicks}
}

func (t *electionTimeout) shortest() float64 { return t.initial * minTimeoutGrowth }
func (t *electionTimeout) longest() float64  { return t.initial * maxTimeoutGrowth }
func (t *electionTimeout) current() float64  { return max(t.forStalls, t.forOutage) }

func (t *electionTimeout) ticks() int { return int(t.current()) }

// quorumTicks bounds the waits for a majority, which gain nothing from being short: a leader's,
// a read's and a leadership transfer's. It is the timeout, but never under its initial value.
func (t *electionTimeout) quorumTicks() int { return max(t.ticks(), int(t.initial)) }

// slackTicks is added to the waits within an election. It is 0 on a healthy network, and
// on a slow one an RTT or two.
func (t *electionTimeout) slackTicks() int { return (t.quorumTicks() - int(t.initial)) / 2 }

func (t *electionTimeout) decay() {
	t.forStalls = max(t.forStalls*timeoutDecay, t.shortest())
	t.forOutage *= timeoutDecay
}

// target is the timeout that a delay, which has just ended, calls for.
func (t *electionTimeout) target(began int) float64 {
	return float64(timeoutPerDelay * t.clock.since(began))
}

// observeDelay records a wait for another replica that has just ended. One stall counts once,
// however many messages it held up.
func (t *electionTimeout) observeDelay(began int) {
	if began < t.outageAt {
		return // the outage held it up
	}
	target := t.target(began)
	if target > t.initial {
		t.stallAt = t.clock.now
	}
	if target <= t.forStalls {
		return
	}
	if began >= t.limitAt {
		t.limit, t.limitAt = min(stallGrowth*t.current(), t.longest()), t.clock.now
	}
	t.forStalls = max(t.forStalls, min(target, t.limit))
}

// observeOutage records a silence that outlasted the timeout, and has just ended.
func (t *electionTimeout) observeOutage(s silence) {
	// No timeout would have outlasted a longer silence.
	if float64(t.clock.since(s.since)) < t.longest() {
		t.forOutage = max(t.forOutage, min(t.target(s.since), t.longest()))
	}
	// Outages that recur under different leaders are the network's fault, and count as a stall.
	if s.since < t.outageAt+holdTicks && s.term != t.outageTerm {
		t.forStalls, t.stallAt = t.current(), t.clock.now
	}
	t.outageAt, t.outageTerm = t.clock.now, s.term
}

// observeRTT records a round trip through the leader to a majority, and reports whether it was quick.
func (t *electionTimeout) observeRTT(began int) (quick bool) {
	t.observeDelay(began)
	if t.target(began) > t.initial {
		return false
	}
	t.forOutage = 0
	if t.clock.since(t.stallAt) >= holdTicks {
		t.forStalls = min(t.forStalls, t.initial)
	}
	return true
}
