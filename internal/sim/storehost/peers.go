package storehost

import (
	"context"
	"crypto/tls"
	"sync"
	"time"

	"google.golang.org/grpc"

	"quarry.example/quarry/server/internal/sim/hostcall"
	"quarry.example/quarry/server/internal/sim/simpb"
	"quarry.example/quarry/server/internal/sim/storeclient"
)

const (
	// quickCallTimeout is how long a host may be silent before a task that needs it is retried.
	quickCallTimeout = 500 * time.Millisecond
	// slowCallTimeout bounds one try of a call that may wait for a disk, or that is costly to give up.
	slowCallTimeout = 5 * time.Second
)

// peers reaches the other hosts, for as long as ctx lasts.
type peers struct {
	ctx    context.Context
	client *storeclient.Client
	tls    *tls.Config

	mu        sync.Mutex
	byAddress map[string]simpb.SimHostServiceClient
}

func newPeers(ctx context.Context, cfg *Config) *peers {
	return &peers{ctx: ctx, client: storeclient.New(cfg.Client, cfg.TLS), tls: cfg.TLS, byAddress: map[string]simpb.SimHostServiceClient{}}
}

func (p *peers) at(address string) simpb.SimHostServiceClient {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.byAddress[address] == nil {
		p.byAddress[address] = simpb.NewSimHostServiceClient(hostcall.NewClient(p.ctx, address, p.tls))
	}
	return p.byAddress[address]
}

// call makes one call to a store's host. It is called without the lock.
func call[Request, Response any](p *peers, store uint64, timeout time.Duration,
	method func(simpb.SimHostServiceClient, context.Context, Request, ...grpc.CallOption) (Response, error), request Request,
) (response Response, err error) {
	ctx, cancel := context.WithTimeout(p.ctx, timeout)
	defer cancel()
	err = p.client.Call(ctx, store, func(address string) (err error) {
		response, err = method(p.at(address), ctx, request)
		return err
	})
	return response, err
}
