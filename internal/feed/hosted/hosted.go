// Package hosted bounds the subscriptions that a feed server makes with the Go client on its callers' behalf: those over HTTP,
// and those with previous values over gRPC.
//
// Such a stream holds each batch until its consumer has taken it. A long one needs room, which they share in order of arrival.
// While any waits for that, one that has room and whose consumer takes nothing is ended, so that stalled consumers delay the others only briefly.
package hosted

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/changefeed/room"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/wake"
)

const (
	// MaxStreams is how many a feed server has.
	MaxStreams = 128
	// While others wait, a stream keeps its room for stallPatience of one write, and for longPatience in all.
	stallPatience, longPatience = time.Second, time.Minute
)

// ErrStalled ends a stream whose room is needed.
var ErrStalled = refusal.Overloaded.Because("this stream was too slow with a long value, and others need its memory")

// Host is safe for concurrent use.
type Host struct {
	// Client is the feed server's own.
	Client    *client.Client
	room      *semaphore.Weighted
	roomBytes int64

	mu      sync.Mutex
	streams map[*Stream]struct{}
	// held counts each holder's streams.
	held map[string]int
}

// New returns a host whose streams have so many bytes of room between them.
func New(c *client.Client, roomBytes int64) *Host {
	return &Host{Client: c, room: semaphore.NewWeighted(roomBytes), roomBytes: roomBytes, streams: map[*Stream]struct{}{}, held: map[string]int{}}
}

// Stream is one caller's. It must be closed.
type Stream struct {
	host   *Host
	holder string
	end    context.CancelCauseFunc

	// The host's lock guards the rest. bytes is its room, which it got at enteredAt. writingSince is zero between writes.
	bytes                   int64
	enteredAt, writingSince time.Time
}

// Admit returns a stream, and the context to subscribe with, which may end with ErrStalled. A holder takes no more streams than it leaves for others.
func (h *Host) Admit(ctx context.Context, holder string) (context.Context, *Stream, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if free := MaxStreams - len(h.streams); free == 0 || holder != "" && h.held[holder] >= free {
		return nil, nil, refusal.Overloaded.Because("this feed server has no room for another of this caller's streams over HTTP, or with previous values: try another server")
	}
	s := &Stream{host: h, holder: holder}
	ctx, s.end = context.WithCancelCause(ctx)
	h.streams[s] = struct{}{}
	h.held[holder]++
	return room.With(ctx, s), s, nil
}

// Close gives up its place and its room.
func (s *Stream) Close() {
	s.end(context.Canceled)
	s.Leave()
	h := s.host
	h.mu.Lock()
	defer h.mu.Unlock()
	delete(h.streams, s)
	if h.held[s.holder]--; h.held[s.holder] == 0 {
		delete(h.held, s.holder)
	}
}

// Writing comes before each short write to the consumer, and Written after it.
func (s *Stream) Writing() { s.setWriting(time.Now()) }

// Written ends what Writing began.
func (s *Stream) Written() { s.setWriting(time.Time{}) }

func (s *Stream) setWriting(since time.Time) {
	s.host.mu.Lock()
	defer s.host.mu.Unlock()
	s.writingSince = since
}

// Enter implements room.Room.
func (s *Stream) Enter(ctx context.Context, bytes int) error {
	h, wanted := s.host, min(int64(bytes), s.host.roomBytes)
	// Only the stream's own goroutine changes bytes.
	if s.bytes > 0 {
		return nil
	}
	if !h.room.TryAcquire(wanted) {
		waiting, stop := context.WithCancel(ctx)
		defer stop()
		go h.endStalled(waiting)
		if h.room.Acquire(ctx, wanted) != nil {
			return context.Cause(ctx)
		}
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	s.bytes, s.enteredAt = wanted, time.Now()
	return nil
}

// Leave implements room.Room.
func (s *Stream) Leave() {
	if s.bytes > 0 {
		s.host.mu.Lock()
		defer s.host.mu.Unlock()
		s.host.room.Release(s.bytes)
		s.bytes = 0
	}
}

// endStalled runs for as long as a stream waits.
func (h *Host) endStalled(waiting context.Context) {
	for wake.Sleep(waiting, stallPatience/4) {
		h.mu.Lock()
		for s := range h.streams {
			stalled := !s.writingSince.IsZero() && time.Since(s.writingSince) > stallPatience
			if s.bytes > 0 && (stalled || time.Since(s.enteredAt) > longPatience) {
				s.end(ErrStalled)
			}
		}
		h.mu.Unlock()
	}
}
