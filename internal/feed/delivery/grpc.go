package delivery

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/peer"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/proxy"
	"quarry.example/quarry/server/internal/feed/session"
	"quarry.example/quarry/server/internal/feed/source"
	"quarry.example/quarry/server/internal/serving/port"
)

// streamKeepAlive is the longest that a gRPC subscriber is left without a message.
const streamKeepAlive = 500 * time.Millisecond

// GrpcOptions let the log's bytes be sent as they are, and keep a connection within connectionBytes.
func GrpcOptions() []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.ForceServerCodecV2(port.RawCodec()),
		grpc.ReadBufferSize(narrowBytes), grpc.WriteBufferSize(4 * narrowBytes),
	}
}

// grpcSubscription is a subscriber over gRPC. Its credit is HTTP/2's: it has one send buffer in gRPC's queue at
// a time, with a message or a part of one, and holds nothing else while it waits for its link.
type grpcSubscription struct {
	*proxy.Proxy
	server *Service
	sender *session.Sender
	stream grpc.ServerStream
	window window
	queue  *permitQueue
	// release gives back all its memory.
	release func()
	// told is the last resolved timestamp sent, or the start.
	told region.Timestamp
	// sentAt is the time of the last message, and resumableAt of the last to carry a point to resume from.
	sentAt, resumableAt time.Time
}

// Subscribe implements quarryv1.FeedServiceServer.
func (s *Service) Subscribe(request *quarryv1.SubscribeRequest, stream quarryv1.FeedService_SubscribeServer) error {
	ctx, from := stream.Context(), new(session.Sender)
	remove, err := s.addStream(ctx, from)
	if err != nil {
		return err
	}
	remove = sync.OnceFunc(remove)
	defer remove()
	if err := s.check(ctx, request); err != nil {
		return err
	}
	wakeup := wake.NewSignal()
	sub, err := s.proxies.NewProxy(request, from, wakeup.Raise)
	if err != nil {
		return err
	}
	dismiss := sync.OnceFunc(sub.Dismiss)
	defer dismiss()
	if err := stream.Send(firstResponse(request)); err != nil {
		return err
	}
	g := &grpcSubscription{Proxy: sub, server: s, sender: from, stream: stream, window: windowOn(port.ConnOf(ctx)), told: region.Timestamp(request.GetAfter()), sentAt: time.Now()}
	g.queue, g.release = s.permits.join(from.Claimant), func() {
		dismiss()
		remove()
	}
	defer g.queue.leave()
	err = g.run(ctx, wakeup)
	// No refusal can be told within a message, so only a closed connection says to try again. A call that the client
	// has ended needs neither.
	if sub.InChange() && ctx.Err() == nil && refusal.Retryable(err) {
		port.Disconnect(ctx)
		<-ctx.Done()
	}
	return refusal.From(security.PeerOf(ctx).Limits.ScreenFeedEnd(err))
}

func firstResponse(request *quarryv1.SubscribeRequest) *quarryv1.SubscribeResponse {
	if request.GetContents() {
		return &quarryv1.SubscribeResponse{ContentsAt: request.GetAfter()}
	}
	return &quarryv1.SubscribeResponse{After: request.GetAfter()}
}

// addStream is addSender for a gRPC stream, and for its connection if it is the first on that.
func (s *Service) addStream(ctx context.Context, from *session.Sender) (remove func(), err error) {
	if !port.TryAdmit(ctx) {
		return nil, errNoDescriptor
	}
	if caller, ok := peer.FromContext(ctx); ok {
		from.Address = caller.Addr.String()
	}
	from.Limits, from.Claimant = security.PeerOf(ctx).Limits, security.PeerOf(ctx).Claimant()
	memory, conn := s.sessions.Memory.Of(from.Claimant), grpcConn{from.Address, from.Claimant}
	s.grpcMu.Lock()
	defer s.grpcMu.Unlock()
	removeSender, err := s.addSender(memory, streamBytes)
	if err != nil {
		return nil, err
	}
	if s.grpcStreams[conn] == 0 && !memory.TryAcquire(connectionBytes) {
		removeSender()
		return nil, session.ErrFull
	}
	s.grpcStreams[conn]++
	return func() {
		s.grpcMu.Lock()
		defer s.grpcMu.Unlock()
		removeSender()
		if s.grpcStreams[conn]--; s.grpcStreams[conn] == 0 {
			delete(s.grpcStreams, conn)
			memory.Release(connectionBytes)
		}
	}, nil
}

