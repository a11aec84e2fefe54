package server

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/feed/feedwire"
	"quarry.example/quarry/internal/spoil"
	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

const (
	// upstreamSilence is how long a relay waits for a frozen upstream before it looks for another.
	upstreamSilence = time.Second
	// relayWindow is fixed, because gRPC's probing for a better one costs a ping a message.
	relayWindow = 8 << 20
)

var errSilent = errors.New("it has gone silent")

// follower is one connection to the feed server that this one relays from.
type follower struct {
	server *Server
	stream quarryv1.FeedService_RelayClient

	mu   sync.Mutex
	byID map[uint64]*span
}

// follow fills the log from another feed server until that fails.
func (s *Server) follow(ctx context.Context, address string, after region.Timestamp) error {
	conn, err := dial.GRPC(address, s.config.TLS, security.Feed, grpc.WithStaticStreamWindowSize(relayWindow), grpc.WithStaticConnWindowSize(relayWindow))
	if err != nil {
		return err
	}
	defer conn.Close()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watchdog := time.AfterFunc(upstreamSilence, func() { cancel(errSilent) })
	defer watchdog.Stop()
	both, bothCtx := errgroup.WithContext(ctx)
	f := &follower{server: s, byID: map[uint64]*span{}}
	if f.stream, err = quarryv1.NewFeedServiceClient(conn).Relay(bothCtx); err != nil {
		return err
	}
	both.Go(func() error { return f.sendRanges(bothCtx, after) })
	both.Go(func() error { return f.receive(watchdog) })
	if err = both.Wait(); ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// sendRanges keeps the upstream told of the ranges subscribed to here.
func (f *follower) sendRanges(ctx context.Context, after region.Timestamp) error {
	var known mirror[uint64]
	var lastID uint64
	for request := (&quarryv1.RelayRequest{After: uint64(after)}); ctx.Err() == nil; request = new(quarryv1.RelayRequest) {
		f.mu.Lock()
		known.sync(f.server.spans, func(sp *span) uint64 {
			lastID++
			f.byID[lastID] = sp
			request.Add = append(request.Add, &quarryv1.RelayRange{Id: lastID, Range: wire.RangeToProto(sp.keys)})
			return lastID
		}, func(id uint64) {
			delete(f.byID, id)
			request.Remove = append(request.Remove, id)
		})
		f.mu.Unlock()
		if err := f.send(request); err != nil {
			// The cause comes out of Recv.
			return nil
		}
		sleep(ctx, sealEvery)
	}
	return nil
}

// send leaves out an empty request, and splits one whose keys could pass the limit on a message.
func (f *follower) send(request *quarryv1.RelayRequest) error {
	const most = region.MaxMessageBytes / (4 * region.MaxKeyBytes)
	for request.GetAfter() != 0 || len(request.GetAdd())+len(request.GetRemove()) > 0 {
		now := min(len(request.GetAdd()), most)
		rest := &quarryv1.RelayRequest{Add: request.GetAdd()[now:]}
		request.Add = request.GetAdd()[:now]
		if err := f.stream.Send(request); err != nil {
			return err
		}
		request = rest
	}
	return nil
}

func (f *follower) receive(watchdog *time.Timer) error {
	var changes []region.Change
	for {
		response, err := f.stream.Recv()
		if err != nil {
			return err
		}
		watchdog.Reset(upstreamSilence)
		ids, resolved := response.GetRangeIds(), response.GetRangeResolved()
		if changes, err = feedwire.ReadChanges(spoil.Slice(changes), response.GetChanges()); err != nil || len(ids) != len(resolved) {
			return wire.ErrMalformed
		}
		if skippedTo := region.Timestamp(response.GetSkippedTo()); skippedTo != 0 {
			f.server.log.Skip(region.Range{}, skippedTo)
		}
		f.server.append(changes)
		f.server.log.Seal()
		f.server.spans.whole.raise(region.Timestamp(response.GetResolved()), 0)
		f.mu.Lock()
		for i, id := range ids {
			if sp := f.byID[id]; sp != nil {
				sp.raise(region.Timestamp(resolved[i]), 0)
			}
		}
		f.mu.Unlock()
		f.server.wakeRelays()
	}
}
