package storehost

import (
	"context"
	"crypto/tls"
	"sync"
	"time"

	"google.golang.org/grpc"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/port"
	"quarry.example/quarry/internal/refusal"
)

// relistGap is the least time between two readings of the store registry.
const relistGap = time.Second

// peers finds other hosts through the addresses that their stores registered, and keeps one
// connection to each host that has been called.
type peers struct {
	client *client.Client
	tls    *tls.Config

	mu        sync.Mutex
	addresses map[uint64]string
	conns     map[string]*grpc.ClientConn
	listed    time.Time
}

func newPeers(c *client.Client, tlsConfig *tls.Config) *peers {
	return &peers{client: c, tls: tlsConfig, addresses: map[uint64]string{}, conns: map[string]*grpc.ClientConn{}}
}

// call makes a call to a store's host.
func call[Request, Response any](ctx context.Context, p *peers, store uint64,
	method func(quarryv1.SimHostServiceClient, context.Context, Request, ...grpc.CallOption) (Response, error), request Request,
) (response Response, err error) {
	conn, err := p.connection(store)
	if err == nil {
		response, err = method(quarryv1.NewSimHostServiceClient(conn), ctx, request)
	}
	// A host that is merely busy says Overloaded. One that cannot be reached may have a new address.
	if err != nil && refusal.From(err).Reason == refusal.Unavailable {
		p.relist(ctx)
	}
	return response, err
}

func (p *peers) connection(store uint64) (conn *grpc.ClientConn, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	address := p.addresses[store]
	if address == "" {
		return nil, refusal.Unavailable.Because("store %d has not registered", store)
	}
	if conn = p.conns[address]; conn == nil {
		if conn, err = port.DialGRPC(address, p.tls); err == nil {
			p.conns[address] = conn
		}
	}
	return conn, err
}

// relist reads the registry, unless that was done lately. A failure leaves the old addresses.
func (p *peers) relist(ctx context.Context) {
	p.mu.Lock()
	due := time.Since(p.listed) >= relistGap
	if due {
		p.listed = time.Now()
	}
	p.mu.Unlock()
	if !due {
		return
	}
	stores, _ := p.client.Stores(ctx)
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, s := range stores {
		p.addresses[s.ID] = s.Address
	}
}

func (p *peers) close() {
	for _, conn := range p.conns {
		_ = conn.Close()
	}
}
