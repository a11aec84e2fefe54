package consensus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"time"

	"quarry.example/quarry/server/internal/consensus/core"
)

// Caller is the other end of a connection.
type Caller struct {
	// PassesFor reports whether it would pass for that replica if Config.Dial had reached it.
	PassesFor func(replicaID uint64, addr string) bool
	// Audit is told of its request to become a member, once that is done or refused for good. It may be nil.
	Audit func(request string, refusal error)
}

// ServePeer serves a connection from another replica until it ends, and closes it.
func (n *Node) ServePeer(conn net.Conn, caller Caller) {
	c := newPeerConn(n.alive, conn)
	defer c.close()
	if err := n.do(func() { n.tasks.Add(1) }); err != nil {
		return
	}
	defer n.tasks.Done()
	if err := n.serve(c, caller); err != nil {
		n.config.Logger.Debug("a replica's connection ended", "remote", conn.RemoteAddr(), "error", err)
	}
}

// RefusePeer gives another replica a cause, and nothing else. Otherwise it would take those that refuse it for dead.
func RefusePeer(ctx context.Context, conn net.Conn, cause error) {
	c := newPeerConn(ctx, conn)
	defer c.close()
	if c.expect(opHello, new(hello), helloTimeout) == nil {
		_ = c.say(opReply, reply{Refusal: cause.Error()})
	}
}

func (n *Node) serve(c *peerConn, caller Caller) error {
	var h hello
	if err := c.expect(opHello, &h, helloTimeout); err != nil {
		return err
	}
	var refused error
	if err := n.do(func() { refused = n.handshake(h, caller) }); err != nil {
		return err
	}
	if refused == nil && h.Purpose == forMessages {
		refused = n.meetVersion(h.From, h.Newest)
	}
	if refused == nil && h.Purpose == forJoining {
		refused = n.admitAndAudit(h.Newcomer, caller)
	}
	if err := cmp.Or(n.reply(c, h, refused), refused); err != nil {
		return err
	}
	switch h.Purpose {
	case forMessages:
		n.spawn(func() { n.ping(c, h.From) })
		defer n.notify(func() { n.core.Disconnected(h.From) })
		return n.receiveMessages(c, h)
	case forSnapshot:
		return n.reply(c, h, n.receiveSnapshot(c, h))
	default:
		return nil
	}
}

func (n *Node) handshake(h hello, caller Caller) error {
	if h.Version != protocolVersion {
		return fmt.Errorf("it speaks version %d of the replicas' protocol, not %d", protocolVersion, h.Version)
	}
	switch h.Purpose {
	case forProbe, forJoining:
		return nil
	case forFounding:
		return n.core.Found(h.To, h.Founders)
	case forMessages, forSnapshot:
		if m, known := n.core.Greeter(h.Greeting); known && !caller.PassesFor(m.ID, m.Address) {
			return core.Refused("the caller's certificate is not for the host of replica %d, at %s: if that has moved, run `quarry member move`", m.ID, m.Address)
		}
		return n.core.Handshake(h.Greeting)
	}
	return fmt.Errorf("it does not know the purpose %q", h.Purpose)
}

func (n *Node) reply(c *peerConn, h hello, refused error) error {
	s := n.Status()
	r := reply{Cluster: s.ClusterID, ID: s.ID, Incarnation: s.Incarnation, Phase: s.Phase, Seeded: s.Seeded, Newest: n.config.NewestVersion}
	r.Empty, r.TakesProbes = s.SnapshotIndex == 0, true
	r.Leader, r.Hopeless = s.LeaderAddress, errors.As(refused, new(hopelessError))
	n.notify(func() {
		r.Side = n.core.Side()
		if err := n.core.CheckBlankFounding(h.Founders); err != nil && h.Founders != nil {
			r.Objection = err.Error()
		}
	})
	if refused != nil {
		r.Refusal = refused.Error()
	}
	return c.say(opReply, r)
}

// receiveMessages hands the core all that has arrived in one go, so that it
// shares one write of the log.
func (n *Node) receiveMessages(c *peerConn, h hello) error {
	if err := c.conn.SetReadDeadline(time.Time{}); err != nil {
		return err
	}
	var batch []core.Message
	deliver := func() {
		for _, m := range batch {
			n.core.Receive(m)
		}
	}
	for {
		frames, err := c.frames.Next()
		if err != nil {
			return err
		}
		for _, frame := range frames {
			m, err := decodeMessage(frame)
			if err != nil {
				return err
			}
			m.From, m.To = h.From, h.To
			batch = append(batch, m)
		}
		if err := n.do(deliver); err != nil {
			return err
		}
		clear(batch)
		batch = batch[:0]
	}
}

// ping shows the dialler that the connection works both ways, until it does not. For so long the dialler
// is evidently up, and is called back if its link is down.
func (n *Node) ping(c *peerConn, dialler uint64) {
	defer c.close()
	// Silence is counted in pings, so that a replica which was frozen blames nobody.
	var silence time.Duration
	for silence <= core.GossipInterval+n.longestSilence() && c.say(opPing, n.newPing(dialler)) == nil {
		if silence += n.config.ElectionTimeout; c.arrivals.some.Swap(false) {
			silence = 0
		}
		n.notify(func() {
			if l := n.links[dialler]; l != nil {
				l.redial.Raise()
			}
		})
		select {
		case <-time.After(n.config.ElectionTimeout):
		case <-n.alive.Done():
		}
	}
}

func (n *Node) receiveSnapshot(c *peerConn, h hello) error {
	// The sender waits as long for its writes.
	ctx, cancel := context.WithTimeout(n.alive, ioTimeout)
	defer cancel()
	if err := n.pollCore(ctx, n.core.HasRoomForSnapshot); err != nil {
		return ErrNotReady
	}
	file, err := core.SaveSnapshot(n.folder, c, h.Index, rand.Uint64(), (*host)(n).Pace)
	if errors.As(err, new(core.DiskError)) {
		n.notify(func() { n.core.Stop(err) })
	}
	if err != nil {
		return err
	}
	stopped := n.do(func() { err = n.core.ReceiveSnapshot(h.From, h.Term, file) })
	return cmp.Or(stopped, err)
}
