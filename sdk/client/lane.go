package client

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quarry.example/quarry/internal/topology"
	"quarry.example/quarry/internal/transport/framed"
	"quarry.example/quarry/internal/transport/pace"
	"quarry.example/quarry/internal/transport/poll"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
)

const (
	// maxCalls is the most calls of one kind that may wait for an answer.
	maxCalls = 1 << 16
	// longestQueue is how long a short read may wait behind others that are being answered.
	longestQueue = time.Second
	// fullWeight of short reads make a message that would gain nothing from waiting for more.
	fullWeight = wire.ReadWindow / 2
	// A caller that waits for its answer is clocked by that already, so fewWaiters of those need not share messages.
	fewWaiters = 16
)

var (
	errTooManyCalls = refusal.Overloaded.Because("%d calls are already waiting for answers", maxCalls)
	errHandedBack   = errors.New("to be sent again")
	errLongQueue    = refusal.Overloaded.Because("this client asks faster than its share of the replica can answer")
)

// laneKind says how one kind of call travels.
type laneKind struct {
	audience audience
	gateways bool
	// apart gives it connections of its own, where its long messages hold up no other kind.
	apart bool
	// window is how much may be unanswered, by weight. The rest waits here, where it can still be
	// dropped at no cost to the replica.
	window int
	// short marks reads that are quick to answer, and worth little once they are late. Those that come while a message
	// of them is unanswered leave together: with its answer, when the lane's pace allows, or once they fill a message.
	short bool
	// flush, if set, stands for the connection's Flush.
	flush func(*framed.Conn)
	// timeout is 0 for calls that are retried until life ends.
	timeout time.Duration
	// handsBack ends a call with errHandedBack where it would otherwise wait for a retry. See whenReady.
	handsBack bool
}

// lane carries one kind of framed call, in order, and retries it.
type lane struct {
	laneKind
	life context.Context
	pool *pool
	// troubled says that the last thing to happen was a failure.
	troubled atomic.Bool

	mu sync.Mutex
	// again holds the calls that are to be sent again, which go before the queue.
	again, queue, sent []*call
	numbered           uint64
	// weight adds up the calls in sent, and queuedWeight those that have come since the last were sent.
	weight, queuedWeight int
	// last is the last message, until any of it has been answered.
	last  message
	retry topology.Retry
	// pace is that of short reads on heardOn, and turn sends them when it allows. An answer has been owed since silentSince.
	pace        pace.Pace
	turn        *poll.Timer
	awaitsTurn  bool
	silentSince time.Time
	// timed is the last message whose round trip it was given.
	timed message
	// failure is what has gone wrong since the last answer, if anything.
	failure error
	// The last answer came at heardAt, on heardOn. Since crowdedSince, unless that is zero, calls have
	// waited for nothing but room in the window, while others were answered.
	heardOn               *framed.Conn
	heardAt, crowdedSince time.Time
	// bypasses says that short reads go round the gateways, which they do until bypassUntil.
	bypasses    bool
	bypassUntil time.Time
	// overtaken has answered nothing since a read of overtakenAt was answered elsewhere. Until it does, the rival gets the reads.
	overtaken   *framed.Conn
	overtakenAt time.Time
	// redials counts the lane's own connections that were given up for silence since that answer.
	own       map[*link]*framed.Conn
	redials   int
	standByAt time.Time
	// slowTries counts the long requests that failed after outlasting their sendingTime, since one was answered.
	slowTries int
	// The lane is checked by its timer, which is due at checkAt unless that is zero, and when awaited ends.
	timer   *poll.Timer
	checkAt time.Time
	awaited context.Context
	// expiredAt is when expire last went through the calls.
	expiredAt time.Time
	// outcomes and unflushed are what unlock has to see to.
	outcomes  []outcome
	unflushed *framed.Conn
	// refused are the outcomes that came about on a caller's goroutine, and wait for the timer refusing.
	refused  []outcome
	refusing *poll.Timer
}

