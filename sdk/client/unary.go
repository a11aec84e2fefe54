package client

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"strconv"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/framed"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
)

// firstTryLimit is how long the first try of a repeatable gRPC call may take, in case its replica
// is frozen. Each try that runs out of time doubles it.
const firstTryLimit = time.Second

// grpcPool holds one gRPC connection for each replica that has been called.
type grpcPool struct {
	mu     sync.Mutex
	conns  map[string]*grpc.ClientConn
	closed bool
}

func (p *grpcPool) close() {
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
		return conn, nil
	}
	conn, err := dial.GRPC(address, c.config.TLS, security.Replica)
	if err != nil {
		return nil, refusal.Invalid.If(err)
	}
	if p.conns == nil {
		p.conns = map[string]*grpc.ClientConn{}
	}
	p.conns[address] = conn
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
	if err := try(ctx, conn); err != nil {
		return refusal.From(err)
	}
	return nil
}

// persist tries until there is a final answer or ctx ends.
func (c *Client) persist(ctx context.Context, who audience, try rpc) error {
	turn := rand.Uint32()
	// cause is from the last try that ctx did not cut short, which says more than "deadline exceeded".
	var cause error
	for attempt := 0; ; attempt, turn = attempt+1, turn+1 {
		replica, err := c.directory.pick(who, turn)
		if err == nil {
			if err = c.callAt(ctx, replica, try); err != nil && retryable(err) && !over(ctx) {
				c.directory.suspect(replica, err)
				cause = err
			}
		}
		switch {
		case err == nil || !retryable(err):
			return err
		case errors.Is(ctx.Err(), context.Canceled):
			return ctx.Err()
		case ctx.Err() != nil:
			return lateError{cmp.Or(cause, err)}
		}
		c.directory.pause(attempt)
	}
}

// over reports whether ctx has ended or is past its deadline, which gRPC can notice first.
func over(ctx context.Context) bool {
	deadline, limited := ctx.Deadline()
	return ctx.Err() != nil || limited && time.Until(deadline) <= 0
}

// method is a unary method of a generated gRPC client S, such as quarryv1.MapServiceClient.Cut.
type method[S, Request, Response any] func(S, context.Context, Request, ...grpc.CallOption) (Response, error)

// unary makes a quick call that is safe to repeat.
func unary[S any, Request proto.Message, Response any](
	ctx context.Context, c *Client, who audience,
	service func(grpc.ClientConnInterface) S, call method[S, Request, Response], request Request,
) (response Response, err error) {
	// gRPC's own refusal would pass for overload, and be retried.
	if err := checkRequestBytes(proto.Size(request)); err != nil {
		return response, err
	}
	ctx, cancel := context.WithTimeout(ctx, c.config.Timeout)
	defer cancel()
	limit := firstTryLimit
	err = c.persist(ctx, who, func(ctx context.Context, conn *grpc.ClientConn) (err error) {
		ctx, cancel := context.WithTimeout(ctx, limit)
		defer cancel()
		if response, err = call(service(conn), ctx, request); ctx.Err() != nil {
			limit *= 2
		}
		return err
	})
	return response, err
}
