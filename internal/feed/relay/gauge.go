package relay

import (
	"slices"
	"time"

	"quarry.example/quarry/internal/transport/wire"
)

// probeFrame is both a probe and its echo, which queues behind all that the relay has for the link.
var probeFrame = wire.AppendFrame(nil, 0, opPing, []byte{1})

// gauge tells whether a link is slow: whether its reader has waited for one echo as long as it would for a
// silent relay. A backlog of the reader's own is no wait. A link stays slow for detourTime, since it
// looks well as soon as it carries nothing.
type gauge struct {
	// waited is since the last probe or echo. A relay of an earlier release never echoes.
	waited, slowUntil time.Duration
	probing, echoes   bool
}

// wait takes in a read, and says whether to send a probe.
func (g *gauge) wait(began, now time.Duration) (probe, slow bool) {
	// A longer wait is the relay's silence, or a pause of this process.
	g.waited += min(now-began, hedgeAfter)
	switch {
	case !g.probing && (g.waited >= hedgeAfter || !g.echoes):
		g.probing, g.waited, probe = true, 0, true
	case g.echoes && g.waited >= relaySilence:
		g.slowUntil = now + detourTime
	}
	return probe, now < g.slowUntil
}

func (g *gauge) echo() { g.probing, g.echoes, g.waited = false, true, 0 }

// passedOver returns the slow links, unless they are most. Then it is this server's network that is full, and
// would be fuller with stores' whole streams in place of its filtered share.
func passedOver(links []*link) []*link {
	slow := slices.DeleteFunc(slices.Clone(links), func(l *link) bool { return !l.slow.Load() })
	if 2*len(slow) > len(links) {
		return nil
	}
	return slow
}
