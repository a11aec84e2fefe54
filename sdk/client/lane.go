package client

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quarry.example/quarry/internal/transport/framed"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

const (
	// maxCalls is the most calls of one kind that may wait for an answer.
	maxCalls = 1 << 16
	// promptTries is how often a call goes straight to another replica before it backs off.
	promptTries = 2
	// retryGrowth is how many times more parked calls are retried after a batch that all got through.
	retryGrowth = 32
)

// lane carries one kind of call, and retries it. Kinds have separate lanes because a replica
// answers a connection's reads in order, and a lookup should not wait behind a scan.
type lane struct {
	*route
	timeout time.Duration
	calls   atomic.Int32

	parking sync.Mutex
	// parked calls wait together for the next round of probes.
	parked    []*call
	unparking bool
	// failure is why the last call was parked.
	failure error
}

type call struct {
	ctx      context.Context
	lane     *lane
	op       wire.Op
	body     []byte
	done     func(body []byte, err error)
	deadline time.Time
	tries    int
	// batch is set while the call is being retried, until the outcome is known.
	batch *retryBatch
}

// retryBatch is some parked calls that are sent again together.
type retryBatch struct {
	open   sync.WaitGroup
	failed atomic.Bool
}

// leaveBatch tells the call's batch, if it has one, of its outcome.
func (c *call) leaveBatch(failed bool) {
	if b := c.batch; b != nil {
		c.batch = nil
		if failed {
			b.failed.Store(true)
		}
		b.open.Done()
	}
}

func (c *Client) newLane(who audience) *lane {
	return &lane{route: newRoute(c.life, c.directory, who), timeout: c.config.Timeout}
}

func retryable(err error) bool { return !errors.Is(err, ErrClosed) && refusal.Retryable(err) }

// start sends a request, and calls done once with its answer, which is only lent.
func (l *lane) start(ctx context.Context, op wire.Op, body []byte, done func([]byte, error)) {
	c := &call{ctx: ctx, lane: l, op: op, body: body, done: done, deadline: time.Now().Add(l.timeout)}
	switch err := checkRequestBytes(len(body)); {
	case l.calls.Add(1) > maxCalls:
		c.finish(nil, refusal.Overloaded.Because("%d calls are already waiting for answers", maxCalls))
	case err != nil:
		c.finish(nil, err)
	default:
		c.send()
	}
}

func checkRequestBytes(length int) error {
	if length > region.MaxMessageBytes {
		return refusal.Invalid.Because("a request of %d bytes is past the limit of %d", length, region.MaxMessageBytes)
	}
	return nil
}

// do is start for a caller that waits. The answer is the caller's to keep.
func (l *lane) do(ctx context.Context, op wire.Op, body []byte) ([]byte, error) {
	type outcome struct {
		body []byte
		err  error
	}
	answer := make(chan outcome, 1)
	l.start(ctx, op, body, func(body []byte, err error) { answer <- outcome{bytes.Clone(body), err} })
	select {
	case o := <-answer:
		return o.body, o.err
	case <-ctx.Done():
		return nil, l.directory.gaveUp(ctx, l.audience)
	}
}

// gaveUp returns the error of a call whose context ended: that, and what was wrong meanwhile.
func (d *directory) gaveUp(ctx context.Context, who audience) error {
	if errors.Is(ctx.Err(), context.Canceled) {
		return ctx.Err()
	}
	_, trouble := d.pick(who, 0)
	if trouble == nil {
		trouble = refusal.Unavailable.Because("no answer came in time")
	}
	return lateError{trouble}
}

// lateError is a refusal that also counts as context.DeadlineExceeded.
type lateError struct{ error }

func (e lateError) Unwrap() []error { return []error{e.error, context.DeadlineExceeded} }

func (c *call) send() {
	if to, err := c.lane.conn(); err != nil {
		c.retry(err, false)
	} else {
		to.Send(c.op, c.body, c)
	}
}

func (c *call) Answered(from *framed.Conn, body []byte, err error) {
	c.lane.heard(from, err)
	if err == nil {
		c.finish(body, nil)
		return
	}
	c.tries++
	c.retry(err, c.tries <= promptTries && !errors.Is(err, ErrOverloaded))
}

func (c *call) retry(err error, promptly bool) {
	switch {
	case !retryable(err):
		c.finish(nil, err)
	case c.expired(time.Now()):
		c.giveUp(err)
	case promptly:
		c.send()
	default:
		c.lane.park(c, err)
	}
}

func (c *call) expired(now time.Time) bool { return c.ctx.Err() != nil || now.After(c.deadline) }

// giveUp ends an expired call with the same kind of error that do returns if it notices first.
func (c *call) giveUp(cause error) {
	c.leaveBatch(true)
	if errors.Is(c.ctx.Err(), context.Canceled) {
		c.finish(nil, c.ctx.Err())
	} else {
		c.finish(nil, lateError{cause})
	}
}

func (c *call) finish(body []byte, err error) {
	c.leaveBatch(err != nil && retryable(err))
	c.lane.calls.Add(-1)
	c.done(body, err)
}

func (l *lane) park(c *call, failure error) {
	l.parking.Lock()
	defer l.parking.Unlock()
	l.parked, l.failure = append(l.parked, c), failure
	c.leaveBatch(true)
	if !l.unparking {
		l.unparking = true
		go l.unpark(c.tries - promptTries)
	}
}

// unpark retries the parked calls with a slow start: one tests the way, and more follow as they get
// through. Retrying all each time would multiply the load on replicas that are already behind.
func (l *lane) unpark(attempt int) {
	for ; ; attempt++ {
		l.directory.pause(attempt)
		for count, through := 1, true; through; count = min(count*retryGrowth, maxCalls) {
			calls := l.takeParked(count)
			if len(calls) == 0 {
				return
			}
			through = resend(calls)
		}
		l.failExpired()
	}
}

// takeParked takes the calls that have waited longest. If there are none, unparking is over.
func (l *lane) takeParked(most int) []*call {
	l.parking.Lock()
	defer l.parking.Unlock()
	count := min(most, len(l.parked))
	calls := slices.Clone(l.parked[:count])
	l.parked, l.unparking = slices.Delete(l.parked, 0, count), count > 0
	return calls
}

// resend reports whether all the calls got through.
func resend(calls []*call) bool {
	batch := new(retryBatch)
	batch.open.Add(len(calls))
	for _, c := range calls {
		c.batch = batch
		c.send()
	}
	batch.open.Wait()
	return !batch.failed.Load()
}

func (l *lane) failExpired() {
	var expired []*call
	now := time.Now()
	l.parking.Lock()
	l.parked = slices.DeleteFunc(l.parked, func(c *call) bool {
		late := c.expired(now)
		if late {
			expired = append(expired, c)
		}
		return late
	})
	failure := l.failure
	l.parking.Unlock()
	for _, c := range expired {
		c.giveUp(failure)
	}
}
