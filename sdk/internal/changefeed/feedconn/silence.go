package feedconn

import (
	"errors"
	"net"
	"os"
	"time"

	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/internal/transport/poll"
)

// A server may be silent for about a second. That is counted in steps, so that a pause of this process is one at most.
// The first is long, since moving a deadline can wake a thread.
const firstStep, laterStep, laterSteps = 2 * feedwire.KeepAlive, 100 * time.Millisecond, 6

// silenceLimited fails a read after a silence, unless waitOn then says otherwise.
type silenceLimited struct {
	socket   net.Conn
	waitOn   func() bool
	deadline time.Time
}

func (s *silenceLimited) Read(p []byte) (int, error) {
	for {
		before := poll.Arrived(s.socket)
		if n, err := s.readOnce(p); n > 0 || !errors.Is(err, os.ErrDeadlineExceeded) || poll.Arrived(s.socket) == before && !s.waitOn() {
			return n, err
		}
	}
}

func (s *silenceLimited) readOnce(p []byte) (n int, err error) {
	if now := time.Now(); s.deadline.Sub(now) < firstStep-laterStep {
		s.deadline = now.Add(firstStep + laterStep)
		_ = s.socket.SetReadDeadline(s.deadline)
	}
	for left := laterSteps; ; left-- {
		if n, err = s.socket.Read(p); n > 0 || !errors.Is(err, os.ErrDeadlineExceeded) || left == 0 {
			return n, err
		}
		_ = s.socket.SetReadDeadline(time.Now().Add(laterStep))
	}
}