func (g *grpcSubscription) run(ctx context.Context, wakeup <-chan struct{}) error {
	pace, due := pacer{moment: rand.Float64()}, time.NewTimer(longestRound)
	defer due.Stop()
	place := g.server.joinGroup(&pace)
	defer place.leave()
	for wasEarly := false; ; {
		if !g.server.source.Healthy() {
			return source.ErrGivingWay
		}
		early := place.nextEarly(&pace)
		for more := true; more && ctx.Err() == nil; {
			var err error
			if more, err = g.step(ctx); err != nil {
				return err
			}
		}
		if pace.adjust(g.server.usualPeriod()); wasEarly {
			due.Reset(pace.period())
		} else {
			due.Reset(pace.wait(time.Now()))
		}
		select {
		case <-due.C:
			wasEarly = false
		case <-early:
			wasEarly = true
		case <-wakeup:
		case <-ctx.Done():
			return errStopping
		}
	}
}

// step sends the next message or part, if there is one, and waits until gRPC has written it.
func (g *grpcSubscription) step(ctx context.Context) (more bool, err error) {
	if !g.InChange() && g.server.shed(g.release) {
		return false, session.ErrFull
	}
	permit := g.awaitPermit(ctx)
	buffers := g.server.grpcBuffers
	buf := buffers.borrow()
	defer func() { buffers.giveBack(buf, err == nil) }()
	now, goesOn := time.Now(), g.InChange()
	m, more, err := g.Read((*buf)[:0:g.window.fit(cap(*buf))-feedwire.ResolvedBytes], now)
	if permit.end(); err != nil || goesOn && len(m.Changes) == 0 {
		return more, err
	}
	if *buf = (*buf)[:len(m.Changes)]; goesOn {
		return true, g.send(ctx, *buf, &port.Part{})
	} else if m.Part {
		return true, g.send(ctx, *buf, &port.Part{First: true, Length: feedwire.ChangeBytes(*buf)})
	}
	if m.Resolved != 0 {
		*buf, g.told = feedwire.AppendResolved(*buf, m.Resolved), m.Resolved
	}
	if len(*buf) == 0 && now.Before(g.keepAliveAt()) {
		return more, nil
	}
	// While resolvedEvery holds a timestamp back, retention can pass the last one told.
	if floor := g.Resumable(); m.Resolved == 0 && floor > g.told && now.Sub(g.resumableAt) >= streamKeepAlive/2 {
		*buf, g.resumableAt = feedwire.AppendAfter(*buf, floor), now
	}
	return more, g.send(ctx, *buf, nil)
}

func (g *grpcSubscription) keepAliveAt() time.Time {
	return g.sentAt.Add(streamKeepAlive - longestRound)
}

// awaitPermit waits for a permit if the stream is catching up, but not past the time for a keep-alive.
func (g *grpcSubscription) awaitPermit(ctx context.Context) permit {
	patience := time.Until(g.keepAliveAt())
	if !g.CatchingUp() || patience <= 0 {
		return permit{}
	}
	select {
	case <-g.queue.free:
		return permit{g.server.permits}
	case <-g.queue.turn:
		return permit{g.server.permits}
	case <-time.After(patience):
	case <-ctx.Done():
	}
	return permit{}
}

// send sends what is in a send buffer, as a part of a message unless that is nil.
func (g *grpcSubscription) send(ctx context.Context, data []byte, part *port.Part) error {
	g.sender.BlockedSince.Store(time.Now().UnixNano())
	defer func() {
		g.sender.BlockedSince.Store(0)
		g.sentAt = time.Now()
	}()
	// A message cannot be cut any more, but the next will fit.
	g.window.take(len(data))
	written := make(writtenSignal, 1)
	encoded := mem.BufferSlice{mem.NewBuffer(&data, written)}
	var message any = encoded
	if part != nil {
		part.Data = encoded
		message = *part
	}
	if err := g.stream.SendMsg(message); err != nil {
		return err
	}
	select {
	case <-written:
		return nil
	case <-ctx.Done():
		return errStopping
	}
}

// writtenSignal is the mem.BufferPool to which gRPC returns a buffer once it is written. It does not
// return one of 1 KiB or less, but a send buffer is longer.
type writtenSignal chan struct{}

func (w writtenSignal) Get(length int) *[]byte { return new(make([]byte, length)) }
func (w writtenSignal) Put(*[]byte)            { w <- struct{}{} }
