// Package hostcall carries the calls between store hosts in frames, which the process's event loop reads. The calls are small
// and many, and through gRPC each would wake half a dozen threads. gRPC's generated code still names and encodes them.
//
// A request's frame holds the method's name and the message. A call that has timed out may still be carried out.
package hostcall

import (
	"context"
	"crypto/tls"
	"net"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/poll"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
)

// Protocol opens a connection to a Server.
const Protocol = "QSH1"

const dialTimeout = 5 * time.Second

// Client makes calls to one address, on a connection that the next call opens again if it has failed.
type Client struct {
	life    context.Context
	address string
	tls     *tls.Config

	mu   sync.Mutex
	link *link
}

// NewClient returns a client that lasts as long as life.
func NewClient(life context.Context, address string, tlsConfig *tls.Config) *Client {
	return &Client{life: life, address: address, tls: tlsConfig}
}

// Invoke makes a call.
func (c *Client) Invoke(ctx context.Context, method string, request, response any, _ ...grpc.CallOption) error {
	body, err := proto.Marshal(request.(proto.Message))
	if err == nil {
		body, err = c.connect().call(ctx, wire.AppendBytes(wire.AppendBytes(nil, []byte(method)), body))
	}
	if err != nil {
		return err
	}
	return proto.Unmarshal(body, response.(proto.Message))
}

// NewStream always fails.
func (c *Client) NewStream(_ context.Context, _ *grpc.StreamDesc, method string, _ ...grpc.CallOption) (grpc.ClientStream, error) {
	return nil, refusal.Invalid.Because("%s is a stream, and store hosts have none", method)
}

func (c *Client) connect() *link {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.link == nil || c.link.life.Err() != nil {
		life, fail := context.WithCancelCause(c.life)
		l := &link{life: life, opened: make(chan struct{}), open: map[uint32]chan wire.Frame{}}
		go func() { fail(l.run(c.address, c.tls)) }()
		c.link = l
	}
	return c.link
}

// link is one connection.
type link struct {
	life context.Context
	// opened is closed once conn is set.
	opened chan struct{}
	conn   net.Conn

	mu     sync.Mutex
	lastID uint32
	open   map[uint32]chan wire.Frame
}

func (l *link) run(address string, tlsConfig *tls.Config) (err error) {
	dialling, cancel := context.WithTimeout(l.life, dialTimeout)
	defer cancel()
	if l.conn, err = dial.Framed(dialling, address, tlsConfig, security.Store, Protocol); err != nil {
		return err
	}
	return readFrames(l.life, l.conn, func() { close(l.opened) }, func(frame wire.Frame) {
		if answer := l.forget(frame.ID); answer != nil {
			answer <- frame
		}
	})
}

func (l *link) forget(id uint32) chan wire.Frame {
	l.mu.Lock()
	defer l.mu.Unlock()
	answer := l.open[id]
	delete(l.open, id)
	return answer
}

func (l *link) call(ctx context.Context, body []byte) ([]byte, error) {
	if _, err := receive(ctx, l, l.opened); err != nil {
		return nil, err
	}
	// This bounds what is kept for a host that reads nothing.
	if err := poll.SocketOf(l.conn).Drained(ctx); err != nil {
		return nil, err
	}
	l.mu.Lock()
	l.lastID++
	id, answer := l.lastID, make(chan wire.Frame, 1)
	l.open[id] = answer
	l.mu.Unlock()
	defer l.forget(id)
	if _, err := l.conn.Write(wire.AppendFrame(nil, id, wire.OpDone, body)); err != nil {
		return nil, err
	}
	frame, err := receive(ctx, l, answer)
	if err != nil {
		return nil, err
	}
	return frame.Body, frame.Err()
}

func receive[T any](ctx context.Context, l *link, from <-chan T) (item T, err error) {
	select {
	case item = <-from:
	case <-l.life.Done():
		err = context.Cause(l.life)
	case <-ctx.Done():
		err = ctx.Err()
	}
	return item, err
}

// readFrames gives conn to the event loop until it fails or ctx ends. It may be written to once ready has been
// called. take may keep its frame, and must not wait.
func readFrames(ctx context.Context, conn net.Conn, ready func(), take func(wire.Frame)) error {
	socket, reader := poll.SocketOf(conn), wire.NewFrameReader(conn)
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	if err := socket.Adopt(poll.Main, func(int) {}); err != nil {
		return err
	}
	ready()
	return socket.Lend(func() error {
		frame, err := reader.One()
		if err == nil {
			frame.Body = slices.Clone(frame.Body)
			take(frame)
		}
		return err
	})
}
