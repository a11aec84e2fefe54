package consensus

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/consensus/core"
)

// A connection carries package wire's frames. Raft's messages are protocol
// buffers; the rest are few, and JSON. The dialler sends a hello, gets a reply,
// and goes on according to its purpose.
const (
	protocolVersion = 1
	maxFrameBytes   = region.MaxMessageBytes
	// ioTimeout is how long a read or write may make no progress.
	ioTimeout = 10 * time.Second
)

const (
	opRaft wire.Op = iota + 1
	opRecoveryRequest
	opRecoveryResponse
	opHello
	opReply
	opPing
	opProbe
)

type purpose string

const (
	forMessages purpose = "messages" // messages one way, and pings the other
	forSnapshot purpose = "snapshot" // the bytes of a file, then another reply
	forProbe    purpose = "probe"    // only the reply
	forFounding purpose = "founding" // only the reply, once Founders form a cluster
	forJoining  purpose = "joining"  // only the reply, once the dialler is a member
)

type hello struct {
	Version int
	Purpose purpose
	core.Greeting
	Founders []string
	Newcomer *newcomer `json:",omitempty"`
	// Newest is the last cluster version that the sender knows.
	Newest int
	// Term is the sender's, and Index the snapshot's.
	Term, Index uint64
}

type reply struct {
	Refusal     string
	Cluster, ID uint64
	Incarnation uint64 `json:"Life"`
	Phase       Phase
	Seeded      bool
	Newest      int // as in hello
	// Objection is why it must be no part of a blank cluster of the Founders.
	Objection string `json:",omitempty"`
	// Empty says that it holds no state, even if it has been given an ID.
	Empty bool
	// TakesProbes is always set. A replica of cluster version 7 sends none without it.
	TakesProbes bool
	// Leader is the address of the one that it knows.
	Leader string `json:",omitempty"`
	// Hopeless says that a newcomer's Refusal will stand until the operator does something.
	Hopeless bool `json:",omitempty"`
	core.Side
}

type ping struct {
	// Clock is the sender's.
	Clock time.Time
	// Kept and Echo are from its quorumtime.Clock.
	Kept, Echo int64 `json:",omitempty"`
}

func appendJSON(b []byte, op wire.Op, body any) ([]byte, error) {
	encoded, err := json.Marshal(body)
	return wire.AppendFrame(b, 0, op, encoded), err
}

func appendMessage(b []byte, m core.Message) ([]byte, error) {
	switch {
	case m.Probe != nil:
		return appendJSON(b, opProbe, m.Probe)
	case m.RecoveryRequest != nil:
		return appendJSON(b, opRecoveryRequest, m.RecoveryRequest)
	case m.RecoveryResponse != nil:
		return appendJSON(b, opRecoveryResponse, m.RecoveryResponse)
	}
	framed, err := proto.MarshalOptions{}.MarshalAppend(wire.BeginFrame(b, 0, opRaft), m.Raft)
	if err != nil {
		return nil, err
	}
	return wire.EndFrame(framed, len(b)), nil
}

func decodeMessage(frame wire.Frame) (m core.Message, err error) {
	switch frame.Op {
	case opRaft:
		m.Raft = &pb.Message{}
		err = proto.Unmarshal(frame.Body, m.Raft)
	case opProbe:
		m.Probe = &core.Probe{}
		err = json.Unmarshal(frame.Body, m.Probe)
	case opRecoveryRequest:
		m.RecoveryRequest = &core.RecoveryRequest{}
		err = json.Unmarshal(frame.Body, m.RecoveryRequest)
	case opRecoveryResponse:
		m.RecoveryResponse = &core.RecoveryResponse{}
		err = json.Unmarshal(frame.Body, m.RecoveryResponse)
	default:
		err = fmt.Errorf("got a frame of kind %d, not a message", frame.Op)
	}
	return m, err
}

// peerConn is a connection between replicas, whose writes time out.
type peerConn struct {
	conn     net.Conn
	frames   *wire.FrameReader
	unread   []wire.Frame // arrived along with one that expect returned
	unwatch  func() bool
	renewed  time.Time
	arrivals arrivals
}

// arrivals is the reading side of a connection. It notes that bytes have come.
type arrivals struct {
	from io.Reader
	some atomic.Bool
}

func (a *arrivals) Read(p []byte) (int, error) {
	defer a.some.Store(true)
	return a.from.Read(p)
}

// newPeerConn wraps conn, and closes it when ctx ends.
func newPeerConn(ctx context.Context, conn net.Conn) *peerConn {
	c := &peerConn{conn: conn, arrivals: arrivals{from: conn}, unwatch: context.AfterFunc(ctx, func() { _ = conn.Close() })}
	c.frames = wire.NewFrameReader(&c.arrivals)
	return c
}

func (c *peerConn) close() {
	c.unwatch()
	_ = c.conn.Close() // all that mattered has been answered, or will be sent again
}

func (c *peerConn) Write(p []byte) (int, error) {
	if now := time.Now(); now.Sub(c.renewed) > time.Second {
		c.renewed = now
		if err := c.conn.SetWriteDeadline(now.Add(ioTimeout)); err != nil {
			return 0, err
		}
	}
	return c.conn.Write(p)
}

// Read reads bytes that are not framed. None arrive before the reply is sent, so
// c.frames cannot have taken any.
func (c *peerConn) Read(p []byte) (int, error) {
	if err := c.conn.SetReadDeadline(time.Now().Add(ioTimeout)); err != nil {
		return 0, err
	}
	return c.conn.Read(p)
}

func (c *peerConn) say(op wire.Op, body any) error {
	b, err := appendJSON(nil, op, body)
	if err == nil {
		_, err = c.Write(b)
	}
	return err
}

// expect reads one JSON frame within timeout.
func (c *peerConn) expect(op wire.Op, into any, timeout time.Duration) (err error) {
	if len(c.unread) == 0 {
		if err := c.conn.SetReadDeadline(time.Now().Add(timeout)); err != nil {
			return err
		}
		if c.unread, err = c.frames.Next(); err != nil {
			return err
		}
	}
	frame := c.unread[0]
	c.unread = c.unread[1:]
	if frame.Op != op {
		return fmt.Errorf("got a frame of kind %d, not %d", frame.Op, op)
	}
	return json.Unmarshal(frame.Body, into)
}

func (c *peerConn) awaitReply(timeout time.Duration) (r reply, err error) {
	err = c.expect(opReply, &r, timeout)
	if err == nil && r.Refusal != "" {
		err = core.Refused("%s", r.Refusal)
	}
	return r, err
}
