package replica

import (
	"cmp"
	"context"
	"io"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/server/internal/consensus"
	"quarry.example/quarry/server/internal/replica/reading"
	"quarry.example/quarry/server/internal/serving/budget"
)

// jsonGrowth is the most memory that a long answer usually takes for each of its bytes, together with its JSON.
const jsonGrowth = 9

// Local returns a connection that runs this replica's operations within the process, for its HTTP
// port. The context of each call must come from Budget's Join and name the caller, as
// security.WithCaller does. It must end once the answer has been written. Long requests must have been admitted.
func (s *Server) Local() grpc.ClientConnInterface { return localConn{server: s} }

// Undecoded is Local for a caller that only passes answers on. Each is left as it was encoded, in its message's unknown
// fields, and lasts until the next is asked for.
func (s *Server) Undecoded() grpc.ClientConnInterface { return localConn{server: s, undecoded: true} }

// Budget returns the budget that every connection to this replica must join.
func (s *Server) Budget() *budget.Budget { return s.reads.Budget }

type localConn struct {
	server    *Server
	undecoded bool
}

func (l localConn) Invoke(ctx context.Context, method string, request, response any, _ ...grpc.CallOption) error {
	stream, err := l.NewStream(ctx, nil, method)
	if err == nil {
		err = stream.SendMsg(request)
	}
	if err != nil {
		return err
	}
	return stream.RecvMsg(response)
}

func (l localConn) NewStream(ctx context.Context, _ *grpc.StreamDesc, method string, _ ...grpc.CallOption) (grpc.ClientStream, error) {
	op := l.server.operations[method]
	if op == nil {
		return nil, refusal.NotFound.Because("a replica has no method %s", method)
	}
	headers, _ := metadata.FromOutgoingContext(ctx)
	return &localExchange{
		caller: l.server.newCaller(ctx, reading.OverHTTP, budget.ClientOf(ctx)), op: op, undecoded: l.undecoded,
		ctx: metadata.NewIncomingContext(ctx, headers), asks: wake.NewSignal(), answers: make(chan []byte),
	}, nil
}

// localExchange is both ends of a call with one request.
type localExchange struct {
	caller
	ctx           context.Context
	op            *operation
	undecoded     bool
	request, kept []byte
	// asks says that the caller wants another answer, and so has written the one before. err is set before
	// answers is closed.
	asks     wake.Signal
	answers  chan []byte
	err      error
	answered bool
}

func (x *localExchange) next() (int, error) { return len(x.request), nil }

func (x *localExchange) receive(int) ([]byte, func(), error) { return x.request, func() {}, nil }

func (x *localExchange) Keep(answer []byte) {
	x.kept = append(wire.Recycle(x.kept), answer...)
	x.Client.Owe(jsonGrowth * len(answer))
}

func (x *localExchange) Send(int) error {
	defer x.Client.Owe(-jsonGrowth * len(x.kept))
	select {
	case x.answers <- x.kept:
	case <-x.ctx.Done():
	}
	select {
	case <-x.asks:
		return nil
	case <-x.ctx.Done():
		return consensus.Refusal(x.ctx.Err())
	}
}

func (x *localExchange) SendMsg(request any) (err error) {
	if x.request, err = proto.Marshal(request.(proto.Message)); err != nil {
		return refusal.Invalid.If(err)
	}
	go func() {
		defer close(x.answers)
		x.err = security.LogIfDenied(x.ctx, x.op.method, x.serve(x.ctx, x.op, x))
	}()
	return nil
}

func (x *localExchange) RecvMsg(response any) error {
	if x.answered {
		x.asks.Raise()
	}
	var answer []byte
	answer, x.answered = <-x.answers
	if !x.answered {
		return cmp.Or(x.err, io.EOF)
	}
	if x.undecoded {
		response.(proto.Message).ProtoReflect().SetUnknown(answer)
		return nil
	}
	return proto.Unmarshal(answer, response.(proto.Message))
}

func (x *localExchange) Context() context.Context   { return x.ctx }
func (*localExchange) Header() (metadata.MD, error) { return metadata.MD{}, nil }
func (*localExchange) Trailer() metadata.MD         { return nil }
func (*localExchange) CloseSend() error             { return nil }
