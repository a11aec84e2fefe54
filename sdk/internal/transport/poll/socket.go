// Package poll serves many sockets and timers from one goroutine, in sweeps. Waking a thread costs as
// much as five to ten messages, and what arrives between two sweeps of a busy Loop wakes none.
//
// A connection's goroutine calls Adopt once, and then Lend for as long as it has nothing to wait for.
// On Linux the Loop then does its reading. Elsewhere the goroutine does, with the same results.
package poll

import (
	"context"
	"crypto/tls"
	"net"
	"os"
	"sync"
	"sync/atomic"
)

// ErrEmpty ends a lent socket's read that would wait. It is a timeout, which TLS does not take for a failure.
var ErrEmpty = os.ErrDeadlineExceeded

// Socket is a TCP connection, beneath any TLS.
type Socket struct {
	*net.TCPConn
	// OnClose, if set, is called by each Close.
	OnClose func()
	// OnRead, if set, is told of each read before Adopt, and may fail it.
	OnRead func(bytes int) error
	// BeforeRead, if set, is called before each of those.
	BeforeRead func()

	polled
	// waitedFor counts the bytes read before Adopt.
	waitedFor uint64
	// owe is nil until Adopt.
	owe func(bytes int)

	mu sync.Mutex
	// unsent waits for room in the kernel's buffer. drained is nil unless some does.
	unsent  [][]byte
	drained atomic.Pointer[chan struct{}]
}

// SocketOf returns the Socket beneath conn, or nil.
func SocketOf(conn net.Conn) *Socket {
	if secured, ok := conn.(*tls.Conn); ok {
		conn = secured.NetConn()
	}
	if over, ok := conn.(interface{ socket() *Socket }); ok {
		return over.socket()
	}
	return nil
}

// Arrived returns, to the reader of a connection that has not been adopted, a number that rises as bytes come. TLS gives
// none of those until their record is whole, which on a narrow link takes seconds.
func Arrived(conn net.Conn) uint64 {
	if s := SocketOf(conn); s != nil {
		return s.waitedFor
	}
	return 0
}

func (s *Socket) socket() *Socket { return s }

// Close ends every read and write, and Lend.
func (s *Socket) Close() error {
	if s.OnClose != nil {
		s.OnClose()
	}
	return s.close()
}

// Adopt has loop watch the socket, and ends its deadlines. From then on Write never waits: what the
// kernel has no room for is kept, and owe is told of those bytes as they come and go. The caller must bound them.
func (s *Socket) Adopt(loop *Loop, owe func(bytes int)) error {
	s.owe = owe
	return s.join(loop)
}

// NeverWait has Write behave as after Adopt, on a socket that stays with Go's own poller.
func (s *Socket) NeverWait() { s.owe = func(int) {} }

// writeWaiting writes through Go's own poller. Nothing may follow a write that its deadline has cut short.
func (s *Socket) writeWaiting(p []byte) {
	if _, err := s.TCPConn.Write(p); err != nil {
		_ = s.TCPConn.Close()
	}
}

// readWaiting reads through Go's own poller.
func (s *Socket) readWaiting(p []byte) (int, error) {
	if s.BeforeRead != nil {
		s.BeforeRead()
	}
	n, err := s.TCPConn.Read(p)
	if s.waitedFor += uint64(n); n > 0 && s.OnRead != nil {
		if err := s.OnRead(n); err != nil {
			return 0, err
		}
	}
	return n, err
}

func (s *Socket) Write(p []byte) (int, error) {
	if s.owe == nil {
		return s.TCPConn.Write(p)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	rest := p
	if !s.Backlogged() {
		n, err := s.writeSome(p)
		if n == len(p) || err != nil {
			return n, err
		}
		rest = p[n:]
		s.drained.Store(new(make(chan struct{})))
		go s.drain()
	}
	s.unsent = append(s.unsent, append([]byte(nil), rest...))
	s.owe(len(rest))
	return len(p), nil
}

func (s *Socket) drain() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.unsent) > 0 {
		unsent := s.unsent
		s.unsent = nil
		s.mu.Unlock()
		for i, piece := range unsent {
			s.writeAll(piece) // A failed write needs no handling: the next read fails too.
			s.owe(-len(piece))
			unsent[i] = nil
		}
		s.mu.Lock()
	}
	close(*s.drained.Swap(nil))
}

// Backlogged reports whether the kernel has yet to take some of what was written.
func (s *Socket) Backlogged() bool { return s.drained.Load() != nil }

// Drained waits until the socket is not Backlogged, or ctx ends.
func (s *Socket) Drained(ctx context.Context) error {
	if drained := s.drained.Load(); drained != nil {
		select {
		case <-*drained:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}
