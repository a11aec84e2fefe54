package delivery

import (
	"time"

	"quarry.example/quarry/server/internal/feed/beat"
)

const (
	// A write to a socket costs far more than the changes in it, and each message wakes a subscriber. So
	// every connection, gRPC stream and subscription adds to the time between rounds of messages.
	senderShare       = 100 * time.Microsecond
	subscriptionShare = 10 * time.Microsecond
	longestRound      = beat.LongestRound

	// TCP cannot slow a connection that has one packet under way at a time. A network that is full of
	// such packets sheds its load by chance, and the unlucky wait out timeouts that double into seconds.
	// So a sign of a full network doubles a connection's period, up to crowdedRound, and each round
	// with no loss takes off one part in easeShare.
	crowdedRound = 250 * time.Millisecond
	easeShare    = 50
	// The sign is a lost packet while others queue for longQueue, or within closeRounds of the last
	// loss. Other losses are chance, and the sooner the next packet follows, the sooner they are noticed.
	longQueue   = 2 * time.Millisecond
	closeRounds = 8
	// A connection that is sent more packets than this at once fills them, and would save none by waiting.
	fewPackets = 2
	// Asking TCP is a system call, so a connection without recent losses asks once in calmRounds.
	calmRounds = 8
)

// usualPeriod returns the time between a sender's rounds, on a network with room.
func (s *Service) usualPeriod() time.Duration {
	return periodFor(s.senderCount.Load(), s.sessions.SubscriberCount.Load())
}

func periodFor(senders, subscriptions int64) time.Duration {
	period := time.Duration(senders)*senderShare + time.Duration(subscriptions)*subscriptionShare
	return min(max(period.Round(beat.Every), beat.Every), longestRound)
}

// pathState is what TCP knows of the way to a client or a peer.
type pathState struct {
	// sent and lost count packets of data, and wrap. lost falls when one turns out to have arrived.
	sent, lost uint32
	// shortest is the shortest round trip, and queued how much longer they have lately been.
	shortest, queued time.Duration
	// acked, unacked and packet are bytes. unacked is 0 while nothing is in flight: then the reader holds up what is unsent, or has gone.
	acked           uint64
	unacked, packet int
}

// pacer times one sender's rounds.
type pacer struct {
	// moment is the sender's own place in the period, from 0 to 1, so that rounds stay spread out
	// even after the whole process has stalled.
	moment float64
	// path is nil if the transport cannot tell.
	path func() pathState

	before pathState
	// wary counts down the rounds after a loss, and rounds counts those since before.
	wary, rounds int
	// usual is the period of all senders, and slowed is this one's while it is longer.
	usual, slowed time.Duration
}

func (p *pacer) period() time.Duration { return max(p.usual, p.slowed) }

// adjust sets the period that follows a round.
func (p *pacer) adjust(usual time.Duration) {
	p.usual = usual
	if p.rounds++; p.path == nil || p.rounds < calmRounds && p.wary == 0 && p.slowed <= usual {
		return
	}
	path := p.path()
	sent, lost := (path.sent-p.before.sent)/uint32(p.rounds), int32(path.lost-p.before.lost)
	if p.before, p.rounds = path, 0; lost <= 0 || sent > fewPackets {
		p.slowed, p.wary = p.slowed-p.slowed/easeShare, max(p.wary-1, 0)
		return
	}
	if path.queued > longQueue || p.wary > 0 || lost > 1 {
		p.slowed = min(2*p.period(), crowdedRound)
	}
	p.wary = closeRounds
}

// wait returns the time until the next round.
func (p *pacer) wait(now time.Time) time.Duration {
	if p.slowed > p.usual {
		return p.slowed
	}
	return beat.Until(now, time.Duration(p.moment*float64(p.usual)).Truncate(beat.Every), p.usual)
}
