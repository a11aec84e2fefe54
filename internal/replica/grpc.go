package replica

import (
	"context"
	"fmt"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/server/internal/transport/budget"
	"quarry.example/quarry/server/internal/transport/port"
)

// streamWindowBytes is how much a client may send on a stream before it is received. By default
// gRPC raises that to 16 MiB, for each of a connection's thousand streams.
const streamWindowBytes = 64 << 10

var grpcOptions = []grpc.ServerOption{
	grpc.StaticStreamWindowSize(streamWindowBytes), grpc.StaticConnWindowSize(16 << 20), grpc.ForceServerCodecV2(port.RawCodec()),
}

// registerGRPC serves each method of the services by its operation.
func (s *Server) registerGRPC() error {
	for _, service := range services {
		methods := slices.Clone(service.Streams)
		for _, unary := range service.Methods {
			methods = append(methods, grpc.StreamDesc{StreamName: unary.MethodName})
		}
		for i, method := range methods {
			op := s.operations["/"+service.ServiceName+"/"+method.StreamName]
			if op == nil {
				return fmt.Errorf("the method %s has no operation", method.StreamName)
			}
			over := &overGRPC
			if method.ServerStreams {
				over = &overStream
			}
			methods[i].Handler = func(_ any, stream grpc.ServerStream) error {
				ctx := stream.Context()
				x := &grpcExchange{stream: stream, oneRequest: !method.ClientStreams, written: make(chan struct{}, 1)}
				x.caller = caller{transport: over, server: s, client: port.ClientOf(ctx)}
				return x.serve(ctx, op, x)
			}
		}
		s.port.GRPC.RegisterService(&grpc.ServiceDesc{ServiceName: service.ServiceName, Streams: methods, Metadata: service.Metadata}, nil)
	}
	return nil
}

// grpcExchange is a gRPC call. It is also the pool of its answers' buffers, which is how gRPC says
// that one has been written.
type grpcExchange struct {
	caller
	stream     grpc.ServerStream
	oneRequest bool
	kept       *[]byte
	unwritten  atomic.Int64
	written    chan struct{}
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
	buf := getBuffer(length)
	pieces.CopyTo(*buf)
	return *buf, func() { putBuffer(buf) }, nil
}

func (x *grpcExchange) keep(answer []byte) {
	x.kept = x.Get(len(answer))
	copy(*x.kept, answer)
}

func (x *grpcExchange) send(unwritten int) error {
	err := x.stream.SendMsg(mem.BufferSlice{mem.NewBuffer(x.kept, x)})
	for ctx := x.stream.Context(); err == nil && x.unwritten.Load() > int64(unwritten); {
		select {
		case <-x.written:
		case <-ctx.Done():
			err = refused(ctx.Err())
		}
	}
	return err
}

func (x *grpcExchange) Get(length int) *[]byte {
	buf := getBuffer(length)
	x.unwritten.Add(int64(cap(*buf)))
	x.client.Owe(cap(*buf))
	return buf
}

func (x *grpcExchange) Put(buf *[]byte) {
	x.unwritten.Add(int64(-cap(*buf)))
	x.client.Owe(-cap(*buf))
	putBuffer(buf)
	raise(x.written)
}

// reportStream hands the gRPC stream to the write path, which has its own bounds.
func (s mapService) reportStream(_ context.Context, _ *caller, x exchange) error {
	carrier, ok := x.(limited).exchange.(*grpcExchange)
	if !ok {
		return fmt.Errorf("%s needs gRPC", quarryv1.MapService_Report_FullMethodName)
	}
	return s.Report(&grpc.GenericServerStream[quarryv1.ReportRequest, quarryv1.ReportResponse]{ServerStream: carrier.stream})
}

// buffers holds spare buffers by the power of two of their capacity. gRPC's own pools would clear
// each one, and it gives back none of 1 KiB or less.
var buffers [bits.UintSize]sync.Pool

const leastBufferBytes = 2 << 10

func getBuffer(length int) *[]byte {
	power := bits.Len(uint(max(length, leastBufferBytes) - 1))
	buf, ok := buffers[power].Get().(*[]byte)
	if !ok {
		buf = new(make([]byte, 1<<power))
	}
	*buf = (*buf)[:length]
	return buf
}

func putBuffer(buf *[]byte) { buffers[bits.Len(uint(cap(*buf)-1))].Put(buf) }
