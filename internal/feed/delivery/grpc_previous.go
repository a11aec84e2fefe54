package delivery

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/changefeed/room"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/hosted"
	"quarry.example/quarry/server/internal/feed/session"
	"quarry.example/quarry/server/internal/serving/port"
)

// pieceBytes is how much of a message with previous values is given to gRPC at once.
const pieceBytes = 32 << 10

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
	err = p.write(ctx, firstResponse(p.request))
	alive, stop := context.WithCancel(ctx)
	var keeping sync.WaitGroup
	keeping.Go(func() { p.keepAlive(alive) })
	defer keeping.Wait()
	defer stop()
	for err == nil {
		var batch client.Batch
		if batch, err = feed.Next(); err == nil {
			err = p.pass(ctx, batch, every)
		}
	}
	return err
}

// pass sends a batch, in messages that are short or have one change.
func (p *previousStream) pass(ctx context.Context, batch client.Batch, every time.Duration) error {
	response, size := new(quarryv1.SubscribeResponse), 0
	for _, c := range batch.Changes {
		if size += c.Size(); size > room.ShortBytes && len(response.GetChanges()) > 0 {
			if err := p.write(ctx, response); err != nil {
				return err
			}
			response.Changes, size = nil, c.Size()
		}
		response.Changes = append(response.Changes, &quarryv1.Change{
			Timestamp: uint64(c.Timestamp), Key: c.Key, Value: c.Value, Deleted: c.Deleted,
			Before: &quarryv1.Before{Value: c.Before.Value, Existed: c.Before.Existed, Contents: c.Before.Contents},
		})
	}
	switch {
	case batch.Resolved == 0:
	case time.Since(p.resolvedAt) < every:
		response.After = uint64(batch.Resolved)
	default:
		response.Resolved, p.resolvedAt = uint64(batch.Resolved), time.Now()
	}
	return p.write(ctx, response)
}

func (p *previousStream) keepAlive(ctx context.Context) {
	for wake.Sleep(ctx, streamKeepAlive/5) {
		p.mu.Lock()
		silent := time.Since(p.sentAt) > streamKeepAlive/2
		p.mu.Unlock()
		if silent {
			_ = p.write(ctx, new(quarryv1.SubscribeResponse)) // The next batch fails too.
		}
	}
}

// write sends a message piece by piece, so that it knows how far the subscriber has got, and leaves little behind in gRPC.
func (p *previousStream) write(ctx context.Context, response *quarryv1.SubscribeResponse) error {
	encoded, err := proto.Marshal(response)
	p.mu.Lock()
	defer p.mu.Unlock()
	if err != nil || ctx.Err() != nil {
		return cmp.Or(err, context.Cause(ctx))
	}
	p.piece = slices.Grow(p.piece[:0], pieceBytes)
	for part := (port.Part{First: true, Length: len(encoded)}); part.First || len(encoded) > 0; part = (port.Part{}) {
		n := min(len(encoded), pieceBytes)
		p.piece, encoded = append(p.piece[:0], encoded[:n]...), encoded[n:]
		p.guest.Writing()
		err := p.send(ctx, p.piece, &part)
		if p.guest.Written(); err != nil {
			p.torn = p.torn || len(encoded) > 0
			p.piece = nil // gRPC may still read it.
			return cmp.Or(context.Cause(ctx), err)
		}
	}
	return nil
}
