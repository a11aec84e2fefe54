package storehost

import (
	"context"
	"time"

	"google.golang.org/grpc"

	"quarry.example/quarry/server/internal/sim/simpb"
	"quarry.example/quarry/server/internal/sim/storeclient"
)

const (
	// quickCall is how long a host may be silent before work that needs it is drawn again.
	quickCall = 500 * time.Millisecond
	// slowCall bounds one try of a call that may wait for a disk, or that is costly to give up.
	slowCall = 5 * time.Second
)

// ServerOptions are for a host's port. Its calls are many and small, so it keeps goroutines for them.
var ServerOptions = []grpc.ServerOption{
	grpc.StaticStreamWindowSize(storeclient.Window), grpc.StaticConnWindowSize(storeclient.Window), grpc.NumStreamWorkers(32),
}

// call makes one call to a store's host.
func call[Request, Response any](h *Host, store uint64, timeout time.Duration,
	method func(simpb.SimHostServiceClient, context.Context, Request, ...grpc.CallOption) (Response, error), request Request,
) (response Response, err error) {
	ctx, cancel := context.WithTimeout(h.ctx, timeout)
	defer cancel()
	err = h.peers.Call(ctx, store, func(conn grpc.ClientConnInterface) (err error) {
		response, err = method(simpb.NewSimHostServiceClient(conn), ctx, request)
		return err
	})
	return response, err
}
