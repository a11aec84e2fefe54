package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/server/internal/consensus"
	"quarry.example/quarry/server/internal/replica/reading"
	"quarry.example/quarry/server/internal/serving/budget"
	"quarry.example/quarry/server/internal/serving/buffers"
	"quarry.example/quarry/server/internal/serving/port"
)

// readBufferBytes is what an idle connection holds. Longer frames are read past the buffer.
const readBufferBytes = 4 << 10

var grpcOptions = []grpc.ServerOption{grpc.ReadBufferSize(readBufferBytes), grpc.ForceServerCodecV2(port.RawCodec())}

// registerGRPC serves each method of the services by its operation.
func (s *Server) registerGRPC() {
	for _, service := range services {
		methods := slices.Clone(service.Streams)
		for _, unary := range service.Methods {
			methods = append(methods, grpc.StreamDesc{StreamName: unary.MethodName})
		}
		for i, method := range methods {
			op := s.operations["/"+service.ServiceName+"/"+method.StreamName]
			if op == nil {
				panic("the method " + method.StreamName + " has no operation")
			}
			over := reading.OverGRPC
			if method.ServerStreams {
				over = reading.OverStream
			}
			methods[i].Handler = func(_ any, stream grpc.ServerStream) error {
				ctx := security.AsPrincipal(stream.Context(), op.method)
				x := &grpcExchange{stream: stream, oneRequest: !method.ClientStreams, written: wake.NewSignal()}
				x.caller = s.newCaller(ctx, over, port.ClientOf(stream.Context()))
				if security.PeerOf(stream.Context()).PartOfCluster(metadata.ValueFromIncomingContext(ctx, wire.OwnHeader) != nil) {
					x.Client.ServeCluster()
				}
				defer x.writeOff()
				err := x.serve(ctx, op, x)
				stream.SetTrailer(metadata.Pairs(wire.PositionTrailer, strconv.FormatUint(s.state.Map.Position(), 10)))
				return s.namingLeader(err)
			}
		}
		s.port.GRPC.RegisterRaw(service, methods, nil)
	}
}

// namingLeader adds the leader's address to a refusal, if trying there may help.
func (s *Server) namingLeader(err error) error {
	_, address, leads := s.node.Leader()
	if refused, ok := errors.AsType[*refusal.Error](err); ok && refused.Reason == refusal.Unavailable && !leads {
		return &refusal.Error{Reason: refused.Reason, Cause: refused.Cause, Leader: address}
	}
	return err
}

// grpcExchange is a gRPC call. It is also the pool of its answers' buffers, which is how gRPC says
// that one has been written.
type grpcExchange struct {
	caller
	stream     grpc.ServerStream
	oneRequest bool
	kept       *[]byte
	written    wake.Signal

	mu sync.Mutex
	// unwritten is what the client is owed on this call, until that has ended.
	unwritten int
	ended     bool
}

func (x *grpcExchange) next() (int, error) { return port.NextLength(x.stream) }

func (x *grpcExchange) receive(length int) (request []byte, free func(), err error) {
	pieces, err := port.Receive(x.stream, length, x.oneRequest)
	if err != nil {
		return nil, nil, err
	}
	defer pieces.Free()
	if length <= budget.SmallRequestBytes {
		return pieces.Materialize(), func() {}, nil
	}
	buf := buffers.Get(length)
	pieces.CopyTo(*buf)
	return *buf, func() { buffers.Put(buf) }, nil
}

func (x *grpcExchange) Keep(answer []byte) {
	x.kept = x.Get(len(answer))
	copy(*x.kept, answer)
}

func (x *grpcExchange) Send(unwritten int) (err error) {
	if x.kept != nil {
		err = x.stream.SendMsg(mem.BufferSlice{mem.NewBuffer(x.kept, x)})
		x.kept = nil
	}
	for ctx := x.stream.Context(); err == nil && x.owe(0) > unwritten; {
		select {
		case <-x.written:
		case <-ctx.Done():
			err = consensus.Refusal(ctx.Err())
		}
	}
	return err
}

func (x *grpcExchange) Get(length int) *[]byte {
	buf := buffers.Get(length)
	x.owe(cap(*buf))
	return buf
}

func (x *grpcExchange) Put(buf *[]byte) {
	x.owe(-cap(*buf))
	buffers.Put(buf)
	x.written.Raise()
}

// owe adds to what is unwritten, and returns that.
func (x *grpcExchange) owe(bytes int) int {
	x.mu.Lock()
	defer x.mu.Unlock()
	if !x.ended && bytes != 0 {
		x.unwritten += bytes
		x.Client.Owe(bytes)
	}
	return x.unwritten
}

// writeOff ends the call's debts, since gRPC drops a cancelled call's answers without freeing them.
func (x *grpcExchange) writeOff() {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.Client.Owe(-x.unwritten)
	x.unwritten, x.ended = 0, true
}

// reportStream hands the gRPC stream to the write path, which has its own bounds.
func (s mapService) reportStream(_ context.Context, _ *caller, x exchange) error {
	carrier, ok := x.(limited).exchange.(*grpcExchange)
	if !ok {
		return fmt.Errorf("%s needs gRPC", quarryv1.MapService_Report_FullMethodName)
	}
	return s.writes.Report(carrier.stream)
}
