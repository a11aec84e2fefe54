package client

import (
	"bytes"
	"context"
	"errors"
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
}

type call struct {
	ctx      context.Context
	lane     *lane
	op       wire.Op
	body     []byte
	done     func(body []byte, err error)
	deadline time.Time
	tries    int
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
	case !retryable(err) || c.ctx.Err() != nil || time.Until(c.deadline) < 0:
		c.finish(nil, err)
	case promptly:
		c.send()
	default:
		c.lane.park(c)
	}
}

func (c *call) finish(body []byte, err error) {
	c.lane.calls.Add(-1)
	c.done(body, err)
}

func (l *lane) park(c *call) {
	l.parking.Lock()
	defer l.parking.Unlock()
	l.parked = append(l.parked, c)
	if !l.unparking {
		l.unparking = true
		go l.unpark(c.tries - promptTries)
	}
}

func (l *lane) unpark(attempt int) {
	for more := true; more; attempt++ {
		l.directory.pause(attempt)
		l.parking.Lock()
		parked := l.parked
		l.parked = nil
		l.parking.Unlock()
		for _, c := range parked {
			c.send()
		}
		l.parking.Lock()
		more = len(l.parked) > 0
		l.unparking = more
		l.parking.Unlock()
	}
}
