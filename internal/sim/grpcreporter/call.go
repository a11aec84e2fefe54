package grpcreporter

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"net"
	"sync"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/poll"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/wake"
)

const (
	streamID = 1
	// HTTP/2's defaults, and the window that the leader is given.
	firstWindow, frameBytes, receiveWindow = 65535, 16 << 10, math.MaxInt32
	// prefixBytes come before a gRPC message: whether it is compressed, and its length.
	prefixBytes = 5
)

// call is a Report stream on a connection of its own. It writes HTTP/2 itself, because hundreds of
// grpc-go clients in a process make it late. Like them, it pings whenever it gets data and has no
// ping outstanding. One goroutine may send, and another receive.
type call struct {
	conn   net.Conn
	framer *http2.Framer

	mu  sync.Mutex
	out *bufio.Writer
	// The windows are how much may be sent, and opened says that they may have grown.
	connWindow, streamWindow int
	opened                   wake.Signal

	// The rest is the receiver's. unacked counts the bytes received since the last window update.
	received               bytes.Buffer
	initialWindow, unacked int
	pinging                bool
}

// startCall connects. The caller closes conn.
func startCall(ctx context.Context, address string, tlsConfig *tls.Config) (*call, error) {
	scheme := "http"
	if tlsConfig != nil {
		scheme, tlsConfig = "https", tlsConfig.Clone()
		tlsConfig.NextProtos = []string{http2.NextProtoTLS}
	}
	ctx, cancel := context.WithTimeout(ctx, silentAfter)
	defer cancel()
	conn, err := dial.Framed(ctx, address, tlsConfig, security.Replica, http2.ClientPreface)
	if err != nil {
		return nil, err
	}
	// The windows bound what the socket keeps.
	if err := poll.SocketOf(conn).Adopt(poll.Main, func(int) {}); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	c := &call{conn: conn, out: bufio.NewWriter(conn), opened: wake.NewSignal()}
	c.connWindow, c.streamWindow, c.initialWindow = firstWindow, firstWindow, firstWindow
	c.framer = http2.NewFramer(c.out, bufio.NewReader(conn))
	c.framer.SetReuseFrames()
	var headers bytes.Buffer
	encoder := hpack.NewEncoder(&headers)
	for _, field := range [][2]string{
		{":method", "POST"}, {":scheme", scheme}, {":path", quarryv1.MapService_Report_FullMethodName}, {":authority", address},
		{"content-type", "application/grpc"}, {"te", "trailers"},
	} {
		_ = encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]})
	}
	// Here and below, a failed write fails the next Flush too.
	_ = c.framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: receiveWindow})
	_ = c.framer.WriteWindowUpdate(0, receiveWindow-firstWindow)
	_ = c.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: headers.Bytes(), EndHeaders: true})
	return c, nil
}

// send buffers a message, which begins with room for its prefix. It waits while a window is shut.
func (c *call) send(ctx context.Context, message []byte) error {
	binary.BigEndian.PutUint32(message[1:], uint32(len(message)-prefixBytes))
	for len(message) > 0 {
		c.mu.Lock()
		n := min(len(message), frameBytes, c.connWindow, c.streamWindow)
		if n > 0 {
			_ = c.framer.WriteData(streamID, false, message[:n])
			message, c.connWindow, c.streamWindow = message[n:], c.connWindow-n, c.streamWindow-n
		}
		c.mu.Unlock()
		if n > 0 {
			continue
		}
		if err := c.flush(); err != nil {
			return err
		}
		if err := await(ctx, c.opened); err != nil {
			return err
		}
	}
	return nil
}

func (c *call) flush() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.out.Flush()
}

// receive returns the next message, which is only lent.
func (c *call) receive() ([]byte, error) {
	for {
		if have := c.received.Bytes(); len(have) >= prefixBytes {
			if end := prefixBytes + int(binary.BigEndian.Uint32(have[1:])); end <= len(have) {
				return c.received.Next(end)[prefixBytes:], nil
			}
		}
		frame, err := c.framer.ReadFrame()
		if err != nil {
			return nil, err
		}
		if data, ok := frame.(*http2.DataFrame); ok {
			c.received.Write(data.Data())
			c.unacked += int(data.Length)
			if c.pinging {
				continue
			}
		}
		if err := c.react(frame); err != nil {
			return nil, err
		}
	}
}

// react takes a frame that may call for an answer, or change a window.
func (c *call) react(frame http2.Frame) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch f := frame.(type) {
	case *http2.DataFrame:
		if c.unacked > 0 {
			_ = c.framer.WriteWindowUpdate(0, uint32(c.unacked))
			_ = c.framer.WriteWindowUpdate(streamID, uint32(c.unacked))
		}
		_ = c.framer.WritePing(false, [8]byte{})
		c.pinging, c.unacked = true, 0
	case *http2.PingFrame:
		if f.IsAck() {
			c.pinging = false
		} else {
			_ = c.framer.WritePing(true, f.Data)
		}
	case *http2.SettingsFrame:
		if size, ok := f.Value(http2.SettingInitialWindowSize); ok {
			c.streamWindow, c.initialWindow = c.streamWindow+int(size)-c.initialWindow, int(size)
			c.opened.Raise()
		}
		if !f.IsAck() {
			_ = c.framer.WriteSettingsAck()
		}
	case *http2.WindowUpdateFrame:
		if f.StreamID == 0 {
			c.connWindow += int(f.Increment)
		} else {
			c.streamWindow += int(f.Increment)
		}
		c.opened.Raise()
	default:
		if headers, ok := frame.(*http2.HeadersFrame); !ok || headers.StreamEnded() {
			return fmt.Errorf("the leader ended the call with %v", frame.Header().Type)
		}
	}
	return c.out.Flush()
}

func await(ctx context.Context, signal <-chan struct{}) error {
	select {
	case <-signal:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
