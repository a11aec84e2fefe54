package server

import (
	"context"
	"slices"
	"sync"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/changelog"
)

// relayKeepAlive is the longest that a relaying server is left without a message.
const relayKeepAlive = 100 * time.Millisecond

// downstream is a feed server that relays from this one: a session over the whole keyspace, and the
// ranges of its subscribers.
type downstream struct {
	*session
	// told is the last resolved timestamp of the whole keyspace sent. The floor can be ahead of it,
	// since it starts from, and skips to, timestamps that no store has promised yet.
	told region.Timestamp
	buf  []byte

	mu     sync.Mutex
	ranges map[uint64]*relayedRange // nil once closed
}

type relayedRange struct {
	span *span
	// told is the last resolved timestamp sent, and next the one read before the step in progress.
	told, next region.Timestamp
}

// Relay implements quarryv1.FeedServiceServer.
func (s *Server) Relay(stream quarryv1.FeedService_RelayServer) error {
	request, err := stream.Recv()
	if err != nil {
		return err
	}
	d := &downstream{session: s.newSession(region.Range{}, region.Timestamp(request.GetAfter()), nil), ranges: map[uint64]*relayedRange{}}
	defer d.close()
	ctx, cancel := context.WithCancelCause(stream.Context())
	defer cancel(nil)
	// Recv returns when this handler does, so the goroutine cannot be waited for.
	go func() {
		err := d.update(request)
		for err == nil {
			if request, err = stream.Recv(); err == nil {
				err = d.update(request)
			}
		}
		cancel(err)
	}()

	news := make(chan struct{}, 1)
	defer s.signalRelay(news)()
	var lastSent time.Time
	for ctx.Err() == nil {
		told := d.told
		response, more, err := d.nextResponse()
		if err != nil {
			return refusal.From(err)
		}
		if len(response.GetChanges())+len(response.GetRangeIds()) > 0 || d.told > told || response.GetSkippedTo() != 0 ||
			time.Since(lastSent) >= relayKeepAlive {
			if err := stream.Send(response); err != nil {
				return err
			}
			lastSent = time.Now()
		}
		if !more {
			select {
			case <-news:
			case <-time.After(relayKeepAlive - time.Since(lastSent)):
			case <-ctx.Done():
			}
		}
	}
	return refusal.From(context.Cause(ctx))
}

// signalRelay has wakeRelays signal news, until stop is called.
func (s *Server) signalRelay(news chan struct{}) (stop func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.relays[news] = struct{}{}
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.relays, news)
	}
}

func (s *Server) wakeRelays() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for news := range s.relays {
		select {
		case news <- struct{}{}:
		default:
		}
	}
}

func (d *downstream) update(request *quarryv1.RelayRequest) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.ranges == nil {
		return context.Canceled
	}
	for _, id := range request.GetRemove() {
		d.remove(id)
	}
	for _, added := range request.GetAdd() {
		keys := wire.RangeFromProto(added.GetRange())
		if err := keys.Validate(); err != nil {
			return refusal.Invalid.If(err)
		}
		if len(d.ranges) >= maxRelayedRanges {
			return refusal.Overloaded.Because("a relay may follow %d ranges", maxRelayedRanges)
		}
		d.remove(added.GetId())
		d.ranges[added.GetId()] = &relayedRange{span: d.server.spans.acquire(keys)}
	}
	return nil
}

// maxRelayedRanges leaves room for a relay that others relay from.
const maxRelayedRanges = 1 << 20

func (d *downstream) remove(id uint64) {
	if r := d.ranges[id]; r != nil {
		d.server.spans.release(r.span)
		delete(d.ranges, id)
	}
}

func (d *downstream) close() {
	d.session.close()
	d.mu.Lock()
	defer d.mu.Unlock()
	for id := range d.ranges {
		d.remove(id)
	}
	d.ranges = nil
}

func (d *downstream) nextResponse() (response *quarryv1.RelayResponse, more bool, err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	whole := d.server.spans.resolved(d.span)
	for _, r := range d.ranges {
		r.next = region.Timestamp(r.span.resolved.Load())
	}
	// History waits for every open write, and would hold up all the relay's subscribers. Those that
	// need it can read their own ranges of it.
	var skippedTo region.Timestamp
	if d.buf == nil {
		d.buf = make([]byte, 0, 1<<20)
	}
	batch := changelog.Batch{Changes: d.buf, Pin: func(*changelog.Block, []byte) bool { return true }}
	progress := d.cursor.Read(&batch, d.floor)
	if d.floor = max(d.floor, min(whole, progress.Through)); progress.Base != 0 {
		d.floor, skippedTo = progress.Base, progress.Base
	}
	changes := slices.Concat(batch.Changes, batch.Large)
	d.told = max(d.told, min(whole, d.floor))
	response = &quarryv1.RelayResponse{Changes: changes, Resolved: uint64(d.told), SkippedTo: uint64(skippedTo)}
	for id, r := range d.ranges {
		if resolved := min(r.next, max(progress.Through, d.floor)); resolved > max(r.told, d.told) {
			r.told = resolved
			response.RangeIds, response.RangeResolved = append(response.RangeIds, id), append(response.RangeResolved, uint64(resolved))
		}
	}
	return response, progress.More && !progress.Blocked, nil
}
