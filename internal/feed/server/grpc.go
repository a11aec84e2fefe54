package server

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/peer"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/feed/feedwire"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/server/internal/feed/changelog"
	"quarry.example/quarry/server/internal/transport/port"
)

const (
	// streamKeepAlive is the longest that a gRPC subscriber is left without a message.
	streamKeepAlive = 500 * time.Millisecond
	// partBytes is how much of a large change a subscriber must take to show that it has not stalled.
	partBytes = 64 << 10
)

// grpcOptions let the log's bytes be sent as they are, and keep a connection within connectionBytes.
func grpcOptions() []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.ForceServerCodecV2(encodedCodec{encoding.GetCodecV2(proto.Name)}),
		grpc.ReadBufferSize(narrowBytes), grpc.WriteBufferSize(4 * narrowBytes),
	}
}

// encodedCodec is gRPC's codec for protobuf, which also takes a message that is already encoded.
type encodedCodec struct{ encoding.CodecV2 }

func (c encodedCodec) Marshal(message any) (mem.BufferSlice, error) {
	if encoded, ok := message.(mem.BufferSlice); ok {
		return encoded, nil
	}
	return c.CodecV2.Marshal(message)
}

// grpcSubscription is a subscriber over gRPC. Its credit is HTTP/2's: it has one message in gRPC's queue at
// a time, which is therefore in memory that is accounted for.
type grpcSubscription struct {
	*subscriber
	stream grpc.ServerStream
	// sentAt is the time of the last message, and resumableAt of the last to carry a point to resume from.
	sentAt, resumableAt time.Time
	// begun says that the session has taken a step, and so knows whether it is catching up.
	begun bool
	// refused is the size of the block for which the last step had no room, or 0. booked is room for
	// it, or nil, while its page is read again.
	refused int64
	booked  *holding
}

// Subscribe implements quarryv1.FeedServiceServer.
func (s *Server) Subscribe(request *quarryv1.SubscribeRequest, stream quarryv1.FeedService_SubscribeServer) error {
	ctx, from := stream.Context(), new(sender)
	if caller, ok := peer.FromContext(ctx); ok {
		from.address = caller.Addr.String()
	}
	if !port.TryAdmit(ctx) {
		return errNoDescriptor
	}
	remove, err := s.addStream(from.address)
	if err != nil {
		return err
	}
	defer remove()
	wakeup := wake.NewSignal()
	sub, err := s.admit(ctx, request, from, func() { wakeup.Raise() })
	if err != nil {
		return err
	}
	defer s.dismiss(sub)
	first := &quarryv1.SubscribeResponse{After: uint64(sub.floor)}
	if request.GetContents() {
		first = &quarryv1.SubscribeResponse{ContentsAt: uint64(sub.floor)}
	}
	if err := stream.Send(first); err != nil {
		return err
	}
	g := &grpcSubscription{subscriber: sub, stream: stream, sentAt: time.Now()}
	defer g.unbook()
	return refusal.From(g.run(ctx, wakeup))
}

// addStream is addSender for a gRPC stream, and for its connection if it is the first on that.
func (s *Server) addStream(address string) (remove func(), err error) {
	s.grpcMu.Lock()
	defer s.grpcMu.Unlock()
	removeSender, err := s.addSender(streamBytes)
	if err != nil {
		return nil, err
	}
	if s.grpcStreams[address] == 0 && !s.memory.subscribers.TryAcquire(connectionBytes) {
		removeSender()
		return nil, errFull
	}
	s.grpcStreams[address]++
	return func() {
		s.grpcMu.Lock()
		defer s.grpcMu.Unlock()
		removeSender()
		if s.grpcStreams[address]--; s.grpcStreams[address] == 0 {
			delete(s.grpcStreams, address)
			s.memory.subscribers.Release(connectionBytes)
		}
	}, nil
}

func (g *grpcSubscription) run(ctx context.Context, wakeup <-chan struct{}) error {
	pace, due := pacer{moment: rand.Float64()}, time.NewTimer(longestRound)
	defer due.Stop()
	for {
		if !g.server.source.healthy() {
			return errGivingWay
		}
		for more := true; more && ctx.Err() == nil; {
			var err error
			if more, err = g.step(ctx); err != nil {
				return err
			}
		}
		if g.stranded(time.Now()) {
			return errStranded
		}
		pace.adjust(g.server.usualPeriod())
		due.Reset(pace.wait(time.Now()))
		select {
		case <-due.C:
		case <-wakeup:
		case <-ctx.Done():
			return errStopping
		}
	}
}

