package client

import (
	"context"
	"sync"
	"time"

	"quarry.example/quarry/internal/feed/feedwire"
	"quarry.example/quarry/internal/spoil"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// maxWindow is the most credit that a subscription holds, and so the most that waits for it here.
const maxWindow = 4 << 20

// feedStream is one subscription on one connection. Only receive and fail may be called from other
// goroutines than the subscriber's.
type feedStream struct {
	conn    *feedConn
	id      uint32
	unhook  func() bool
	arrived chan struct{}

	mu     sync.Mutex
	queued inbox
	err    error

	// taken is what the subscriber is reading, of which the first batches are done.
	taken inbox
	done  int
	// partial is the beginning of a change that comes in parts.
	partial []byte
	// window is the credit that the server has when everything is read, and owed is what has been read
	// since the last grant.
	window, owed int
}

// inbox is received batches, with their changes end to end.
type inbox struct {
	data    []byte
	batches []received
}

type received struct {
	start, end int
	resolved   region.Timestamp
	part       bool
}

// newFeedStream returns a stream that ends with ctx, even if nobody reads it again.
func newFeedStream(ctx context.Context, conn *feedConn, id uint32) *feedStream {
	s := &feedStream{conn: conn, id: id, arrived: make(chan struct{}, 1), window: feedwire.InitialCredit}
	s.unhook = context.AfterFunc(ctx, func() {
		conn.remove(id)
		s.fail(context.Cause(ctx))
	})
	return s
}

func (s *feedStream) close() {
	s.unhook()
	s.conn.remove(s.id)
}

func (s *feedStream) receive(frame wire.Frame) {
	changes, resolved, err := feedwire.ReadBatch(frame)
	if err != nil {
		s.fail(err)
		return
	}
	s.mu.Lock()
	q := &s.queued
	// A resolved timestamp alone takes no credit, so it takes no room either, after the first.
	if last := len(q.batches) - 1; len(changes) == 0 && last >= 0 && q.batches[last].start == q.batches[last].end {
		q.batches[last].resolved = max(q.batches[last].resolved, resolved)
	} else {
		q.batches = append(q.batches, received{len(q.data), len(q.data) + len(changes), resolved, frame.Op == feedwire.OpPart})
		q.data = append(q.data, changes...)
	}
	s.mu.Unlock()
	wake(s.arrived)
}

// fail ends the stream, after what it has received.
func (s *feedStream) fail(err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.err == nil {
		s.err = err
	}
	wake(s.arrived)
}

// fill waits until there is a batch to read, or until due.
func (s *feedStream) fill(due <-chan time.Time) error {
	for s.done == len(s.taken.batches) {
		drained := len(s.taken.data)
		s.taken, s.done = inbox{spoil.Slice(s.taken.data), s.taken.batches[:0]}, 0
		s.mu.Lock()
		s.taken, s.queued = s.queued, s.taken
		err := s.err
		s.mu.Unlock()
		if len(s.taken.batches) > 0 {
			break
		}
		if err != nil {
			return err
		}
		// A subscriber that has read much of its window at once, and has to wait, is held back by it.
		if drained >= s.window/4 && s.window < maxWindow {
			s.conn.grant(s.id, s.window)
			s.window *= 2
		}
		select {
		case <-s.arrived:
		case <-due:
			return nil
		}
	}
	return nil
}

// read waits for a batch, and appends its changes. They are valid until the next call. At due it returns none.
func (s *feedStream) read(changes []region.Change, due <-chan time.Time) ([]region.Change, region.Timestamp, error) {
	if s.owed >= s.window/4 {
		s.conn.grant(s.id, s.owed)
		s.owed = 0
	}
	if err := s.fill(due); err != nil || s.done == len(s.taken.batches) {
		return changes, 0, err
	}
	batch := s.taken.batches[s.done]
	data := s.taken.data[batch.start:batch.end]
	s.done++
	s.owed += len(data)
	if batch.part {
		if s.partial == nil {
			s.partial = make([]byte, 0, feedwire.ChangeBytes(data))
		}
		s.partial = append(s.partial, data...)
		return changes, 0, nil
	}
	if s.partial != nil {
		data, s.partial = append(s.partial, data...), nil
	}
	changes, err := feedwire.ReadChanges(changes, data)
	return changes, batch.resolved, err
}
