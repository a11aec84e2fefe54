package storefeed

import (
	"errors"
	"io"
	"math"
	"slices"

	"quarry.example/quarry/internal/feed/storestep"
	"quarry.example/quarry/internal/feed/storewire"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

var (
	errClosed    = refusal.Unavailable.Because("the store has stopped")
	errBehind    = refusal.Overloaded.Because("the feed server is over %d bytes behind", storestep.MaxBacklogBytes)
	errDisturbed = errors.New("the range was released while it was being read")
)

// session is the conversation with one feed server. It has no goroutine or clock: one caller at a
// time passes it requests and flushes it.
type session struct {
	store *Store
	to    io.Writer
	// out is what has been given its place in the stream, and is yet to be written.
	out []byte
	// waiting is signalled when the backlog stops being empty, and urgent when it must not wait.
	waiting, urgent chan struct{}

	// The store's lock guards the rest.
	following bool
	backlog   []byte
	failure   error
	// reading is the range last read from Storage, and disturbed whether any of it has been
	// released since that read began.
	reading   region.Range
	disturbed bool
}

func (s *Store) connect(to io.Writer) *session {
	c := &session{store: s, to: to, waiting: make(chan struct{}, 1), urgent: make(chan struct{}, 1)}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sessions = append(s.sessions, c)
	if s.closed {
		c.fail(errClosed)
	}
	return c
}

func (c *session) disconnect() {
	c.store.mu.Lock()
	defer c.store.mu.Unlock()
	c.store.sessions = slices.DeleteFunc(c.store.sessions, func(other *session) bool { return other == c })
}

// queue adds live events to the backlog. The caller holds the store's lock.
func (c *session) queue(events []byte, urgent bool) {
	switch before := len(c.backlog); {
	case before > storestep.MaxBacklogBytes:
		c.fail(errBehind)
		return
	case urgent || before+len(events) >= storestep.WriteBytes:
		signal(c.urgent)
	case before == 0:
		signal(c.waiting)
	}
	c.backlog = append(c.backlog, events...)
}

// fail ends the session. The caller holds the store's lock.
func (c *session) fail(cause error) {
	c.failure, c.following, c.backlog = cause, false, nil
	signal(c.urgent)
}

func signal(to chan struct{}) {
	select {
	case to <- struct{}{}:
	default:
	}
}

// takeBacklog gives the live events so far their place in the stream. The caller holds the
// store's lock.
func (c *session) takeBacklog() error {
	c.out = append(c.out, c.backlog...)
	c.backlog = wire.Recycle(c.backlog)
	return c.failure
}

// flush writes everything that is waiting.
func (c *session) flush() error {
	c.store.mu.Lock()
	err := c.takeBacklog()
	c.store.mu.Unlock()
	if err != nil {
		return err
	}
	return c.writeIfAtLeast(1)
}

func (c *session) writeIfAtLeast(size int) error {
	if len(c.out) < size {
		return nil
	}
	_, err := c.to.Write(c.out)
	c.out = wire.Recycle(c.out)
	return err
}

func (c *session) send(op wire.Op, keys region.Range) error {
	c.out = storewire.Append(c.out, &storewire.Message{Op: op, Keys: keys})
	return c.writeIfAtLeast(storestep.WriteBytes)
}

// handle answers one request. Live events wait meanwhile, so history always precedes them.
func (c *session) handle(request *storewire.Message) error {
	switch request.Op {
	case storewire.Follow:
		return c.follow()
	case storewire.List:
		return c.eachOwned(request.Keys, func(keys region.Range) error { return c.send(storewire.Offer, keys) })
	case storewire.Attach:
		return c.eachOwned(request.Keys, func(keys region.Range) error { return c.attach(keys, request.After) })
	case storewire.History, storewire.Contents:
		return c.read(request)
	case storewire.Ping:
		return c.send(storewire.Ping, region.Range{})
	default:
		return refusal.Invalid.Because("message %d is not a request", request.Op)
	}
}

// follow starts the live events with the state that they continue.
func (c *session) follow() error {
	s := c.store
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := c.takeBacklog(); err != nil {
		return err
	}
	c.following = true
	for _, name := range s.openWhere(func(write openWrite) bool { return write.hold != 0 }) {
		c.out = storewire.Append(c.out, holdMessage(name, s.open[name]))
	}
	c.out = storewire.Append(c.out, &storewire.Message{Op: storewire.Tick, Timestamp: s.tick})
	return nil
}

// eachOwned calls visit for each stretch of keys that the store owns, at a point in the stream
// where it does, and then sends Done. If visit is disturbed, it is called again for what is left
// of its stretch.
func (c *session) eachOwned(keys region.Range, visit func(region.Range) error) error {
	for {
		c.store.mu.Lock()
		owned, some := c.store.firstOwned(keys)
		c.reading, c.disturbed = owned, false
		err := c.takeBacklog()
		c.store.mu.Unlock()
		if err != nil {
			return err
		}
		if !some {
			return c.send(storewire.Done, region.Range{})
		}
		switch err := visit(owned); {
		case errors.Is(err, errDisturbed):
		case err != nil:
			return err
		case len(owned.End) == 0 || !keys.EndsAfter(owned.End):
			return c.send(storewire.Done, region.Range{})
		default:
			keys.Start = owned.End
		}
	}
}

// attach sends what was committed to keys before this point in the stream. Whatever is committed
// from now on is in the backlog, and may be sent both ways.
func (c *session) attach(keys region.Range, after region.Timestamp) error {
	err := c.replay(func(yield func(region.Change) error) error {
		return c.store.storage.History(keys, after, math.MaxUint64, yield)
	})
	if err != nil {
		return err
	}
	return c.send(storewire.Attached, keys)
}

// read answers a request for history or contents, if they can no longer change.
func (c *session) read(request *storewire.Message) error {
	c.store.mu.Lock()
	resolved, owned := c.store.resolved(request.Keys)
	c.reading, c.disturbed = request.Keys, false
	c.store.mu.Unlock()
	if !owned || resolved < request.Timestamp {
		return c.send(storewire.Missed, region.Range{})
	}
	err := c.replay(func(yield func(region.Change) error) error {
		if request.Op == storewire.Contents {
			return c.store.storage.Contents(request.Keys, request.Timestamp, yield)
		}
		return c.store.storage.History(request.Keys, request.After, request.Timestamp, yield)
	})
	switch {
	case errors.Is(err, errDisturbed):
		return c.send(storewire.Missed, region.Range{})
	case err != nil:
		return err
	default:
		return c.send(storewire.Done, region.Range{})
	}
}

// replay sends what scan yields. A released range's history may be half deleted, so nothing is
// sent until the range is known to have stayed while it was read.
func (c *session) replay(scan func(yield func(region.Change) error) error) error {
	checked := len(c.out)
	err := scan(func(change region.Change) error {
		if c.out = storewire.AppendChange(c.out, storewire.Replay, &change); len(c.out) < storestep.WriteBytes {
			return nil
		}
		if c.isDisturbed() {
			return errDisturbed
		}
		checked = 0
		return c.writeIfAtLeast(1)
	})
	if c.isDisturbed() {
		c.out = c.out[:checked]
		return errDisturbed
	}
	return err
}

func (c *session) isDisturbed() bool {
	c.store.mu.Lock()
	defer c.store.mu.Unlock()
	return c.disturbed
}
