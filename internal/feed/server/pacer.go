package server

import "time"

const (
	// A write to a socket costs far more than the changes in it. So each subscriber adds flushShare to
	// the time between flushes, which holds a server to 10,000 flushes a second until that time has
	// reached longestFlush.
	flushShare    = 100 * time.Microsecond
	shortestFlush = 10 * time.Millisecond
	longestFlush  = 75 * time.Millisecond

	// TCP cannot slow a connection that has one packet under way at a time. A network that is full of
	// such packets sheds its load by chance, and the unlucky wait out timeouts that double into seconds.
	// So a sign of a full network doubles a subscriber's period, up to crowdedFlush, and each flush
	// with no loss takes off one part in easeShare.
	crowdedFlush = 250 * time.Millisecond
	easeShare    = 50
	// The sign is a lost packet while others queue for longQueue, or within closeFlushes of the last
	// loss. Other losses are chance, and the sooner the next packet follows, the sooner they are noticed.
	longQueue    = 2 * time.Millisecond
	closeFlushes = 8
	// A subscriber that is sent more packets than this at once fills them, and would save none by waiting.
	fewPackets = 2
)

// pathState is what TCP knows of the way to a subscriber.
type pathState struct {
	// sent and lost count packets of data, and wrap. lost falls when one turns out to have arrived.
	sent, lost uint32
	// queued is how much longer round trips are than the shortest was.
	queued time.Duration
}

// pacer times one subscriber's flushes.
type pacer struct {
	// moment is the subscriber's own place in the period, from 0 to 1, so that flushes stay spread out
	// even after the whole process has stalled.
	moment float64
	// path is nil if the transport cannot tell.
	path func() pathState

	before pathState
	// wary counts down the flushes after a loss.
	wary int
	// usual is the period of all subscribers, and slowed is this one's while it is longer.
	usual, slowed time.Duration
}

func (p *pacer) period() time.Duration { return max(p.usual, p.slowed) }

// adjust sets the period that follows a flush.
func (p *pacer) adjust(subscribers int64) {
	p.usual = min(max(time.Duration(subscribers)*flushShare, shortestFlush), longestFlush)
	if p.path == nil {
		return
	}
	path := p.path()
	sent, lost := path.sent-p.before.sent, int32(path.lost-p.before.lost)
	if p.before = path; lost <= 0 || sent > fewPackets {
		p.slowed, p.wary = p.slowed-p.slowed/easeShare, max(p.wary-1, 0)
		return
	}
	if path.queued > longQueue || p.wary > 0 || lost > 1 {
		p.slowed = min(2*p.period(), crowdedFlush)
	}
	p.wary = closeFlushes
}

// wait returns the time until the next flush.
func (p *pacer) wait(now time.Time) time.Duration {
	if p.slowed > p.usual {
		return p.slowed
	}
	return p.usual - (time.Duration(now.UnixNano())+time.Duration(p.moment*float64(p.usual)))%p.usual
}
