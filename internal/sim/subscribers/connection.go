package subscribers

import (
	"context"
	"crypto/tls"
	"sync"

	"google.golang.org/grpc"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/workload"
)

// feed is what a subscriber uses of client.Subscription.
type feed interface {
	Next() (client.Batch, error)
	After() region.Timestamp
	Reconnects() uint64
	Close() error
}

// connection is one program's way to the feeds, which its subscribers share.
type connection struct {
	config client.Config
	cohort *Cohort

	mu sync.Mutex
	// users counts the subscribers that are alive. Without any, the rest is closed, as if the program had died.
	users  int
	client *client.Client
	grpc   grpcConns
}

func (c *connection) acquire() (err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.users == 0 {
		if c.client, err = client.New(c.config); err != nil {
			return err
		}
	}
	c.users++
	return nil
}

func (c *connection) release() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.users--
	if c.users == 0 {
		c.client.Close()
		c.grpc.close()
	}
}

// subscribe is called between acquire and release.
func (c *connection) subscribe(ctx context.Context, options client.SubscribeOptions) (feed, error) {
	if c.cohort.Protocol == workload.ProtocolGRPC {
		return subscribeOverGRPC(ctx, c, options)
	}
	return c.client.Subscribe(ctx, options)
}

// grpcConns has a connection to each feed server that has been called.
type grpcConns struct {
	mu    sync.Mutex
	conns map[string]*grpc.ClientConn
}

func (g *grpcConns) get(address string, tlsConfig *tls.Config) (*grpc.ClientConn, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if conn := g.conns[address]; conn != nil {
		return conn, nil
	}
	conn, err := dial.GRPC(address, tlsConfig, security.Feed)
	if err != nil {
		return nil, err
	}
	if g.conns == nil {
		g.conns = map[string]*grpc.ClientConn{}
	}
	g.conns[address] = conn
	return conn, nil
}

func (g *grpcConns) close() {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, conn := range g.conns {
		_ = conn.Close()
	}
	clear(g.conns)
}
