package capture

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"github.com/cenkalti/backoff/v5"
	"golang.org/x/sync/errgroup"

	"quarry.example/quarry/internal/feed/storewire"
	"quarry.example/quarry/internal/spoil"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/feed/frontier"
)

const (
	// pingInterval is how long a store may be silent before it is asked for a sign of life. That is
	// how a connection to a machine that has restarted is found to be dead.
	pingInterval = time.Second
	// maxSilentPings is how many pings may go unanswered before the connection is given up.
	maxSilentPings = 15
	// maxRequestBytes is the most that may wait to be sent to one store. Past it, the link reconnects.
	maxRequestBytes = 256 << 20
	// turnBytes is about the most that one stream applies in a hold of the lock. Streams take turns,
	// so it bounds a hot store's share when all are behind.
	turnBytes = 64 << 10

	firstRetry, slowestRetry = 20 * time.Millisecond, 500 * time.Millisecond
)

// link keeps connecting to one store.
type link struct {
	capture *Capture
	store   uint64
	address string
	stop    context.CancelFunc
	// alive is signalled when the map shows that the store has reported.
	alive chan struct{}
}

// stream is one connection of a link.
type stream struct {
	capture *Capture
	conn    net.Conn
	source  *frontier.Source
	// requests is signalled when the source has some.
	requests chan struct{}
	// heard is set by each read and cleared by each ping interval. greeted is set by the first event.
	heard   atomic.Bool
	greeted bool
}

func newBackoff() *backoff.ExponentialBackOff {
	return &backoff.ExponentialBackOff{InitialInterval: firstRetry, MaxInterval: slowestRetry, Multiplier: 2, RandomizationFactor: 0.2}
}

// run returns nil when ctx ends, and an error only if the capture cannot go on.
func (l *link) run(ctx context.Context) error {
	retry, exact, complained := newBackoff(), false, false
	for {
		began := time.Now()
		s, err := l.connect(ctx, exact)
		if err == nil {
			err = s.run(ctx)
		}
		expired := errors.Is(err, refusal.Expired)
		switch {
		case ctx.Err() != nil:
			return nil
		case expired && s.source.Exact():
			return fmt.Errorf("store %d: %w", l.store, err)
		case s != nil && s.greeted && time.Since(began) > slowestRetry:
			retry, complained = newBackoff(), false
		}
		if !complained {
			l.capture.config.Logger.Info("lost a store, and will keep trying", "store", l.store, "address", l.address, "cause", err)
		}
		exact, complained = expired, true
		if !pause(ctx, firstRetry, nil) || !pause(ctx, retry.NextBackOff(), l.alive) {
			return nil
		}
	}
}

func (l *link) connect(ctx context.Context, exact bool) (*stream, error) {
	c := l.capture
	conn, err := dialStore(ctx, c.config.Cluster, c.config.TLS, l.store, l.address)
	if err != nil {
		return nil, err
	}
	s := &stream{capture: c, conn: conn, requests: make(chan struct{}, 1)}
	c.mu.Lock()
	defer c.mu.Unlock()
	s.source = c.frontier.Connect(l.store, exact, func() { signal(s.requests) })
	return s, nil
}

func (s *stream) run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, func() { _ = s.conn.Close() })
	signal(s.requests)
	group.Go(s.read)
	group.Go(func() error { return s.write(ctx) })
	err := group.Wait()

	s.capture.mu.Lock()
	defer s.capture.mu.Unlock()
	s.source.Disconnect()
	return err
}

func (s *stream) read() error {
	reader := wire.NewFrameReader(s.conn)
	reader.BacklogBytes = turnBytes
	var event storewire.Message
	for {
		frames, err := reader.Next()
		if err != nil {
			return err
		}
		s.heard.Store(true)
		if err := s.apply(frames, &event); err != nil {
			return err
		}
		s.greeted = true
	}
}

// apply passes frames to the frontier, and the changes among them on, in one hold of the lock.
func (s *stream) apply(frames []wire.Frame, event *storewire.Message) error {
	c := s.capture
	c.mu.Lock()
	defer c.mu.Unlock()
	defer c.deliver()
	c.moved = true
	for _, frame := range frames {
		if err := event.Decode(frame); err != nil {
			return err
		}
		if err := c.frontier.Apply(s.source, event); err != nil {
			return err
		}
	}
	if waiting := s.source.Waiting(); waiting > maxRequestBytes {
		return fmt.Errorf("the store has left %d bytes of requests unread", waiting)
	}
	return nil
}

func (c *Capture) deliver() {
	if len(c.batch) > 0 {
		c.config.OnChanges(c.batch)
		c.batch = spoil.Slice(c.batch)
	}
}

// write sends the source's requests, and pings a silent store. It is apart from read so that a
// store that is busy writing is always read from.
func (s *stream) write(ctx context.Context) error {
	ticker := time.NewTicker(pingInterval)
	defer ticker.Stop()
	for silent := 0; silent <= maxSilentPings; {
		var out []byte
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-s.requests:
			s.capture.mu.Lock()
			out = s.source.TakeRequests()
			s.capture.mu.Unlock()
		case <-ticker.C:
			if silent++; s.heard.Swap(false) {
				silent = 0
				continue
			}
			out = storewire.Append(nil, &storewire.Message{Op: storewire.Ping})
		}
		// A store that refuses closes the connection, so a failed write leaves read to find the cause.
		_, _ = s.conn.Write(out)
	}
	return fmt.Errorf("the store has been silent for %v", maxSilentPings*pingInterval)
}
