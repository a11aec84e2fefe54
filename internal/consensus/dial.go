package consensus

import (
	"context"
	"errors"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"quarry.example/quarry/internal/transport/packets"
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
	// GreetingDelay is how long a running cluster may take to greet a member that has just started.
	GreetingDelay = 3 * maxRedial
)

// packetsTo is called by the core, and so under the Node's lock.
func (n *Node) packetsTo(id uint64) packets.Count {
	l := n.links[id]
	if l == nil {
		return packets.Count{}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.conn == nil {
		return packets.Count{}
	}
	return packets.Of(l.conn.conn)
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
		c, _, err := n.connect(ctx, l.address, h, helloTimeout)
		if err == nil {
			n.notify(func() { l.failure = nil })
			err, wait = l.stream(ctx, c, func(c *peerConn) error { return n.awaitPing(c, l.id) }), minRedial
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
	n.hear(from, p)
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

func (n *Node) greeting(to uint64) core.Greeting {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.core.Greeting(to)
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
	if h.Purpose == forMessages || h.Purpose == forSnapshot {
		// A blank machine of v0.8.0 counts from its first greeting, so none may be from before the machine was there.
		h.Greeting = n.greeting(h.To)
	}
	h.Version, h.Newest = protocolVersion, n.config.NewestVersion
	var r reply
	err = c.say(opHello, h)
	if err == nil {
		r, err = c.awaitReply(timeout)
	}
	if r.Incarnation != 0 && h.Purpose == forMessages {
		n.notify(func() { n.core.Hear(h.To, r.Incarnation) })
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
