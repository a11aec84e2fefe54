package port

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// pingDelay is far below any keepalive timeout.
	pingDelay = 100 * time.Millisecond
	// An HTTP/2 frame's header is its length in three bytes, its type, its flags and its stream.
	frameHeaderBytes, lengthBytes = 9, 3
	pingAckHeader, pingAckBytes   = "\x00\x00\x08\x06\x01\x00\x00\x00\x00", frameHeaderBytes + 8
)

// ExpectSmallMessages spares a gRPC call's connection system calls. Its reads are coalesced while the
// port is busy, and it is slow to acknowledge pings. To estimate the bandwidth, a client pings whenever
// it gets data and has no ping outstanding, which on a stream of small answers doubles the packets.
func ExpectSmallMessages(ctx context.Context) {
	conn := connOf(ctx)
	conn.out.delaying.Store(true)
	SocketOf(conn.Conn).pacer.Store(conn.pacer)
}

func (r *lentConn) Write(p []byte) (int, error) { return r.out.write(r.Conn, p) }

// pingDelayer passes on a server's HTTP/2 frames, and may hold back one PING ACK.
type pingDelayer struct {
	delaying atomic.Bool

	mu sync.Mutex
	// held is written between two frames once it is due.
	held []byte
	due  bool
	// header counts the bytes written of a frame's header, and body those to come of its body.
	header, body int
}

func (d *pingDelayer) write(conn net.Conn, p []byte) (int, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	isAck := d.betweenFrames() && len(p) == pingAckBytes && string(p[:frameHeaderBytes]) == pingAckHeader
	if isAck && len(d.held) == 0 && d.delaying.Load() {
		d.held = append(d.held, p...)
		time.AfterFunc(pingDelay, func() {
			d.mu.Lock()
			defer d.mu.Unlock()
			d.due = true
			d.release(conn)
		})
		return len(p), nil
	}
	d.follow(p)
	n, err := conn.Write(p)
	d.release(conn)
	return n, err
}

func (d *pingDelayer) betweenFrames() bool { return d.header == 0 && d.body == 0 }

func (d *pingDelayer) release(conn net.Conn) {
	if d.due && d.betweenFrames() {
		// A failed write needs no handling: gRPC's read fails too.
		_, _ = conn.Write(d.held)
		d.held, d.due = d.held[:0], false
	}
}

// follow keeps track of where frames end.
func (d *pingDelayer) follow(p []byte) {
	for len(p) > 0 {
		if d.header == 0 && d.body > 0 {
			n := min(d.body, len(p))
			d.body, p = d.body-n, p[n:]
			continue
		}
		if d.header < lengthBytes {
			d.body = d.body<<8 | int(p[0])
		}
		d.header, p = (d.header+1)%frameHeaderBytes, p[1:]
	}
}
