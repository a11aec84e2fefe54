package server

import (
	"context"
	"errors"

	"quarry.example/quarry/internal/feed/feedwire"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
)

const (
	// contentsReaders is how many pages of contents are read from the stores at once. A page is read
	// whole before any of it is sent, so a subscriber that stalls holds no turn.
	contentsReaders = 4
	pageBytes       = 1 << 20
)

var errPageFull = errors.New("the page is full")

// contents is a session's place in the contents of its range.
type contents struct {
	// left is the keys not yet read.
	left    region.Range
	reading chan page
	cancel  context.CancelFunc
}

type page struct {
	changes []byte
	// next is where the following page starts, or nil after the last.
	next []byte
	err  error
}

func (c *contents) close() {
	if c.reading != nil {
		c.cancel()
		<-c.reading
		c.reading = nil
	}
}

// nextContents appends a page if one is ready, and has the next one read.
func (s *session) nextContents(buf []byte, resolved region.Timestamp) ([]byte, step, error) {
	c := s.contents
	select {
	case p := <-c.reading:
		c.cancel()
		c.reading = nil
		if p.err != nil && !refusal.Retryable(p.err) {
			return buf, step{}, p.err
		}
		if buf = append(buf, p.changes...); p.next == nil {
			s.contents = nil
			return buf, step{more: true}, nil
		}
		c.left.Start = p.next
	default:
	}
	// Until the range is resolved that far, a write that belongs in the contents may still be open.
	if c.reading == nil && resolved >= s.floor {
		ctx, cancel := context.WithCancel(context.Background())
		reading, left, at := make(chan page, 1), c.left, s.floor
		c.reading, c.cancel = reading, cancel
		go func() { reading <- s.server.readPage(ctx, left, at) }()
	}
	return buf, step{}, nil
}

// readPage keeps what it has read when a store fails, so that trying again makes progress. The
// last key read is then repeated.
func (s *Server) readPage(ctx context.Context, keys region.Range, at region.Timestamp) page {
	p := page{next: append([]byte{}, keys.Start...)}
	if !keys.EndsAfter(keys.Start) {
		return page{}
	}
	if p.err = s.contentsTurns.Acquire(ctx, 1); p.err != nil {
		return p
	}
	defer s.contentsTurns.Release(1)
	ctx, cancel := context.WithTimeout(ctx, roundTimeout)
	defer cancel()
	p.err = s.stores.Contents(ctx, keys, at, func(c *region.Change) error {
		if p.next = append(p.next[:0], c.Key...); len(p.changes) >= pageBytes {
			return errPageFull
		}
		p.changes = feedwire.AppendChange(p.changes, c)
		return nil
	})
	if p.err == nil {
		p.next = nil
	} else if errors.Is(p.err, errPageFull) {
		p.err = nil
	}
	return p
}
