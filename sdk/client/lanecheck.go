package client

import (
	"context"
	"slices"
	"time"

	"quarry.example/quarry/internal/topology"
	"quarry.example/quarry/internal/transport/framed"
)

// checkBy has the lane checked no later than at, unless that is zero. Answers never touch the timer,
// which keeps it off the path of each call.
func (l *lane) checkBy(at, now time.Time) {
	if !at.IsZero() && (l.checkAt.IsZero() || at.Before(l.checkAt)) {
		l.checkAt = at
		l.timer.Set(at.Sub(now))
	}
}

// await has the lane checked when v is replaced.
func (l *lane) await(v *view) {
	if l.awaited != v.current {
		l.awaited = v.current
		context.AfterFunc(v.current, l.check)
	}
}

// check ends the calls that have waited too long, and finds a way for the others.
func (l *lane) check() {
	l.mu.Lock()
	defer l.unlock()
	now := time.Now()
	l.checkAt = time.Time{}
	if l.overtaken != nil && now.Sub(l.overtakenAt) >= topology.StallAfter {
		l.overtakenAt = now
		l.pool.doubt(wayOf(l.overtaken.Target))
	}
	if len(l.sent) > 0 {
		oldest := slices.MinFunc(l.sent, func(a, b *call) int { return a.sentAt.Compare(b.sentAt) })
		l.checkOverdue(oldest, now)
		l.checkStall(oldest, now)
	} else if _, _, err := l.route(now); err != nil && len(l.again)+len(l.queue) > 0 {
		l.pool.doubt(topology.Way{})
	}
	l.standBy(now)
	l.expire(now)
	l.send(now)
	if len(l.again)+len(l.queue)+len(l.sent) > 0 {
		l.checkBy(now.Add(topology.StallAfter), now)
	}
}

// checkStall moves the calls from the oldest one's way if that has gone quiet and the pool
// then prefers another. A frozen process keeps its connections open, and so does one that is only slow: the pool tells them apart.
func (l *lane) checkStall(oldest *call, now time.Time) {
	conn, quiet := oldest.on, now.Sub(oldest.sentAt)
	if l.isReceiving(oldest) {
		l.heardOn, l.heardAt = conn, now
	}
	if conn == l.heardOn {
		quiet = min(quiet, now.Sub(l.heardAt))
	}
	if quiet < topology.StallAfter {
		l.checkBy(now.Add(topology.StallAfter-quiet), now)
		return
	}
	if quiet > longestQueue/2 {
		l.crowdedSince = time.Time{} // The queue is an outage's, and not overload.
		if conn.Target.Gateway != "" {
			l.bypass(now) // It may still answer pings.
		}
	}
	l.pool.doubt(wayOf(conn.Target))
	v, to, err := l.route(now)
	// A way looks silent while a long request is on it, and each copy that is abandoned holds up the next. But nothing is to be had from a deposed leader.
	sending := now.Before(conn.ArrivedBy()) && (l.audience != leaderOnly || v.Leader.Direct.ID == oldest.replica)
	switch {
	case err == nil && wayOf(to.Target) != wayOf(conn.Target) && quiet >= l.retry.Patience(topology.StallAfter) && !sending:
		stalled := slices.DeleteFunc(slices.Clone(l.sent), func(c *call) bool { return c.on != conn })
		l.retry.Moved(len(stalled))
		for _, c := range slices.SortedFunc(slices.Values(stalled), inOrder) {
			l.putBack(c, true)
		}
	case min(quiet, now.Sub(conn.ArrivedBy())) >= framed.DeadAfter:
		go conn.GiveUp()
	default:
		if l.apart && l.retry.MayNudge(now) {
			conn.Ping(topology.DeadAfter(l.pool.config.Timeout, l.redials))
		}
		l.await(v)
	}
}

// isReceiving reports whether a call's long answer is arriving, or one before it. It is then neither moved nor timed out.
func (l *lane) isReceiving(c *call) bool {
	return l.apart && l.audience == anyReplica && c.on != nil && c.on.Receiving()
}

// expire ends the calls that are cancelled or late. One that has been sent keeps its room until it is answered.
func (l *lane) expire(now time.Time) {
	// Calls that are due close together are ended together, since this looks at them all. The more wait, the less
	// often it does, or a client that is short of cores would spend them on that.
	const grain, restPerCall = 5 * time.Millisecond, 50 * time.Microsecond
	rest := min(time.Duration(len(l.again)+len(l.queue)+len(l.sent))*restPerCall, longestQueue/4)
	if rest > grain && now.Sub(l.expiredAt) < rest {
		l.checkBy(l.expiredAt.Add(rest), now)
		return
	}
	l.expiredAt = now
	over := func(c *call) bool {
		switch {
		case c.done == nil:
		case c.ctx.Err() != nil || !c.deadline.IsZero() && !now.Before(c.deadline) && !l.isReceiving(c):
			l.fail(c, tooLate(c.ctx, l.failure))
		case l.short && c.on == nil && !l.crowdedSince.IsZero() && min(now.Sub(c.began), now.Sub(l.crowdedSince)) > longestQueue:
			l.fail(c, errLongQueue)
		case now.Before(c.deadline):
			l.checkBy(now.Add(max(c.deadline.Sub(now), grain)), now)
		}
		return c.done == nil
	}
	if l.life.Err() != nil {
		return
	}
	l.again, l.queue = slices.DeleteFunc(l.again, over), slices.DeleteFunc(l.queue, over)
	for _, c := range l.sent {
		over(c)
	}
}
