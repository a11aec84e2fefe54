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

// gauge tells whether a link is slow: whether its reader has waited as long as it would for a silent relay, for
// one echo or while the relay's queue kept overflowing. A backlog of the reader's own is no wait. A link stays slow for detourTime, since it
// looks well as soon as it carries nothing.
type gauge struct {
	timeouts timeouts.Set
	// waited is since the last probe or echo.
	waited, slowUntil time.Duration
	// round is the wait since echoedAt, and starved that of the rounds in a row in which the queue overflowed.
	round, echoedAt, starved time.Duration
	probing                  bool
}

// wait takes in a read, and says whether to send a probe.
func (g *gauge) wait(began, now time.Duration) (probe, slow bool) {
	// A longer wait is the relay's silence, or a pause of this process.
	wait := min(now-began, g.timeouts.Hedge)
	g.waited, g.round = g.waited+wait, g.round+wait
	switch {
	case !g.probing && g.waited >= g.timeouts.Hedge:
		g.probing, g.waited, probe = true, 0, true
	case max(g.waited, g.starved) >= g.timeouts.Failure:
		g.slowUntil = now + detourTime
	}
	return probe, now < g.slowUntil
}

func (g *gauge) echo(overflowed bool, now time.Duration) {
	// A reader that mostly works overflows the queue itself, and even its reads take some time.
	if g.starved += g.round; !overflowed || 2*g.round < now-g.echoedAt {
		g.starved = 0
	}
	g.probing, g.waited, g.round, g.echoedAt = false, 0, 0, now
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
