package consensus

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"quarry.example/quarry/internal/transport/packets"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/server/internal/consensus/core"
)

const (
	// helloTimeout bounds connecting and the handshake.
	helloTimeout = 2 * time.Second
	// A ping is sent each Config.ElectionTimeout. A connection ends when pingsMissed of
	// them are missing, and the next is later than the network's delays explain.
	pingsMissed = 4
	// The backoff between dials doubles from minRedial to maxRedial.
	minRedial = 10 * time.Millisecond
	maxRedial = 200 * time.Millisecond
	// A link drops messages while its queue is past either limit. Raft sends
	// again what matters.
	maxQueuedMessages = 4096
	maxQueuedBytes    = 8 << 20
	// writeBytes ends a write, so that a burst fits the buffer that is kept.
	writeBytes = 64 << 10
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
	conn        net.Conn
	takesProbes bool
	queue       []core.Message
	bytes       int // of the entries in queue
}

func (l *link) enqueue(m core.Message) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.conn != nil && (m.Probe == nil || l.takesProbes) && len(l.queue) < maxQueuedMessages && l.bytes < maxQueuedBytes {
		for _, e := range m.Raft.GetEntries() {
			l.bytes += len(e.GetData())
		}
		l.queue = append(l.queue, m)
		l.wake.Raise()
	}
}

func (l *link) setConnected(conn net.Conn, takesProbes bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.conn, l.takesProbes, l.queue, l.bytes = conn, takesProbes, nil, 0
}

// packetsTo is called by the core, and so under the Node's lock.
func (n *Node) packetsTo(id uint64) packets.Count {
	l := n.links[id]
	if l == nil {
		return packets.Count{}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return packets.Of(l.conn)
}

func (n *Node) runLink(ctx context.Context, l *link) {
	for wait := minRedial; ctx.Err() == nil; wait = min(2*wait, maxRedial) {
		h, wanted := n.helloTo(l, forMessages)
		if !wanted {
			return
		}
		// A removed replica is dialled only while it calls, to be told so.
		retry := time.After(wait)
		if h.Membership.Removed(l.id) {
			retry = nil
		}
		c, r, err := n.connect(ctx, l.address, h, helloTimeout)
		if err == nil {
			n.notify(func() { l.failure = nil })
			err, wait = l.stream(ctx, c, r.TakesProbes, func(c *peerConn) error { return n.awaitPing(c, l.id) }), minRedial
			n.clock.Forget(l.id)
		}
		n.notify(func() {
			if l.failure == nil || errors.Is(err, ErrRefused) && l.failure.Error() != err.Error() {
				n.config.Logger.Info("no connection to a replica", "replica", l.id, "address", l.address, "error", err)
			}
			l.failure = err
			if n.links[l.id] == l {
				n.loseVersion(l.id)
			}
			n.core.Unreachable(l.id)
		})
		select {
		case <-retry:
		case <-l.redial:
		case <-ctx.Done():
		}
	}
}

func (n *Node) awaitPing(c *peerConn, from uint64) error {
	var p ping
	if err := c.expect(opPing, &p, n.longestSilence()); err != nil {
		return err
	}
	n.clock.Hear(from, p.Clock.UnixMilli(), time.Since(n.opened))
	return nil
}

func (n *Node) longestSilence() time.Duration {
	n.mu.Lock()
	defer n.mu.Unlock()
	return pingsMissed*n.config.ElectionTimeout + time.Duration(n.core.QuorumTimeoutTicks())*core.TickInterval
}

// helloTo returns false if there is no call to make.
func (n *Node) helloTo(l *link, p purpose) (hello, bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if l == nil || n.alive.Err() != nil {
		return hello{}, false
	}
	h := hello{Purpose: p, Greeting: n.core.Greeting(l.id)}
	return h, h.To != h.From
}

// stream writes queued messages until the connection fails, and closes it.
func (l *link) stream(ctx context.Context, c *peerConn, takesProbes bool, awaitPing func(*peerConn) error) error {
	// Only pings come back. Without them a connection across a partition would
	// sit out TCP's backoff long after the network had healed.
	ctx, closed := context.WithCancelCause(ctx)
	var reader sync.WaitGroup
	reader.Go(func() {
		var err error
		for err == nil {
			err = awaitPing(c)
		}
		closed(fmt.Errorf("the connection ended: %w", err))
		c.close()
	})
	defer reader.Wait()
	defer c.close()
	l.setConnected(c.conn, takesProbes)
	defer l.setConnected(nil, false)
	var batch []core.Message
	var buffer []byte
	for {
		select {
		case <-l.wake:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		clear(batch)
		l.mu.Lock()
		batch, l.queue, l.bytes = l.queue, batch[:0], 0
		l.mu.Unlock()
		for i, m := range batch {
			var err error
			if buffer, err = appendMessage(buffer, m); err != nil {
				return err
			}
			if len(buffer) < writeBytes && i+1 < len(batch) {
				continue
			}
			if _, err := c.Write(buffer); err != nil {
				return err
			}
			buffer = wire.Recycle(buffer)
		}
	}
}

// connect dials a replica and does the handshake. The connection ends with ctx.
func (n *Node) connect(ctx context.Context, address string, h hello, timeout time.Duration) (*peerConn, reply, error) {
	dialCtx, cancel := context.WithTimeout(ctx, helloTimeout)
	defer cancel()
	conn, err := n.config.Dial(dialCtx, h.To, address)
	if err != nil {
		return nil, reply{}, err
	}
	c := newPeerConn(ctx, conn)
	h.Version, h.Newest = protocolVersion, n.config.NewestVersion
	var r reply
	err = c.say(opHello, h)
	if err == nil {
		r, err = c.awaitReply(timeout)
	}
	if r.Cluster == h.Cluster && h.Purpose == forMessages {
		n.notify(func() { n.core.Meet(r.Side) })
	}
	if err == nil && h.Purpose == forMessages {
		err = n.meetVersion(h.To, r.Newest)
	}
	if err != nil {
		c.close()
		return nil, r, err
	}
	return c, r, nil
}

// sendSnapshot uses a connection of its own, so that heartbeats do not queue
// behind the file. The recipient sets the pace.
func (n *Node) sendSnapshot(ctx context.Context, l *link, m *pb.Message, file string) error {
	h, wanted := n.helloTo(l, forSnapshot)
	if !wanted {
		return ErrStopped
	}
	h.Term, h.Index = m.GetTerm(), m.GetSnapshot().GetMetadata().GetIndex()
	c, _, err := n.connect(ctx, l.address, h, helloTimeout)
	if err != nil {
		return err
	}
	defer c.close()
	if _, err := core.CopySnapshot(n.folder, file, c); err != nil {
		return err
	}
	_, err = c.awaitReply(ioTimeout)
	return err
}
