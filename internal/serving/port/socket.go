package port

import (
	"crypto/tls"
	"net"
	"sync/atomic"
	"time"

	"quarry.example/quarry/internal/transport/poll"
	"quarry.example/quarry/server/internal/serving/bucket"
)

// Socket is an accepted connection, beneath any TLS.
type Socket struct {
	poll.Socket

	// pacer, once set, coalesces reads. readAt is when the socket may next be read.
	pacer  atomic.Pointer[readPacer]
	reads  bucket.Bucket
	readAt time.Time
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
		return s.Socket.Read(p)
	}
	time.Sleep(time.Until(s.readAt))
	n, err := s.Socket.Read(p)
	// A read that fills p has left more, and a pause after it would limit the rate.
	if n < min(len(p), smallReadBytes) {
		now := time.Now()
		s.readAt = now.Add(pacer.pause(&s.reads, now))
	}
	return n, err
}
