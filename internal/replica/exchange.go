package replica

import (
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/server/internal/transport/budget"
)

// About what an open call takes: its goroutine and, on a stream of requests, what is read ahead.
const callBytes, readStreamBytes = 16 << 10, 160 << 10

// exchange is one call of an operation, as gRPC or HTTP carries it.
type exchange interface {
	// next returns the length of the next request, or io.EOF. receive then returns the request, which
	// is valid until free is called.
	next() (length int, err error)
	receive(length int) (request []byte, free func(), err error)
	// keep copies an answer, and counts it as owed to the client. send then sends it, and waits until
	// no more than so many bytes of this call's are unwritten.
	keep(answer []byte)
	send(unwritten int) error
}

// serve runs one call of an operation.
func (c *caller) serve(ctx context.Context, op *operation, x exchange) error {
	if err := cmp.Or(security.PeerOf(ctx).May(op.method), c.server.checkCaller(ctx)); err != nil {
		return c.refuse(ctx, err)
	}
	if op.writes {
		c.client.Writes()
	} else {
		c.client.Grow(callBytes)
		defer c.client.Grow(-callBytes)
	}
	x = limited{exchange: x, op: op}
	if op.stream != nil {
		return op.stream(ctx, c, x)
	}
	request, free, err := c.receive(ctx, x, time.Now().Add(readPatience))
	if err != nil {
		return c.refuse(ctx, err)
	}
	if op.read != nil {
		// Its patience starts again, or a long request would be received only to be refused.
		err = c.finish(ctx, c.begin(op.read, request), time.Now().Add(readPatience), x.keep)
	} else {
		if !op.writes {
			c.pace(ctx)
		}
		err = keepResponse(ctx, op, request, x)
	}
	free()
	if err != nil {
		return err
	}
	return x.send(anyBytes)
}

// anyBytes has send return without waiting.
const anyBytes = 1 << 30

func keepResponse(ctx context.Context, op *operation, request []byte, x exchange) error {
	response, err := op.call(ctx, request)
	if err != nil {
		return err
	}
	answer, err := appendMessage(nil, response)
	if err == nil {
		x.keep(answer)
	}
	return err
}

// refuse returns cause once the client has had a turn.
func (c *caller) refuse(ctx context.Context, cause error) error {
	if errors.Is(cause, io.EOF) {
		cause = refusal.Invalid.Because("the call has no request")
	}
	if !errors.Is(cause, refusal.Overloaded) {
		c.pace(ctx)
	}
	return refused(cause)
}

// limited refuses a request that is too long for its operation.
type limited struct {
	exchange
	op *operation
}

func (l limited) next() (int, error) {
	length, err := l.exchange.next()
	if err != nil {
		return 0, err
	}
	return length, l.op.checkLength(length)
}

// receive returns the next request once there is room for it.
func (c *caller) receive(ctx context.Context, x exchange, deadline time.Time) (request []byte, free func(), err error) {
	length, err := x.next()
	if err != nil {
		return nil, nil, err
	}
	if length <= budget.SmallRequestBytes || c.admitted {
		return x.receive(length)
	}
	c.client.Grow(streamWindowBytes)
	release, err := c.client.Admit(ctx, length, deadline)
	c.client.Grow(-streamWindowBytes)
	if err != nil {
		return nil, nil, err
	}
	request, freeRequest, err := x.receive(length)
	if err != nil {
		release()
		return nil, nil, err
	}
	return request, func() { freeRequest(); release() }, nil
}

// receiveOne is for a stream that has one request.
func receiveOne[T any, Request message[T]](ctx context.Context, c *caller, x exchange) (Request, error) {
	body, free, err := c.receive(ctx, x, time.Now().Add(readPatience))
	if err != nil {
		return nil, c.refuse(ctx, err)
	}
	defer free()
	return decode[T, Request](body)
}