func (p *pool) newLane(life context.Context, kind laneKind) *lane {
	l := &lane{laneKind: kind, life: life, pool: p}
	l.timer, l.refusing = poll.Main.NewTimer(l.check), poll.Main.NewTimer(l.deliverRefused)
	l.turn = poll.Main.NewTimer(l.takeTurn)
	if kind.handsBack && p.config.TLS != nil {
		p.mu.Lock()
		p.state.StandBy()
		p.mu.Unlock()
	}
	if l.flush == nil {
		l.flush = (*framed.Conn).Flush
	}
	return l
}

func (l *lane) unlock() {
	outcomes, conn := l.outcomes, l.unflushed
	l.outcomes, l.unflushed = nil, nil
	l.mu.Unlock()
	if conn != nil {
		l.flush(conn)
	}
	for _, o := range outcomes {
		o.done(nil, o.err)
	}
}

// unlockForCaller is unlock on the goroutine of a caller, which may hold a lock that callbacks take.
// A lane that hands calls back is a Reporter's, which sees to that itself.
func (l *lane) unlockForCaller() {
	if len(l.outcomes) > 0 && !l.handsBack {
		if len(l.refused) == 0 {
			l.refusing.Set(0)
		}
		l.refused, l.outcomes = append(l.refused, l.outcomes...), nil
	}
	l.unlock()
}

func (l *lane) deliverRefused() {
	l.mu.Lock()
	defer l.unlock()
	l.outcomes, l.refused = l.refused, nil
}

// refuse ends a call that cannot be sent.
func (l *lane) refuse(done func([]byte, error), err error) {
	l.mu.Lock()
	defer l.unlockForCaller()
	l.fail(&call{done: done}, err)
}

func (l *lane) fail(c *call, err error) {
	if c.done != nil {
		l.outcomes, c.done = append(l.outcomes, outcome{c.done, err}), nil
	}
}

func (l *lane) add(c *call) {
	now := time.Now()
	if c.lane, c.began = l, now; l.timeout > 0 && c.deadline.IsZero() {
		c.deadline = now.Add(l.timeout)
		if sooner, limited := c.ctx.Deadline(); limited && sooner.Before(c.deadline) {
			c.deadline = sooner
		}
	}
	l.mu.Lock()
	defer l.unlockForCaller()
	switch err := checkRequestBytes(len(c.body)); {
	case err != nil:
		l.fail(c, err)
	case len(l.again)+len(l.queue)+len(l.sent) >= maxCalls:
		l.fail(c, errTooManyCalls)
	default:
		l.numbered++
		c.number, l.queue, l.queuedWeight = l.numbered, append(l.queue, c), l.queuedWeight+c.weight()
		if c.waitedFor && len(l.sent) < fewWaiters {
			l.last = message{}
		}
		l.checkBy(now.Add(topology.StallAfter), now)
		l.checkBy(c.deadline, now)
		l.send(now)
	}
}

// whenReady calls ready once a lane that hands calls back would send one.
func (l *lane) whenReady(ready func()) {
	l.add(&call{ctx: l.life, done: func([]byte, error) { ready() }})
}

// route returns the view, and in it the link that calls take.
func (l *lane) route(now time.Time) (*view, *link, error) {
	v := l.pool.use(now)
	choice := v.choice(l.audience)
	switch to := v.links[l.via(choice.Way())]; {
	case l.life.Err() != nil:
		return v, nil, ErrClosed
	case to == nil:
		return v, nil, cmp.Or(choice.Err, errNoAnswer)
	case to.Conn == l.overtaken:
		return v, cmp.Or(v.links[l.via(choice.Rival)], to), nil
	default:
		return v, to, nil
	}
}

// via leaves out a way's gateway, unless gateways carry this kind of call.
func (l *lane) via(way topology.Way) topology.Way {
	if !l.gateways || l.bypasses {
		way.Gateway = ""
	}
	return way
}

// bypass has short reads go straight to the replica for a while. So they never queue here, or are refused, for a gateway's sake.
func (l *lane) bypass(now time.Time) {
	if l.short {
		l.bypasses, l.bypassUntil = true, now.Add(longestQueue)
	}
}

