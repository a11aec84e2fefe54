package delivery

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/changefeed/shelf"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/hosted"
	"quarry.example/quarry/server/internal/feed/session"
	"quarry.example/quarry/server/internal/serving/port"
)

// SubscribeWithPrevious implements quarryv1.FeedServiceServer. It runs the Go client, which knows how to ask for previous values.
func (s *Service) SubscribeWithPrevious(request *quarryv1.SubscribeRequest, stream quarryv1.FeedService_SubscribeWithPreviousServer) error {
	ctx, caller := stream.Context(), security.PeerOf(stream.Context())
	if s.host == nil {
		return s.UnimplementedFeedServiceServer.SubscribeWithPrevious(request, stream)
	}
	from := new(session.Sender)
	remove, err := s.addStream(ctx, from)
	if err != nil {
		return err
	}
	defer remove()
	if err := s.check(ctx, request); err != nil {
		return err
	}
	ctx, guest, err := s.host.Admit(ctx, caller.Holder())
	if err != nil {
		return err
	}
	defer guest.Close()
	out := &previousStream{grpcSubscription: grpcSubscription{sender: from, stream: stream, window: windowOn(port.ConnOf(ctx))}, guest: guest, request: request}
	err = out.run(ctx, s.host.Client)
	if out.torn && stream.Context().Err() == nil {
		port.Disconnect(ctx)
	}
	return refusal.From(caller.Limits.ScreenFeedEnd(err))
}

// previousStream is a subscriber with previous values over gRPC.
type previousStream struct {
	guest   *hosted.Stream
	request *quarryv1.SubscribeRequest
	// resolvedAt is when told was last sent as a resolved timestamp.
	resolvedAt time.Time

	mu sync.Mutex
	grpcSubscription
	piece []byte
	// torn says that a message was begun and not ended.
	torn bool
}

func (p *previousStream) run(ctx context.Context, c *client.Client) error {
	every := time.Duration(p.request.GetResolvedEveryMillis()) * time.Millisecond
	feed, err := c.Subscribe(ctx, client.SubscribeOptions{
		Range: wire.RangeFromProto(p.request.GetRange()), After: region.Timestamp(p.request.GetAfter()), Contents: p.request.GetContents(),
		ContentsFrom: p.request.GetContentsFrom(), ResolvedEvery: min(every, streamKeepAlive), PreviousValues: true, ClusterID: c.ClusterID(),
	})
	if err != nil {
		return err
	}
	defer feed.Close()
	err = p.write(ctx, encode(firstResponse(p.request)))
	alive, stop := context.WithCancel(ctx)
	var keeping sync.WaitGroup
	keeping.Go(func() { p.keepAlive(alive) })
	defer keeping.Wait()
	defer stop()
	if err != nil {
		return err
	}
	return p.guest.Pass(feed.Next, func(batch *client.Batch) error { return p.pass(ctx, batch, every) })
}

// pass sends a batch, in messages that are short or have one change.
func (p *previousStream) pass(ctx context.Context, batch *client.Batch, every time.Duration) error {
	response, size := new(quarryv1.SubscribeResponse), 0
	for i := range batch.Changes {
		c := &batch.Changes[i]
		value, before := p.guest.Shelf.Open(c.Value), p.guest.Shelf.Open(c.Before.Value)
		// Only a value that is on the shelf differs in length from what stands for it.
		long := value.Length != len(c.Value) || before.Length != len(c.Before.Value)
		if size += c.Size(); (long || size > shelf.ShortBytes) && len(response.GetChanges()) > 0 {
			if err := p.write(ctx, encode(response)); err != nil {
				return err
			}
			response.Changes, size = nil, c.Size()
		}
		if !long {
			response.Changes = append(response.Changes, changeToProto(c, c.Value, c.Before.Value))
		} else if err := p.write(ctx, encodeLong(c, value, before)); err != nil {
			return err
		}
	}
	switch {
	case batch.Resolved == 0:
	case time.Since(p.resolvedAt) < every:
		response.After = uint64(batch.Resolved)
	default:
		response.Resolved, p.resolvedAt = uint64(batch.Resolved), time.Now()
	}
	return p.write(ctx, encode(response))
}

func (p *previousStream) keepAlive(ctx context.Context) {
	for wake.Sleep(ctx, streamKeepAlive/5) {
		p.mu.Lock()
		silent := time.Since(p.sentAt) > streamKeepAlive/2
		p.mu.Unlock()
		if silent {
			_ = p.write(ctx, nil) // The next batch fails too.
		}
	}
}

// write sends a message piece by piece, so that it leaves little behind in gRPC.
func (p *previousStream) write(ctx context.Context, message encoding) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if ctx.Err() != nil || p.torn {
		return cmp.Or(context.Cause(ctx), errStopping)
	}
	left := message.length()
	part := port.Part{First: true, Length: left}
	send := func(piece []byte) error {
		p.piece, left = append(slices.Grow(p.piece[:0], shelf.PieceBytes), piece...), left-len(piece)
		err := p.send(ctx, p.piece, &part)
		if part, p.torn = (port.Part{}), left > 0; err != nil {
			p.piece = nil // gRPC may still read it.
			return cmp.Or(context.Cause(ctx), err)
		}
		return nil
	}
	if left == 0 {
		return send(nil)
	}
	for _, stretch := range message {
		if err := stretch.EachPiece(send); err != nil {
			return err
		}
	}
	return nil
}
