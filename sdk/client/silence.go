package client

import (
	"time"

	"quarry.example/quarry/internal/topology"
	"quarry.example/quarry/internal/transport/framed"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/internal/wake"
)

// errDeadLink ends the life of a link whose replica answers a new connection, and not this one.
var errDeadLink = refusal.Unavailable.Because("the connection carried nothing, as when a firewall has forgotten it")

// quietSpell is how long a link that owes a ping's answer must give no other, before it is probed.
const quietSpell = time.Second

// probe tells a dead connection from a slow or frozen replica, by asking on a new one.
func (p *pool) probe(l *link, target framed.Target, ping *statusCall) {
	answers := ping.answersBefore
	// A link that has carried something since the ping may have died after that.
	for l.Answers() != answers {
		if answers = l.Answers(); !wake.Sleep(l.life, quietSpell) || ping.ended.Load() {
			return
		}
	}
	// One that has never answered may be in a slow handshake, which a second would only slow further.
	if answers == 0 {
		return
	}
	began := time.Now()
	fresh := framed.Dial(l.life, target, p.dialOptions())
	_, err := fresh.Call(wire.OpStatus, nil)
	fresh.Fail(ErrClosed)
	// A replica that has just thawed gets as long again for the old one.
	if err == nil && wake.Sleep(l.life, time.Since(began)+topology.StallAfter) && l.Answers() == answers {
		l.close(errDeadLink)
	}
}
