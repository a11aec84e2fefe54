package replica

import (
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/server/internal/consensus"
	"quarry.example/quarry/server/internal/replica/reading"
	"quarry.example/quarry/server/internal/serving/budget"
	"quarry.example/quarry/server/internal/serving/buffers"
	"quarry.example/quarry/server/internal/serving/port"
)

// About what an open call takes: its goroutine and, on a stream of requests, what is read ahead.
const callBytes, readStreamBytes = 16 << 10, 160 << 10

// exchange is one call of an operation, as gRPC or HTTP carries it.
type exchange interface {
	// next returns the length of the next request, or io.EOF. receive then returns the request, which
	// is valid until free is called.
	next() (length int, err error)
	receive(length int) (request []byte, free func(), err error)
	reading.Stream
}

// caller is a client on one of the replica's transports.
type caller struct {
	reading.Caller
	server *Server
}

func (s *Server) newCaller(ctx context.Context, over *reading.Transport, client *budget.Client) caller {
	return caller{Caller: s.reads.NewCaller(over, client, security.PeerOf(ctx).Limits), server: s}
}

// serve runs one call of an operation.
func (c *caller) serve(ctx context.Context, op *operation, x exchange) error {
	if err := cmp.Or(security.PeerOf(ctx).May(op.method), c.server.checkCaller(ctx)); err != nil {
		return c.refuse(ctx, err)
	}
	if op.writes {
		c.Client.Writes()
	}
	c.Client.Grow(callBytes)
	defer c.Client.Grow(-callBytes)
	x = limited{exchange: x, op: op}
	if op.stream != nil {
		audit := auditedCall{server: c.server, op: op}
		audit.begin(ctx)
		err := op.stream(ctx, c, x)
		audit.end(ctx, nil, err)
		return err
	}
	request, free, err := c.receive(ctx, x, time.Now().Add(reading.Patience))
	if err != nil {
		return c.refuse(ctx, err)
	}
	if err := op.checkStore(security.PeerOf(ctx), request); err != nil {
		free()
		return c.refuse(ctx, err)
	}
	if op.read != nil {
		// Its patience starts again, or a long request would be received only to be refused.
		err = c.Finish(ctx, c.Begin(op.read, request), time.Now().Add(reading.Patience), x.Keep)
	} else {
		if !op.writes {
			c.Pace(ctx)
		}
		err = c.keepResponse(ctx, op, request, x)
	}
	free()
	if err != nil {
		return err
	}
	// A call's debts end with it. Only the shortest answers are left to share a write with the call's end.
	return x.Send(buffers.LeastBytes)
}

func (c *caller) keepResponse(ctx context.Context, op *operation, request []byte, x exchange) error {
	var answer []byte
	audit := auditedCall{server: c.server, op: op, request: request}
	response, err := c.server.writes.Once(ctx, op.method, func(ctx context.Context, request []byte) (proto.Message, error) {
		audit.begin(ctx)
		return op.call(ctx, request)
	}, request)
	if err == nil {
		answer, err = reading.Append(nil, response)
	} else {
		err = security.PeerOf(ctx).Limits.ScreenRefusal(err)
	}
	audit.end(ctx, answer, err)
	if err == nil {
		x.Keep(answer)
	}
	return err
}

// refuse returns cause once the client has had a turn.
func (c *caller) refuse(ctx context.Context, cause error) error {
	if errors.Is(cause, io.EOF) {
		cause = refusal.Invalid.Because("the call has no request")
	}
	if !errors.Is(cause, refusal.Overloaded) {
		c.Pace(ctx)
	}
	return consensus.Refusal(cause)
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
	if length <= budget.SmallRequestBytes || c.Transport == reading.OverHTTP { // The HTTP port has admitted it.
		return x.receive(length)
	}
	c.Client.Grow(port.StreamWindowBytes)
	release, err := c.Client.Admit(ctx, length, deadline)
	c.Client.Grow(-port.StreamWindowBytes)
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
func receiveOne[T any, Request reading.Message[T]](ctx context.Context, c *caller, x exchange) (Request, error) {
	body, free, err := c.receive(ctx, x, time.Now().Add(reading.Patience))
	if err != nil {
		return nil, c.refuse(ctx, err)
	}
	defer free()
	return reading.Decode[T, Request](body)
}

func watch(ctx context.Context, c *caller, x exchange) error {
	request, err := receiveOne[quarryv1.WatchRequest](ctx, c, x)
	if err != nil {
		return err
	}
	return c.Watch(ctx, request, x)
}
