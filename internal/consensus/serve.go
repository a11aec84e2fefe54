package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"

	"quarry.example/quarry/internal/consensus/core"
)

// ServePeer serves a connection from another replica until it ends, and closes it.
func (n *Node) ServePeer(conn net.Conn) {
	c := newPeerConn(n.alive, conn)
	defer c.close()
	if n.do(func() { n.tasks.Add(1) }) != nil {
		return
	}
	defer n.tasks.Done()
	if err := n.serve(c); err != nil {
		n.config.Logger.Debug("a replica's connection ended", "remote", conn.RemoteAddr(), "error", err)
	}
}

func (n *Node) serve(c *peerConn) error {
	var h hello
	if err := c.expect(frameHello, &h, helloTimeout); err != nil {
		return err
	}
	var refused error
	if err := n.do(func() { refused = n.greet(h) }); err != nil {
		return err
	}
	if err := cmp.Or(n.reply(c, refused), refused); err != nil {
		return err
	}
	switch h.Purpose {
	case forMessages:
		defer n.notify(func() { n.core.Disconnected(h.From) })
		return n.receiveMessages(c, h)
	case forSnapshot:
		return n.reply(c, n.receiveSnapshot(c, h))
	default:
		return nil
	}
}

func (n *Node) greet(h hello) error {
	if h.Version != protocolVersion {
		return fmt.Errorf("it speaks version %d of the replicas' protocol, not %d", protocolVersion, h.Version)
	}
	switch h.Purpose {
	case forProbe:
		return nil
	case forFounding:
		return n.core.Found(h.To, h.Founders)
	case forMessages, forSnapshot:
		if err := n.core.Greet(h.Cluster, h.To, h.Membership); err != nil {
			return err
		}
		if l := n.links[h.From]; l != nil {
			l.redial.send() // it is evidently up
		}
		return nil
	}
	return fmt.Errorf("it does not know the purpose %q", h.Purpose)
}

func (n *Node) reply(c *peerConn, refused error) error {
	s := n.Status()
	r := reply{Cluster: s.ClusterID, ID: s.ID, Life: s.Life, Phase: s.Phase, Seeded: s.Seeded}
	if refused != nil {
		r.Refusal = refused.Error()
	}
	return writeFrame(c, frameReply, r)
}

// receiveMessages hands the core all that has arrived in one go, so that it
// shares one write of the log.
func (n *Node) receiveMessages(c *peerConn, h hello) error {
	var batch []core.Message
	deliver := func() {
		for _, m := range batch {
			n.core.Receive(m)
		}
	}
	for {
		m, err := c.frames.message()
		if err != nil {
			return err
		}
		m.From, m.To = h.From, h.To
		if batch = append(batch, m); c.frames.frameWaits() {
			continue
		}
		if err := n.do(deliver); err != nil {
			return err
		}
		clear(batch)
		batch = batch[:0]
	}
}

func (n *Node) receiveSnapshot(c *peerConn, h hello) error {
	m, err := c.frames.message()
	if err != nil {
		return err
	}
	if m.Raft.GetFrom() != h.From || m.Raft.GetSnapshot() == nil {
		return errors.New("a snapshot must start with its message")
	}
	file, err := core.SaveSnapshot(n.folder, c, m.Raft.GetSnapshot().GetMetadata().GetIndex(), rand.Uint64(), (*host)(n).Pace)
	if err != nil {
		return err
	}
	stopped := n.do(func() { err = n.core.ReceiveSnapshot(m.Raft, file) })
	return cmp.Or(stopped, err)
}
