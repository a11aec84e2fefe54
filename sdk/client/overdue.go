package client

import (
	"time"

	"quarry.example/quarry/internal/topology"
	"quarry.example/quarry/internal/transport/framed"
	"quarry.example/quarry/internal/transport/wire"
)

// checkOverdue has the pool compare ways if the oldest call is overdue, and sends overdue reads on the other way too.
// Long messages take long on any way.
func (l *lane) checkOverdue(oldest *call, now time.Time) {
	v := l.pool.use(now)
	choice := v.choice(l.audience)
	if !l.compares(choice) {
		return
	}
	if due := oldest.sentAt.Add(topology.OverdueAfter); now.Before(due) {
		l.checkBy(due, now)
		return
	}
	if !now.Before(choice.DeafUntil) {
		l.pool.step(func(now time.Time) { l.pool.state.Overdue(l.audience == anyReplica, now) })
	}
	other := v.links[l.via(choice.Rival)]
	if other != nil && other.Conn == oldest.on {
		other = v.links[l.via(choice.Way())]
	}
	if !l.short || other == nil || other.Conn == oldest.on {
		return
	}
	for _, c := range l.sent {
		if c.on == oldest.on && !c.copied && c.done != nil && l.retry.MayCopy() {
			c.copied = true
			_, _ = other.Queue(c.op, c.body, copyOf{c}) // The first may still be answered.
			l.flushLater(other.Conn)
		}
	}
}

// compares reports whether the lane's calls have a second way, and are short enough to tell anything of the first.
func (l *lane) compares(choice *topology.Choice) bool {
	return choice.Rival != topology.Way{} && (l.short || l.audience == leaderOnly) && l.weight < fullWeight
}

// copyOf is a read on its second way. Only a whole answer counts there, and only if it comes first.
type copyOf struct{ *call }

func (c copyOf) Answered(from *framed.Conn, body []byte, err error) {
	l := c.lane
	l.mu.Lock()
	first := err == nil && c.on != nil
	if first {
		l.retry.CopyWon()
		if l.overtaken != c.on {
			l.overtaken, l.overtakenAt = c.on, c.sentAt
		}
		if c.message == l.last {
			l.last = message{}
		}
		c.message = message{on: from}
	}
	l.mu.Unlock()
	if first {
		c.call.Answered(from, body, nil)
	}
}

// raceCall is a topology.Race on its way.
type raceCall struct {
	pool *pool
	race topology.Race
}

// race sends the two sides of each race together. A lookup of no keys waits for all that any other does.
func (p *pool) race(races []topology.Race, links map[topology.Way]*link) {
	for _, race := range races {
		op, body := wire.OpStatus, []byte(nil)
		if race.ForReads {
			op, body = wire.OpLookup, wire.AppendQueries(nil, nil)
		}
		links[race.Way].Send(op, body, raceCall{p, race})
	}
}

func (r raceCall) Answered(_ *framed.Conn, _ []byte, err error) {
	if err == nil {
		r.pool.step(func(now time.Time) { r.pool.state.Raced(r.race, now) })
	}
}
