package client

import (
	"context"
	"errors"
	"strconv"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/internal/topology"
	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/framed"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
)

// A gRPC connection costs a replica several times as much as a framed one, so it is closed when idle. One
// that owes answers is pinged, as seldom as gRPC allows, in case its far end has vanished.
var grpcOptions = []grpc.DialOption{
	grpc.WithIdleTimeout(3 * time.Second),
	grpc.WithUnaryInterceptor(security.KeepToPrincipal),
	grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 10 * time.Second, Timeout: framed.DeadAfter}),
}

// grpcConns holds one gRPC connection for each replica that has been called.
type grpcConns struct {
	mu     sync.Mutex
	conns  map[string]*grpcConn
	closed bool
	// givenUp counts the connections in a row whose ping had no answer.
	givenUp int
}

type grpcConn struct {
	*grpc.ClientConn
	pinging bool
}

// ping closes a replica's connection unless it answers a health check in time, so that the next call makes another.
// Its time is also up if the link beside it, which may be nil, proves dead. It does not wait, and does nothing while one is unanswered.
func (p *grpcConns) ping(life context.Context, address string, timeout time.Duration, beside *link) {
	p.mu.Lock()
	defer p.mu.Unlock()
	conn := p.conns[address]
	if conn == nil || conn.pinging {
		return
	}
	conn.pinging = true
	patience := topology.DeadAfter(timeout, p.givenUp)
	go func() {
		ctx, cancel := context.WithTimeout(life, patience)
		defer cancel()
		if beside != nil {
			defer context.AfterFunc(beside.life, func() {
				if errors.Is(context.Cause(beside.life), errDeadLink) {
					cancel()
				}
			})()
		}
		_, err := healthpb.NewHealthClient(conn).Check(ctx, new(healthpb.HealthCheckRequest))
		p.mu.Lock()
		defer p.mu.Unlock()
		conn.pinging = false
		switch status.Code(err) {
		case codes.OK:
			p.givenUp = 0
		case codes.DeadlineExceeded, codes.Canceled:
			p.givenUp++
			delete(p.conns, address)
			_ = conn.Close()
		default:
		}
	}()
}

func (p *grpcConns) answered() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.givenUp = 0
}

func (p *grpcConns) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.closed = true
	for _, conn := range p.conns {
		_ = conn.Close()
	}
}

func (c *Client) grpcConn(address string) (*grpc.ClientConn, error) {
	p := &c.grpc
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed {
		return nil, ErrClosed
	}
	if conn := p.conns[address]; conn != nil {
		return conn.ClientConn, nil
	}
	conn, err := dial.GRPC(address, c.config.TLS, security.Replica, grpcOptions...)
	if err != nil {
		return nil, refusal.Invalid.If(err)
	}
	if p.conns == nil {
		p.conns = map[string]*grpcConn{}
	}
	p.conns[address] = &grpcConn{ClientConn: conn}
	return conn, nil
}

// rpc is one try of a gRPC call.
type rpc func(ctx context.Context, conn *grpc.ClientConn) error

// callAt makes one try on one replica.
func (c *Client) callAt(ctx context.Context, replica framed.Target, try rpc) error {
	conn, err := c.grpcConn(replica.Address)
	if err != nil {
		return err
	}
	if replica.ClusterID != 0 {
		ctx = metadata.AppendToOutgoingContext(ctx, wire.ClusterHeader, strconv.FormatUint(replica.ClusterID, 10))
	}
	if c.config.PartOfCluster {
		ctx = metadata.AppendToOutgoingContext(ctx, wire.OwnHeader, "1")
	}
	if err := try(ctx, conn); err != nil {
		return refusal.From(err)
	}
	c.grpc.answered()
	return nil
}

// method is a unary method of a generated gRPC client S, such as quarryv1.MapServiceClient.Cut.
type method[S, Request, Response any] func(S, context.Context, Request, ...grpc.CallOption) (Response, error)

// unary makes a quick call.
func unary[S any, Request proto.Message, Response any](
	ctx context.Context, c *Client, who audience,
	service func(grpc.ClientConnInterface) S, call method[S, Request, Response], request Request,
) (Response, error) {
	return invoke(ctx, c, who, &pulse{patience: topology.StallAfter}, service, call, request)
}

// invoke retries a unary call. One for the leader is a write, and takes effect once unless it may be repeated.
func invoke[S any, Request proto.Message, Response any](
	ctx context.Context, c *Client, who audience, p *pulse,
	service func(grpc.ClientConnInterface) S, call method[S, Request, Response], request Request,
) (response Response, err error) {
	// gRPC's own refusal would pass for overload, and be retried.
	if err := checkRequestBytes(proto.Size(request)); err != nil {
		return response, err
	}
	ctx, cancel := context.WithTimeout(ctx, c.config.Timeout)
	defer cancel()
	send := func(ctx context.Context, conn *grpc.ClientConn) (trailer metadata.MD, err error) {
		response, err = call(service(conn), ctx, request, grpc.Trailer(&trailer))
		return trailer, err
	}
	if who == leaderOnly && !mayRepeat(request) {
		w := &write{ids: &c.writes, id: c.writes.next(), send: send}
		err = w.explain(c.persist(ctx, who, p, w.try))
		return response, err
	}
	err = c.persist(ctx, who, p, func(ctx context.Context, conn *grpc.ClientConn) error {
		trailer, err := send(ctx, conn)
		if err == nil {
			c.writes.hear(trailer)
		}
		return err
	})
	return response, err
}

// readOnLink makes a read on the one connection that an idle client keeps. Over gRPC, each would cost a handshake.
func (c *Client) readOnLink(ctx context.Context, op wire.Op, request, response proto.Message) error {
	ctx, cancel := context.WithTimeout(ctx, c.config.Timeout)
	defer cancel()
	return c.persistAt(ctx, anyReplica, &pulse{patience: topology.StallAfter}, func(ctx context.Context, replica framed.Target) error {
		l := c.pool.look().links[wayOf(replica)]
		if l == nil {
			return errIdle
		}
		err := l.Ask(ctx, op, request, response)
		if err != nil && ctx.Err() != nil {
			return errNoAnswer
		}
		return err
	})
}
