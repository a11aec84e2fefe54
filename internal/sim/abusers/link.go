package abusers

import (
	"context"
	"errors"
	"fmt"
	"io"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/framed"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/sim/workload"
)

// unreadWindow is HTTP/2's first window. Naming it keeps gRPC from widening that of a stream which nobody reads.
const unreadWindow = 64 << 10

// link is a connection to the leader that carries encoded messages. Answers are only lent.
type link interface {
	// call makes one call. read may be nil.
	call(ctx context.Context, method string, request []byte, read func(answer []byte)) error
	// report sends the messages that next returns until that is nil, with at most window unanswered.
	// It passes each answer, or each refusal that leaves the stream open, to answered.
	report(ctx context.Context, window int, next func() []byte, answered func(answer []byte, err error)) error
	close()
}

func (a *abuser) dial(ctx context.Context, protocol string) (link, error) {
	leader, tlsConfig := a.group.leader.Load(), a.group.Cluster.TLS
	if protocol == workload.ProtocolGRPC {
		options := []grpc.DialOption{grpc.WithDefaultCallOptions(grpc.ForceCodecV2(rawCodec{}))}
		if a.Kind == workload.UnreadWatch || a.Kind == workload.UnreadLookup {
			options = append(options, grpc.WithStaticStreamWindowSize(unreadWindow))
		}
		conn, err := dial.GRPC(leader.Address, tlsConfig, security.Replica, options...)
		return &grpcLink{conn, a}, err
	}
	target := framed.Target{Address: leader.Address, ID: leader.ID, ClusterID: leader.Status.GetClusterId()}
	if protocol == workload.ProtocolGateway {
		gateways := leader.Status.GetGateways()
		if len(gateways) == 0 {
			return nil, fmt.Errorf("the leader at %s lists no gateway", leader.Address)
		}
		target.Gateway = gateways[a.number%len(gateways)]
	}
	return &framedLink{framed.Dial(ctx, target, framed.Options{TLS: tlsConfig}), a}, nil
}

// rawCodec sends a []byte as it is, and lends an answer's buffers to a func(mem.BufferSlice).
type rawCodec struct{}

func (rawCodec) Name() string { return "proto" }

func (rawCodec) Marshal(message any) (mem.BufferSlice, error) {
	return mem.BufferSlice{mem.SliceBuffer(message.([]byte))}, nil
}

func (rawCodec) Unmarshal(data mem.BufferSlice, take any) error {
	take.(func(mem.BufferSlice))(data)
	return nil
}

type grpcLink struct {
	conn  *grpc.ClientConn
	owner *abuser
}

func (l *grpcLink) close() { _ = l.conn.Close() }

// taker counts an answer's bytes, and joins them only if there is someone to read them.
func (l *grpcLink) taker(read func([]byte)) func(mem.BufferSlice) {
	return func(data mem.BufferSlice) {
		l.owner.received.Add(uint64(data.Len()))
		if read != nil {
			whole := data.MaterializeToBuffer(mem.DefaultBufferPool())
			defer whole.Free()
			read(whole.ReadOnlyData())
		}
	}
}

func (l *grpcLink) call(ctx context.Context, method string, request []byte, read func([]byte)) error {
	return l.conn.Invoke(ctx, method, request, l.taker(read))
}

func (l *grpcLink) open(ctx context.Context, method string) (grpc.ClientStream, error) {
	return l.conn.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true, ClientStreams: true}, method)
}

func (l *grpcLink) report(ctx context.Context, window int, next func() []byte, answered func([]byte, error)) error {
	halves, ctx := errgroup.WithContext(ctx)
	stream, err := l.open(ctx, quarryv1.MapService_Report_FullMethodName)
	if err != nil {
		return err
	}
	open := make(chan struct{}, window)
	halves.Go(func() error {
		for acquire(ctx, open) {
			// A failed send is explained by the receiving half.
			if message := next(); message == nil || stream.SendMsg(message) != nil {
				break
			}
		}
		return stream.CloseSend()
	})
	halves.Go(func() error {
		for take := l.taker(func(answer []byte) { answered(answer, nil) }); ; <-open {
			if err := stream.RecvMsg(take); errors.Is(err, io.EOF) {
				return nil
			} else if err != nil {
				return err
			}
		}
	})
	return halves.Wait()
}

func acquire(ctx context.Context, slots chan<- struct{}) bool {
	select {
	case slots <- struct{}{}:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

type framedLink struct {
	conn  *framed.Conn
	owner *abuser
}

var ops = map[string]wire.Op{
	quarryv1.MapService_Lookup_FullMethodName: wire.OpLookup,
	quarryv1.MapService_Scan_FullMethodName:   wire.OpScan,
	quarryv1.MapService_Size_FullMethodName:   wire.OpSize,
}

// exchange makes a function a framed.Exchange.
type exchange func(answer []byte, err error)

func (e exchange) Answered(_ *framed.Conn, answer []byte, err error) { e(answer, err) }

func (l *framedLink) close() { l.conn.Fail(context.Canceled) }

// call needs no context: the connection fails when its own ends.
func (l *framedLink) call(_ context.Context, method string, request []byte, read func([]byte)) error {
	done := make(chan error, 1)
	l.conn.Send(ops[method], request, exchange(func(answer []byte, err error) {
		l.owner.received.Add(uint64(len(answer)))
		if err == nil && read != nil {
			read(answer)
		}
		done <- err
	}))
	return <-done
}

func (l *framedLink) report(ctx context.Context, window int, next func() []byte, answered func([]byte, error)) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	open := make(chan struct{}, window)
	take := exchange(func(answer []byte, err error) {
		l.owner.received.Add(uint64(len(answer)))
		if err == nil || isRefusal(err) {
			answered(answer, err)
		} else {
			fail(err)
		}
		<-open
	})
	for acquire(ctx, open) {
		message := next()
		if message == nil {
			break
		}
		l.conn.Send(wire.OpReport, message, take)
	}
	for range window - 1 {
		acquire(ctx, open)
	}
	return context.Cause(ctx)
}
