package client

import "time"

// Hundreds of clients share the replicas, and all notice trouble at the same moment. If each then
// sent more, a network that was briefly full would stay full. So both kinds of message that a
// client may time for itself become rarer as trouble lasts.

const (
	// A spell of trouble is over when no probes have been wanted for calmAfter.
	calmAfter = 500 * time.Millisecond
	// Rounds of probes are apart by this share of the spell so far, which is then the most that
	// they add to an outage, up to longestProbeGap.
	probeGapShare   = 4
	longestProbeGap = 250 * time.Millisecond
	// A silent leader's successor is due within electionSpell, so until then the gap is at most electionGap.
	electionSpell, electionGap = 200 * time.Millisecond, 10 * time.Millisecond
)

// probePacer spaces a client's rounds of probes.
type probePacer struct{ since, last time.Time }

// wait books a round that is wanted now, and returns how long it must wait.
func (p *probePacer) wait(now time.Time) time.Duration {
	if now.Sub(p.last) > calmAfter {
		p.since, p.last = now, now
	}
	spell, longest := p.last.Sub(p.since), longestProbeGap
	if spell < electionSpell {
		longest = electionGap
	}
	wait := max(p.last.Add(min(spell/probeGapShare, longest)).Sub(now), 0)
	p.last = now.Add(wait)
	return wait
}

const (
	// promptTrip is the longest usual round trip at which reports are never held back.
	promptTrip = 10 * time.Millisecond
	// clearTrip is a round trip that cannot have waited in any queue.
	clearTrip = 3 * time.Millisecond
	// Past promptTrip, messages are apart by gapPerDelay times the excess. Most of the waiting then happens
	// at the store, where reports join up, and not in the network, where they delay all others.
	gapPerDelay = 3
	// No round trip counts for more than slowestTrip, and the estimate rises more slowly than it
	// falls, so that one stall is not taken for congestion.
	slowestTrip          = 80 * time.Millisecond
	riseShare, fallShare = 8, 2
)

// reportPacer spaces a Reporter's messages while their answers are slow.
type reportPacer struct {
	trip              time.Duration
	lastSent, sampled time.Time
}

// answered takes a message's round trip. Of those that were under way together, the first counts.
func (p *reportPacer) answered(sent, now time.Time) {
	if sent.Before(p.sampled) {
		return
	}
	// Without this, one spell of slow answers would hold back the first reports long after it.
	if sent.Sub(p.sampled) > calmAfter || now.Sub(sent) < clearTrip {
		p.trip = min(p.trip, promptTrip)
	}
	p.sampled = now
	if change := min(now.Sub(sent), slowestTrip) - p.trip; change > 0 {
		p.trip += change / riseShare
	} else {
		p.trip += change / fallShare
	}
}

// wait returns how long the next message should be held, if that is above 0.
func (p *reportPacer) wait(now time.Time) time.Duration {
	return p.lastSent.Add(gapPerDelay * (p.trip - promptTrip)).Sub(now)
}
