package consensus

import (
	"context"
	"fmt"
	"sync"

	"quarry.example/quarry/internal/transport/poll"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/server/internal/consensus/core"
)

const (
	// A link drops messages while its queue is past either limit. Raft sends
	// again what matters.
	maxQueuedMessages = 4096
	maxQueuedBytes    = 8 << 20
	// writeBytes ends a write, so that a burst fits the buffer that is kept.
	writeBytes = 64 << 10
	// Writing directBytes of entries takes no longer than waking a goroutine for it.
	directBytes = 16 << 10
)

// link is the connection on which this replica sends to another. It is kept
// open even when there is nothing to say, since that is how a wiped replica
// learns who it is.
type link struct {
	id      uint64
	address string
	end     context.CancelFunc
	wake    wake.Signal
	redial  wake.Signal
	failure error // why it is down; guarded by the Node's lock

	mu sync.Mutex
	// conn is nil while it is down.
	conn  *linkConn
	queue []core.Message
	bytes int // of the entries in queue
}

// linkConn is one of a link's connections.
type linkConn struct {
	*peerConn
	// socket is nil unless it is TCP, and never waits for a write.
	socket *poll.Socket
	fail   context.CancelCauseFunc

	// writing is held from taking messages off the queue until they are written, and guards the rest.
	writing sync.Mutex
	batch   []core.Message
	buffer  []byte
}

// enqueue reports whether it has kept the message, for flush to send.
func (l *link) enqueue(m core.Message) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.conn == nil || len(l.queue) >= maxQueuedMessages || l.bytes >= maxQueuedBytes {
		return false
	}
	for _, e := range m.Raft.GetEntries() {
		l.bytes += len(e.GetData())
	}
	l.queue = append(l.queue, m)
	return true
}

// flush never waits. It writes the queue itself if that is quick, and otherwise leaves it to the link's goroutine.
func (l *link) flush() {
	l.mu.Lock()
	c := l.conn
	quick := c != nil && c.socket != nil && !c.socket.Backlogged() && l.bytes <= directBytes
	l.mu.Unlock()
	if !quick || !c.writing.TryLock() {
		l.wake.Raise()
		return
	}
	defer c.writing.Unlock()
	l.write(c, func() error { return nil })
}

// write calls awaitRoom before each write.
func (l *link) write(c *linkConn, awaitRoom func() error) {
	l.mu.Lock()
	if l.conn == c {
		c.batch, l.queue, l.bytes = l.queue, c.batch, 0
	}
	l.mu.Unlock()
	var err error
	for i := 0; i < len(c.batch) && err == nil; i++ {
		c.buffer, err = appendMessage(c.buffer, c.batch[i])
		if err == nil && (len(c.buffer) >= writeBytes || i+1 == len(c.batch)) {
			if err = awaitRoom(); err == nil {
				_, err = c.Write(c.buffer)
			}
			c.buffer = wire.Recycle(c.buffer)
		}
	}
	if err != nil {
		c.fail(err)
	}
	clear(c.batch)
	c.batch = c.batch[:0]
}

func (l *link) setConnected(conn *linkConn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.conn, l.queue, l.bytes = conn, nil, 0
}

// stream writes queued messages until the connection fails, and closes it.
func (l *link) stream(ctx context.Context, peer *peerConn, awaitPing func(*peerConn) error) error {
	ctx, fail := context.WithCancelCause(ctx)
	c := &linkConn{peerConn: peer, socket: poll.SocketOf(peer.conn), fail: fail}
	awaitRoom := ctx.Err
	if c.socket != nil {
		c.socket.NeverWait()
		awaitRoom = func() error { return c.socket.Drained(ctx) }
	}
	// Only pings come back. Without them a connection across a partition would
	// sit out TCP's backoff long after the network had healed.
	var reader sync.WaitGroup
	reader.Go(func() {
		var err error
		for err == nil {
			err = awaitPing(peer)
		}
		fail(fmt.Errorf("the connection ended: %w", err))
		c.close()
	})
	defer reader.Wait()
	defer c.close()
	l.setConnected(c)
	defer l.setConnected(nil)
	for {
		select {
		case <-l.wake:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		c.writing.Lock()
		l.write(c, awaitRoom)
		c.writing.Unlock()
	}
}