// send sends the calls that wait, as far as there is room.
func (l *lane) send(now time.Time) {
	// With so much unanswered, its messages are full without a gateway, or the gateway is not keeping up.
	if l.bypasses = now.Before(l.bypassUntil); l.weight >= fullWeight {
		l.bypass(now)
	}
	if l.short && l.queuedWeight < fullWeight && l.last.hasLeft() && !l.maySendEarly(now) {
		return
	}
	for len(l.again)+len(l.queue) > 0 {
		from := &l.queue
		if len(l.again) > 0 {
			from = &l.again
		}
		c := (*from)[0]
		if len(l.sent) > 0 && !l.hasRoom(c) {
			if l.crowdedSince.IsZero() && l.failure == nil && l.weight+c.weight() > l.window {
				l.crowdedSince = now
			}
			return
		}
		v, to, err := l.route(now)
		paused := err == nil && l.retry.Pause(wayOf(to.Target), now) > 0
		if err != nil && retryable(err) {
			l.noteFailure(err)
		}
		switch {
		case c.ctx.Err() != nil && !errors.Is(err, ErrClosed):
			l.fail(c, tooLate(c.ctx, l.failure))
		case err != nil && !retryable(err):
			l.fail(c, err)
		case (err != nil || paused) && l.handsBack && c.body != nil:
			l.fail(c, errHandedBack)
		case paused:
			l.checkBy(now.Add(l.retry.Pause(wayOf(to.Target), now)), now)
			fallthrough
		case err != nil:
			l.await(v)
			return
		case l.handsBack && c.body == nil:
			l.fail(c, nil)
		case !l.transmit(c, l.connOn(to), now):
			continue
		default:
			if c.replica = v.choice(l.audience).Direct.ID; l.inAHurry() {
				l.checkBy(now.Add(topology.OverdueAfter), now)
			}
		}
		if (*from)[0] = nil; len(*from) == 1 {
			*from = (*from)[:0]
		} else {
			*from = (*from)[1:]
		}
	}
	l.crowdedSince = time.Time{}
}

// maySendEarly reports whether short reads may follow a message that is unanswered. If not yet, it sets the timer.
func (l *lane) maySendEarly(now time.Time) bool {
	if len(l.again)+len(l.queue) == 0 || l.last.on != l.heardOn || l.failure != nil {
		return false
	}
	wait := l.pace.Wait(now, now.Sub(l.silentSince))
	if wait > 0 && !l.awaitsTurn {
		l.awaitsTurn = true
		l.turn.Set(wait)
	}
	return wait <= 0
}

func (l *lane) takeTurn() {
	l.mu.Lock()
	defer l.unlock()
	l.awaitsTurn = false
	l.send(time.Now())
}

// noteMessage counts a new message of short reads.
func (l *lane) noteMessage(now time.Time) {
	if len(l.sent) == 0 {
		l.silentSince = now
	}
	if l.awaitsTurn {
		l.awaitsTurn = false
		l.turn.Stop()
	}
	l.pace.Sent(now, now.Sub(l.silentSince))
}

// noteAnswer takes the round trip of a short read, if it is the first of its message to be answered.
func (l *lane) noteAnswer(c *call, now time.Time) {
	if c.on != l.heardOn {
		l.pace = pace.Pace{}
	}
	if l.silentSince = now; c.message != l.timed {
		l.timed = c.message
		l.pace.Note(now.Sub(c.sentAt))
	}
}

func (l *lane) hasRoom(c *call) bool {
	return l.weight+c.weight() <= l.window && l.retry.HasRoom(len(l.sent))
}

func (l *lane) connOn(to *link) *framed.Conn {
	if !l.apart {
		return to.Conn
	}
	if conn := l.own[to]; conn == nil || conn.Err() != nil {
		if conn != nil && conn.GivenUp() {
			l.redials++
		}
		if l.own == nil {
			l.own = map[*link]*framed.Conn{}
		}
		maps.DeleteFunc(l.own, func(_ *link, old *framed.Conn) bool { return old.Err() != nil })
		l.own[to] = l.pool.dialApart(to)
	}
	return l.own[to]
}

func (l *lane) transmit(c *call, conn *framed.Conn, now time.Time) bool {
	number, err := conn.Queue(c.op, c.body, c)
	if err != nil {
		l.failedOn(conn, err, now)
		return false
	}
	if l.slowTries > 0 && c.isLong() {
		conn.AllowUntil(now.Add(l.sendingTime(c)))
	}
	l.flushLater(conn)
	c.message, c.sentAt, c.index = message{on: conn, written: number}, now, len(l.sent)
	if l.short && c.message != l.last {
		l.noteMessage(now)
	}
	l.last, l.queuedWeight = c.message, 0
	l.sent, l.weight = append(l.sent, c), l.weight+c.weight()
	return true
}

