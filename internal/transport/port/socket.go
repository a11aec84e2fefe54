package port

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"quarry.example/quarry/server/internal/transport/bucket"
)

// Socket is an accepted connection, beneath any TLS.
type Socket struct {
	*net.TCPConn

	// pacer, once set, coalesces reads. readAt is when the socket may next be read.
	pacer  atomic.Pointer[readPacer]
	reads  bucket.Bucket
	readAt time.Time

	// raw and owe are set by NeverWait.
	raw syscall.RawConn
	owe func(bytes int)

	mu sync.Mutex
	// rest is what the write under way has left, which writeSome shortens.
	rest      []byte
	writeSome func(fd uintptr) bool
	// unsent waits for room in the kernel's buffer. drained is nil unless some does.
	unsent  net.Buffers
	drained atomic.Pointer[chan struct{}]
}

// SocketOf returns the socket of a connection that a Server accepted.
func SocketOf(conn net.Conn) *Socket {
	if secured, ok := conn.(*tls.Conn); ok {
		conn = secured.NetConn()
	}
	return conn.(*Socket)
}

func (s *Socket) Read(p []byte) (int, error) {
	pacer := s.pacer.Load()
	if pacer == nil {
		return s.TCPConn.Read(p)
	}
	time.Sleep(time.Until(s.readAt))
	n, err := s.TCPConn.Read(p)
	// A read that fills p has left more, and a pause after it would limit the rate.
	if n < min(len(p), smallReadBytes) {
		now := time.Now()
		s.readAt = now.Add(pacer.pause(&s.reads, now))
	}
	return n, err
}

// NeverWait makes every later Write return at once, so that one goroutine can answer many
// connections. What the kernel has no room for is kept, and owe is told of the bytes as they come
// and go. The caller must bound them, by calling Drained before it takes more requests.
func (s *Socket) NeverWait(owe func(bytes int)) {
	s.raw, _ = s.SyscallConn() // It fails only for a connection that was never open.
	s.owe = owe
	s.writeSome = func(fd uintptr) bool {
		n, _ := unix.Write(int(fd), s.rest) // An error recurs when the rest is written.
		s.rest = s.rest[max(n, 0):]
		return true
	}
}

func (s *Socket) Write(p []byte) (int, error) {
	if s.raw == nil {
		return s.TCPConn.Write(p)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	defer func() { s.rest = nil }()
	s.rest = p
	draining := s.drained.Load() != nil
	if !draining {
		if err := s.raw.Write(s.writeSome); err != nil || len(s.rest) == 0 {
			return len(p) - len(s.rest), err
		}
		s.drained.Store(new(make(chan struct{})))
		go s.drain()
	}
	s.unsent = append(s.unsent, append([]byte(nil), s.rest...))
	s.owe(len(s.rest))
	return len(p), nil
}

func (s *Socket) drain() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.unsent) > 0 {
		unsent, bytes := s.unsent, 0
		s.unsent = nil
		s.mu.Unlock()
		for _, piece := range unsent {
			bytes += len(piece)
		}
		_, _ = unsent.WriteTo(s.TCPConn) // A failed write needs no handling: the server's read fails too.
		s.owe(-bytes)
		s.mu.Lock()
	}
	close(*s.drained.Swap(nil))
}

// Drained waits until the kernel has taken all that was written.
func (s *Socket) Drained(ctx context.Context) error {
	if drained := s.drained.Load(); drained != nil {
		select {
		case <-*drained:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}
