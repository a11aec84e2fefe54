package storeclient

import (
	"context"
	"crypto/tls"
	"errors"
	"sync"
	"time"

	"google.golang.org/grpc"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
)

// Label marks a store in the registry as a simulated one. Its value is the index of the store's host.
const Label = "simulated_on_host"

// relistGap is the least time between two readings of the store registry.
const relistGap = time.Second

// Client finds stores through the addresses that they registered, and keeps one connection to each
// address that has been written to.
type Client struct {
	cluster *client.Client
	tls     *tls.Config

	mu     sync.Mutex
	stores map[uint64]client.Store
	conns  map[string]*grpc.ClientConn
	listed time.Time
}

// New returns a Client, which must be closed. With a nil tlsConfig, connections are plain TCP.
func New(cluster *client.Client, tlsConfig *tls.Config) *Client {
	return &Client{cluster: cluster, tls: tlsConfig, stores: map[uint64]client.Store{}, conns: map[string]*grpc.ClientConn{}}
}

// Close ends every call.
func (c *Client) Close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, conn := range c.conns {
		_ = conn.Close()
	}
}

// Call makes one call to a store's address. The error is a refusal.
func (c *Client) Call(ctx context.Context, store uint64, call func(address string) error) error {
	if c.address(store) == "" {
		c.Relist(ctx)
	}
	address := c.address(store)
	if address == "" {
		return refusal.Unavailable.Because("store %d has not registered", store)
	}
	err := call(address)
	if err == nil {
		return nil
	}
	// A store that cannot be reached may have a new address.
	if err = refusal.From(err); errors.Is(err, refusal.Unavailable) {
		c.Relist(ctx)
	}
	return err
}

func (c *Client) connection(address string) (conn *grpc.ClientConn, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	conn = c.conns[address]
	if conn == nil {
		if conn, err = dial.GRPC(address, c.tls, security.Store); err == nil {
			c.conns[address] = conn
		}
	}
	return conn, err
}

// Relist reads the registry, unless that was done lately. A failure leaves the old addresses. Call
// does it when it must.
func (c *Client) Relist(ctx context.Context) {
	c.mu.Lock()
	due := time.Since(c.listed) >= relistGap
	if due {
		c.listed = time.Now()
	}
	c.mu.Unlock()
	if due {
		c.list(ctx)
	}
}

// hasMoved reads the registry now, and reports whether it gives a store another address than before.
func (c *Client) hasMoved(ctx context.Context, store uint64) bool {
	before := c.address(store)
	c.list(ctx)
	return c.address(store) != before
}

func (c *Client) address(store uint64) string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.stores[store].Address
}

// isReal reports whether a store was last listed without Label.
func (c *Client) isReal(store uint64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	s, listed := c.stores[store]
	return listed && s.Labels[Label] == ""
}

func (c *Client) list(ctx context.Context) {
	stores, _ := c.cluster.Stores(ctx)
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, s := range stores {
		c.stores[s.ID] = s
	}
}