func (c *call) isLong() bool {
	return framed.SendingTime(len(c.body)<<framed.NarrowestLink) > time.Second
}

// sendingTime doubles until a long request gets through, or a narrow link would carry the start of it for good.
func (l *lane) sendingTime(c *call) time.Duration {
	return max(framed.SendingTime(len(c.body)), time.Second) << l.slowTries
}

// flushLater has unlock write what is queued on conn.
func (l *lane) flushLater(conn *framed.Conn) {
	if l.unflushed != nil && l.unflushed != conn {
		go l.unflushed.Flush()
	}
	l.unflushed = conn
}

// withdraw takes a call out of sent.
func (l *lane) withdraw(c *call) {
	last := len(l.sent) - 1
	l.sent[c.index], l.sent[last].index = l.sent[last], c.index
	l.sent[last], l.sent = nil, l.sent[:last]
	if c.message == l.last {
		l.last = message{}
	}
	c.message, l.weight = message{}, l.weight-c.weight()
}

// putBack has a call sent again, if anybody still waits for it.
func (l *lane) putBack(c *call, maybeDone bool) {
	if c.isLong() && time.Since(c.sentAt) > l.sendingTime(c) {
		l.slowTries = min(l.slowTries+1, framed.NarrowestLink)
	}
	l.withdraw(c)
	c.maybeDone, l.crowdedSince = c.maybeDone || maybeDone, time.Time{}
	if l.handsBack {
		l.fail(c, errHandedBack)
	} else if c.done != nil {
		i, _ := slices.BinarySearchFunc(l.again, c, inOrder)
		l.again = slices.Insert(l.again, i, c)
	}
}

func (l *lane) noteFailure(err error) {
	l.failure, l.crowdedSince = err, time.Time{}
	l.troubled.Store(true)
}

func (l *lane) failedOn(conn *framed.Conn, err error, now time.Time) {
	way := wayOf(conn.Target)
	if l.retry.Pause(way, now) <= 0 && !errors.Is(err, ErrOverloaded) {
		l.pool.doubt(way)
	}
	if way.Gateway != "" && errors.Is(err, ErrOverloaded) {
		l.bypass(now)
	}
	l.retry.Failed(way, err, rand.Float64(), now)
	l.noteFailure(err)
}

func (c *call) Answered(from *framed.Conn, body []byte, err error) {
	l, now := c.lane, time.Now()
	var done func([]byte, error)
	l.mu.Lock()
	if from == l.overtaken {
		l.overtaken = nil
	}
	switch {
	case c.on != from:
	case errors.Is(err, ErrWrongCluster):
		l.putBack(c, false)
		l.failedOn(from, l.pool.unlessStranger(from.Target.Address, err), now)
	case err != nil && retryable(err):
		l.putBack(c, !errors.Is(err, ErrOverloaded))
		l.failedOn(from, err, now)
	default:
		if l.short {
			l.noteAnswer(c, now)
		}
		l.withdraw(c)
		l.retry.Succeeded()
		if c.isLong() {
			l.slowTries = 0
		}
		if l.failure != nil {
			l.failure = nil
			l.troubled.Store(false)
		}
		l.heardOn, l.heardAt, l.redials = from, now, 0
		done, c.done, c.answeredOn = c.done, nil, from
	}
	l.send(now)
	l.unlock()
	if done != nil {
		done(body, err)
	}
}

// awaitsShort reports whether all that the lane has unanswered is short calls on conn.
func (l *lane) awaitsShort(conn *framed.Conn) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.sent) > 0 && l.weight < fullWeight && !slices.ContainsFunc(l.sent, func(c *call) bool { return c.on != conn || !c.hasLeft() })
}

// close ends the lane's own connections, once its life has ended.
func (l *lane) close() {
	l.mu.Lock()
	own := slices.Collect(maps.Values(l.own))
	l.mu.Unlock()
	for _, conn := range own {
		conn.Fail(ErrClosed)
	}
}
