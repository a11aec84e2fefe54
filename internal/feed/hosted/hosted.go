// Package hosted bounds the subscriptions that a feed server makes with the Go client on its callers' behalf: those over HTTP,
// and those with previous values over gRPC.
//
// Such a stream holds each batch until its consumer has taken it. Long values go on a shelf, so no stream ever waits for another.
package hosted

import (
	"context"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/changefeed/shelf"
	"quarry.example/quarry/internal/transport/refusal"
)

const (
	// MaxStreams is how many a feed server has.
	MaxStreams = 128
	// stillReviews is for how many reviews in a row a stream may stand still on a server that is in trouble.
	stillReviews = 3
)

// Host is safe for concurrent use.
type Host struct {
	// Client is the feed server's own.
	Client *client.Client
	dir    string
	memory *semaphore.Weighted

	mu      sync.Mutex
	streams map[*Stream]struct{}
	// held counts each holder's streams.
	held map[string]int
}

// New returns a host whose streams' long values have so many bytes of memory between them, and otherwise files in dir.
func New(c *client.Client, dir string, bytes int64) *Host {
	return &Host{Client: c, dir: dir, memory: semaphore.NewWeighted(bytes), streams: map[*Stream]struct{}{}, held: map[string]int{}}
}

// Stream is one caller's. The goroutine that reads its subscription must close it.
type Stream struct {
	// Shelf opens the values of its batches.
	Shelf  *shelf.Shelf
	host   *Host
	holder string
	end    context.CancelCauseFunc
	// steps is odd while its consumer is given a batch.
	steps atomic.Uint64

	// The host's lock guards the rest. It has stood at mark for still reviews.
	mark  uint64
	still int
}

// Admit returns a stream, and the context to subscribe with. A holder takes no more streams than it leaves for others.
func (h *Host) Admit(ctx context.Context, holder string) (context.Context, *Stream, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if free := MaxStreams - len(h.streams); free == 0 || holder != "" && h.held[holder] >= free {
		return nil, nil, refusal.Overloaded.Because("this feed server has no room for another of this caller's streams over HTTP, or with previous values: try another server")
	}
	s := &Stream{Shelf: shelf.New(h.dir, h.memory), host: h, holder: holder}
	ctx, s.end = context.WithCancelCause(ctx)
	h.streams[s] = struct{}{}
	h.held[holder]++
	return shelf.With(ctx, s.Shelf), s, nil
}

// Pass gives each batch that next returns to send, until either fails.
func (s *Stream) Pass(next func() (client.Batch, error), send func(*client.Batch) error) error {
	for {
		batch, err := next()
		if err != nil {
			return err
		}
		s.steps.Add(1)
		if err := send(&batch); err != nil {
			return err
		}
		s.steps.Add(1)
	}
}

// Close gives up its place and its values.
func (s *Stream) Close() {
	s.end(context.Canceled)
	s.Shelf.Close()
	h := s.host
	h.mu.Lock()
	defer h.mu.Unlock()
	delete(h.streams, s)
	if h.held[s.holder]--; h.held[s.holder] == 0 {
		delete(h.held, s.holder)
	}
}

// Review should be called about once a second, with the reason why another server may serve better, if there is one.
// While that lasts, it ends the streams that have themselves stood still, whose client would try this server again for ever.
func (h *Host) Review(trouble error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for s := range h.streams {
		steps := s.steps.Load()
		mark := steps + s.Shelf.Received()
		if s.still++; trouble == nil || steps%2 == 1 || mark != s.mark {
			s.mark, s.still = mark, 0
		} else if s.still >= stillReviews {
			s.end(trouble)
		}
	}
}