// step sends the next message, if there is one, and waits until gRPC has written it.
func (g *grpcSubscription) step(ctx context.Context) (more bool, err error) {
	turn := g.awaitTurn(ctx)
	buffers := g.server.memory.grpc
	buf := buffers.borrow()
	defer func() { buffers.giveBack(buf, err == nil) }()
	// gRPC gives up a queued message only with its connection. So those who catch up wait for each
	// other, and only live ones, who must not wait, cut off whoever has stalled for a moment.
	pins, pinned := g.server.pins, (*pin)(nil)
	batch := changelog.Batch{Changes: (*buf)[: 0 : cap(*buf)-feedwire.ResolvedBytes], Pin: func(block *changelog.Block, _ []byte) bool {
		if g.catchingUp() || !g.begun {
			pins = g.server.patientPins
		}
		g.unbook()
		if pinned = pins.pin(block, func() { port.Disconnect(ctx) }); pinned == nil {
			g.refused = int64(block.Size())
		}
		return pinned != nil
	}}
	if g.refused == 0 || !g.lostPage() || g.book() {
		g.refused = 0
		more, err = g.produce(&batch)
	}
	turn.end()
	g.begun = true
	if err != nil {
		return false, err
	}
	now := time.Now()
	*buf = (*buf)[:len(batch.Changes)]
	if resolved := g.resolve(now); resolved != 0 {
		*buf = feedwire.AppendResolved(*buf, resolved)
	}
	if pinned != nil {
		defer pinned.release()
		err = g.send(ctx, append(slices.Collect(slices.Chunk(batch.Large, partBytes)), *buf), pinned.touch)
		g.movedAt = time.Now()
		return !pins.memory.contended(), err
	}
	if len(*buf) == 0 && now.Before(g.keepAliveAt()) {
		return more, nil
	}
	// While resolvedEvery holds a timestamp back, retention can pass the last one told.
	if g.told != 0 && g.floor > g.told && now.Sub(g.resumableAt) >= streamKeepAlive/2 {
		*buf, g.resumableAt = feedwire.AppendAfter(*buf, g.floor), now
	}
	return more, g.send(ctx, [][]byte{*buf}, func() {})
}

// book sets room aside for the block that was refused. Without that its page would be read, and dropped,
// again and again while the stream waits. If the store takes long, the room goes to others.
func (g *grpcSubscription) book() bool {
	memory := g.server.patientPins.memory
	if g.booked = memory.reserve(g.refused); g.booked != nil {
		memory.keep(g.booked, g.refused, func() {})
	}
	return g.booked != nil
}

func (g *grpcSubscription) unbook() {
	if g.booked != nil {
		g.server.patientPins.memory.release(g.booked)
		g.booked = nil
	}
}

func (g *grpcSubscription) keepAliveAt() time.Time {
	return g.sentAt.Add(streamKeepAlive - longestRound)
}

// awaitTurn waits for a turn if the stream is catching up, but not past the time for a keep-alive.
func (g *grpcSubscription) awaitTurn(ctx context.Context) turn {
	patience := time.Until(g.keepAliveAt())
	if !g.catchingUp() || patience <= 0 {
		return turn{}
	}
	select {
	case <-g.server.turns:
		return turn{g.server.turns}
	case <-time.After(patience):
	case <-ctx.Done():
	}
	return turn{}
}

// send sends one message, and calls progress as each part of it is written.
func (g *grpcSubscription) send(ctx context.Context, parts [][]byte, progress func()) error {
	g.sender.blockedSince.Store(time.Now().UnixNano())
	defer func() {
		g.sender.blockedSince.Store(0)
		g.sentAt = time.Now()
	}()
	message, written, watched := make(mem.BufferSlice, len(parts)), make(writtenParts, len(parts)), 0
	for i := range parts {
		if message[i] = mem.NewBuffer(&parts[i], written); !mem.IsBelowBufferPoolingThreshold(cap(parts[i])) {
			watched++
		}
	}
	if err := g.stream.SendMsg(message); err != nil {
		return err
	}
	for range watched {
		select {
		case <-written:
			progress()
		case <-ctx.Done():
			return errStopping
		}
	}
	return nil
}

// writtenParts is the mem.BufferPool to which gRPC returns each part of a message once it is written.
type writtenParts chan struct{}

func (w writtenParts) Get(length int) *[]byte { return new(make([]byte, length)) }
func (w writtenParts) Put(*[]byte)            { w <- struct{}{} }
