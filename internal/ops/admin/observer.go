package admin

import (
	"context"
	"crypto/tls"
	"sync"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/internal/ops/health"
	"quarry.example/quarry/server/internal/ops/probe"
)

// ownCluster looks at the cluster that a replica belongs to, as its client. It dials the members'
// addresses, once it knows them: the one that the replica listens on may be in no certificate.
type ownCluster struct {
	tls *tls.Config
	// self asks the replica for its status, within the process.
	self func(context.Context) probe.Replica

	mu       sync.Mutex
	observer *health.Observer
	closed   bool
}

// connect returns nil while the replica knows no members.
func (c *ownCluster) connect(ctx context.Context) *health.Observer {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.observer != nil || c.closed {
		return c.observer
	}
	connected, err := client.New(client.Config{Endpoints: c.self(ctx).Members(), TLS: c.tls})
	if err != nil {
		return nil
	}
	c.observer = &health.Observer{Client: connected, TLS: c.tls, Replicas: func(ctx context.Context) probe.Replicas {
		self := c.self(ctx)
		if self.Err != nil {
			return probe.Replicas{self}
		}
		return probe.Take(ctx, connected, self.Members())
	}}
	return c.observer
}

func (c *ownCluster) observe(ctx context.Context) health.Observation {
	if observer := c.connect(ctx); observer != nil {
		return observer.Observe(ctx)
	}
	return health.Observation{Replicas: probe.Replicas{c.self(ctx)}, FeedsErr: client.ErrNotReady}
}

func (c *ownCluster) close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.closed = true
	if c.observer != nil {
		c.observer.Client.Close()
	}
}
