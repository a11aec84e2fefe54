package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"time"

	"quarry.example/quarry/internal/transport/framed"
	"quarry.example/quarry/internal/transport/hops"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// call is one framed request. Its lane's lock guards it until done is called.
type call struct {
	ctx  context.Context
	op   wire.Op
	body []byte
	// done is called once, and lent the answer. It is nil from then on.
	done func(body []byte, err error)
	// waitedFor says that its caller does nothing else meanwhile.
	waitedFor bool

	lane *lane
	// number orders the lane's calls.
	number uint64
	// deadline is zero for a call that is retried until its lane is closed.
	began, deadline time.Time
	// message has been owed an answer since sentAt, unless it is zero, and index is then the call's place in lane.sent.
	message
	sentAt time.Time
	index  int
	// replica is who was last asked, and maybeDone says that an earlier try may have been carried out.
	replica    uint64
	answeredOn *framed.Conn
	maybeDone  bool
	// chased says that it was overdue, and has been followed by a copy or a ping.
	chased bool
	// trip is nil unless it is followed.
	trip *hops.Trip
}

func (c *call) Trip() *hops.Trip { return c.trip }

// message is one write on a connection.
type message struct {
	on      *framed.Conn
	written uint64
}

func (m message) hasLeft() bool { return m.on != nil && m.on.Written() >= m.written }

func (c *call) weight() int { return wire.ReadWeight(len(c.body)) }

func inOrder(a, b *call) int { return cmp.Compare(a.number, b.number) }

// outcome is a call's failure, to be delivered once the lane's lock is free.
type outcome struct {
	done func([]byte, error)
	err  error
}

func retryable(err error) bool { return !errors.Is(err, ErrClosed) && refusal.Retryable(err) }

func checkRequestBytes(length int) error {
	if length > region.MaxMessageBytes {
		return refusal.Invalid.Because("a request of %d bytes is past the limit of %d", length, region.MaxMessageBytes)
	}
	return nil
}

// start sends a request, and calls done once with its answer, which is only lent.
func (l *lane) start(ctx context.Context, op wire.Op, body []byte, done func([]byte, error)) {
	l.add(&call{ctx: ctx, op: op, body: body, done: done})
}

// do is start for a caller that waits. The answer is the caller's to keep.
func (l *lane) do(ctx context.Context, op wire.Op, body []byte) ([]byte, error) {
	var answer []byte
	ended := make(chan error, 1)
	l.add(&call{ctx: ctx, op: op, body: body, waitedFor: true, done: func(body []byte, err error) {
		answer = bytes.Clone(body)
		ended <- err
	}})
	select {
	case err := <-ended:
		return answer, err
	case <-ctx.Done():
		return nil, l.gaveUp(ctx)
	}
}

// gaveUp returns the error of a call whose context ended.
func (l *lane) gaveUp(ctx context.Context) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return tooLate(ctx, l.failure)
}

var errNoAnswer = refusal.Unavailable.Because("no answer came in time")

// tooLate returns the error of a call that was cancelled or ran out of time, with what was wrong meanwhile, if anything.
func tooLate(ctx context.Context, cause error) error {
	if errors.Is(ctx.Err(), context.Canceled) {
		return ctx.Err()
	}
	return lateError{cmp.Or(cause, errNoAnswer)}
}

// lateError is a refusal that also counts as context.DeadlineExceeded.
type lateError struct{ error }

func (e lateError) Unwrap() []error { return []error{e.error, context.DeadlineExceeded} }
