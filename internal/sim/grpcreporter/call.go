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
)

const (
	streamID = 1
	// HTTP/2's defaults, and the window that the leader is given.
	firstWindow, frameBytes, receiveWindow = 65535, 16 << 10, math.MaxInt32
	// prefixBytes come before a gRPC message: whether it is compressed, and its length.
	prefixBytes = 5
	// A frame's header begins with its length, in three bytes.
	frameHeaderBytes = 9
)

// call is a Report stream on a connection of its own. It writes HTTP/2 itself, because hundreds of
// grpc-go clients in a process make it late. Like them, it pings whenever it gets data and has no
// ping outstanding. It never waits, so the process's event loop can serve it.
type call struct {
	conn   net.Conn
	framer *http2.Framer

	mu  sync.Mutex
	out *bufio.Writer
	// The windows are how much may be sent, and opened is called when they may have grown.
	connWindow, streamWindow int
	opened                   func()
	// unsent is the end of message, if that did not fit them.
	message, unsent []byte

	// The rest is the receiver's. unacked counts the bytes received since the last window update.
	in                     *bufio.Reader
	received               bytes.Buffer
	initialWindow, unacked int
	pinging                bool
}

// startCall connects. The caller closes conn.
func startCall(ctx context.Context, address string, tlsConfig *tls.Config, opened func()) (*call, error) {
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
	c := &call{conn: conn, out: bufio.NewWriter(conn), in: bufio.NewReaderSize(conn, frameHeaderBytes+frameBytes), opened: opened}
	c.connWindow, c.streamWindow, c.initialWindow = firstWindow, firstWindow, firstWindow
	c.framer = http2.NewFramer(c.out, c.in)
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

// send writes the messages that next appends to a buffer, until it has no more or a window is shut.
func (c *call) send(next func([]byte) ([]byte, bool)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for min(c.connWindow, c.streamWindow) > 0 {
		if len(c.unsent) == 0 {
			var some bool
			if c.message, some = next(append(c.message[:0], make([]byte, prefixBytes)...)); !some {
				break
			}
			binary.BigEndian.PutUint32(c.message[1:], uint32(len(c.message)-prefixBytes))
			c.unsent = c.message
		}
		n := min(len(c.unsent), frameBytes, c.connWindow, c.streamWindow)
		_ = c.framer.WriteData(streamID, false, c.unsent[:n])
		c.unsent, c.connWindow, c.streamWindow = c.unsent[n:], c.connWindow-n, c.streamWindow-n
	}
	_ = c.out.Flush() // The next read fails too.
}

// receive returns the next message, which is only lent.
func (c *call) receive() ([]byte, error) {
	for {
		if have := c.received.Bytes(); len(have) >= prefixBytes {
			if end := prefixBytes + int(binary.BigEndian.Uint32(have[1:])); end <= len(have) {
				return c.received.Next(end)[prefixBytes:], nil
			}
		}
		frame, err := c.readFrame()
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

// readFrame takes none until it has all come, since the framer could not resume.
func (c *call) readFrame() (http2.Frame, error) {
	header, err := c.in.Peek(frameHeaderBytes)
	if err == nil {
		_, err = c.in.Peek(frameHeaderBytes + int(binary.BigEndian.Uint32(header)>>8))
	}
	if err != nil {
		return nil, err
	}
	return c.framer.ReadFrame()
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
			c.opened()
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
		c.opened()
	default:
		if headers, ok := frame.(*http2.HeadersFrame); !ok || headers.StreamEnded() {
			return fmt.Errorf("the leader ended the call with %v", frame.Header().Type)
		}
	}
	return c.out.Flush()
}
