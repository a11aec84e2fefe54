package client

import (
	"time"

	"quarry.example/quarry/internal/topology"
	"quarry.example/quarry/internal/transport/framed"
	"quarry.example/quarry/internal/transport/packets"
	"quarry.example/quarry/internal/transport/wire"
)

// checkOverdue acts once the oldest call is overdue: it has the pool compare ways, and sends reads on the other way too.
func (l *lane) checkOverdue(oldest *call, now time.Time) {
	if !l.inAHurry() {
		return
	}
	if due := oldest.sentAt.Add(topology.OverdueAfter); now.Before(due) {
		l.checkBy(due, now)
		return
	}
	// TCP takes 200 ms to miss the last packet of a quiet connection, either way, and misses it at once if another follows.
	if !l.short && !oldest.chased && l.retry.MayNudge(now) {
		oldest.chased = true
		_, _ = oldest.on.Queue(wire.OpStatus, nil, unheeded{}) // The call hears of a failure.
		l.flushLater(oldest.on)
	}
	v := l.pool.use(now)
	choice := v.choice(l.audience)
	if choice.Rival == (topology.Way{}) {
		return
	}
	if !now.Before(choice.DeafUntil) {
		l.pool.step(func(now time.Time) {
			l.pool.overdueOn = oldest.on
			l.pool.state.Overdue(l.audience == anyReplica, now)
		})
	}
	other := v.links[l.via(choice.Rival)]
	if other != nil && other.Conn == oldest.on {
		other = v.links[l.via(choice.Way())]
	}
	if !l.short || other == nil || other.Conn == oldest.on {
		return
	}
	for _, c := range l.sent {
		if c.on == oldest.on && !c.chased && c.done != nil && l.retry.MayCopy() {
			c.chased = true
			_, _ = other.Queue(c.op, c.body, copyOf{c}) // The first may still be answered.
			l.flushLater(other.Conn)
		}
	}
}

// inAHurry reports whether the unanswered calls are short reads or writes. Long ones take long on any way.
func (l *lane) inAHurry() bool { return (l.short || l.audience == leaderOnly) && l.weight < fullWeight }

// unheeded is a request whose answer is of no use.
type unheeded struct{}

func (unheeded) Answered(*framed.Conn, []byte, error) {}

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
	on   *framed.Conn
	// before is the connection's count as the race began.
	before packets.Count
}

// race sends the two sides of each race together. One goes behind the overdue call, if there is one, since a lost packet holds up only its own
// connection. A lookup of no keys waits for all that any other does.
func (p *pool) race(races []topology.Race, links map[topology.Way]*link, overdueOn *framed.Conn) {
	var calls []raceCall
	for _, race := range races {
		conn := links[race.Way].Conn
		if overdueOn != nil && wayOf(overdueOn.Target) == race.Way {
			conn = overdueOn
		}
		calls = append(calls, raceCall{p, race, conn, conn.Packets()})
	}
	go func() {
		for _, r := range calls {
			op, body := wire.OpStatus, []byte(nil)
			if r.race.ForReads {
				op, body = wire.OpLookup, wire.AppendQueries(nil, nil)
			}
			r.on.Send(op, body, r)
		}
	}()
}

func (r raceCall) Answered(_ *framed.Conn, _ []byte, err error) {
	if err == nil {
		mended := r.on.Packets().MendedSince(r.before)
		r.pool.step(func(now time.Time) { r.pool.state.Raced(r.race, mended, now) })
	}
}
