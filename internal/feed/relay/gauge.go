package relay

import (
	"slices"
	"time"

	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/feed/timeouts"
)

// The bodies of a probe's echo, which say whether the relay's queue has overflowed since the last.
const echoKeptUp, echoOverflowed = 1, 2

var probeFrame = wire.AppendFrame(nil, 0, opPing, []byte{1})

// echoFrame answers a probe, behind all that the relay has queued for the link.
func echoFrame(overflowed bool) []byte {
	if overflowed {
		return wire.AppendFrame(nil, 0, opPing, []byte{echoOverflowed})
	}
	return wire.AppendFrame(nil, 0, opPing, []byte{echoKeptUp})
}

// gauge tells whether a link is slow: whether its reader has waited as long as it would for a silent relay, and
// had no prompt echo, or whether it keeps stalling. The link may be long, narrow or lossy, or the relay starved. A backlog or pause of the reader's own is no
// wait. A link stays slow for detourTime, since a narrow one looks well as soon as it carries nothing.
type gauge struct {
	timeouts timeouts.Set
	// round is the wait since the last echo, which came at echoedAt, and behind that since the last prompt one.
	round, echoedAt, behind, slowUntil time.Duration
	// probed, unless it is 0, is how far into the round the probe was sent.
	probed time.Duration
	// stalled is the waits that a ping should have ended, less a tenth of the others.
	stalled time.Duration
}

// wait takes in a read, and says whether to send a probe.
func (g *gauge) wait(began, now time.Duration) (probe, slow bool) {
	// A longer wait is the relay's silence.
	wait := min(now-began, g.timeouts.Hedge)
	if wait > pingEvery+g.timeouts.Prompt/2 && wait < g.timeouts.Hedge {
		g.stalled += wait
	} else {
		g.stalled = max(g.stalled-wait/10, 0)
	}
	if g.round, g.behind = g.round+wait, g.behind+wait; g.behind >= g.timeouts.Failure || g.stalled > g.timeouts.Hedge {
		g.slowUntil, g.behind, g.stalled = now+detourTime, 0, 0
	}
	if g.probed == 0 && g.round >= g.timeouts.Hedge {
		g.probed, probe = g.round, true
	}
	return probe, now < g.slowUntil
}

// echo takes in one. It counts as prompt only if the link has carried all that the relay had for it.
func (g *gauge) echo(overflowed bool, now time.Duration) {
	// A reader that mostly works overflows the queue itself.
	if g.round-g.probed < g.timeouts.Prompt && (!overflowed || 2*g.round < now-g.echoedAt) {
		g.behind = 0
	}
	g.round, g.probed, g.echoedAt = 0, 0, now
}

// passedOver returns the slow links, unless they are most. Then it is this server's network that is full, and
// would be fuller with stores' whole streams in place of its filtered share.
func passedOver(links []*link) []*link {
	slow := slices.DeleteFunc(slices.Clone(links), func(l *link) bool { return !l.slow.Load() })
	if 2*len(slow) > len(links) {
		return nil
	}
	return slow
}
