package storehost

import (
	"context"
	"time"

	"google.golang.org/grpc"

	"quarry.example/quarry/server/internal/sim/simpb"
	"quarry.example/quarry/server/internal/sim/storeclient"
)

const (
	// quickCallTimeout is how long a host may be silent before a task that needs it is retried.
	quickCallTimeout = 500 * time.Millisecond
	// slowCallTimeout bounds one try of a call that may wait for a disk, or that is costly to give up.
	slowCallTimeout = 5 * time.Second
)

// ServerOptions are for a host's port. Its calls are many and small, so it keeps goroutines for them.
var ServerOptions = []grpc.ServerOption{
	grpc.StaticStreamWindowSize(storeclient.Window), grpc.StaticConnWindowSize(storeclient.Window), grpc.NumStreamWorkers(32),
}

// peers reaches the other hosts, for as long as ctx lasts.
type peers struct {
	ctx    context.Context
	client *storeclient.Client
}

// call makes one call to a store's host. It is called without the lock.
func call[Request, Response any](p *peers, store uint64, timeout time.Duration,
	method func(simpb.SimHostServiceClient, context.Context, Request, ...grpc.CallOption) (Response, error), request Request,
) (response Response, err error) {
	ctx, cancel := context.WithTimeout(p.ctx, timeout)
	defer cancel()
	err = p.client.Call(ctx, store, func(conn grpc.ClientConnInterface) (err error) {
		response, err = method(simpb.NewSimHostServiceClient(conn), ctx, request)
		return err
	})
	return response, err
}
