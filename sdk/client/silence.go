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

// probe tells a dead connection from a slow or frozen replica, by asking on a new one. answers is
// how many the link had had when its ping was sent.
func (p *pool) probe(l *link, target framed.Target, answers uint64) {
	// One that has never answered may be in a slow handshake, which a second would only slow further.
	if answers == 0 || l.Answers() != answers {
		return
	}
	began := time.Now()
	fresh := framed.Dial(l.life, target, framed.Options{TLS: p.config.TLS})
	_, err := fresh.Call(wire.OpStatus, nil)
	fresh.Fail(ErrClosed)
	// A replica that has just thawed gets as long again for the old one.
	if err == nil && wake.Sleep(l.life, time.Since(began)+topology.StallAfter) && l.Answers() == answers {
		l.close(errDeadLink)
	}
}
