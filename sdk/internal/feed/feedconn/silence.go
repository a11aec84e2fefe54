package feedconn

import (
	"errors"
	"net"
	"os"
	"sync/atomic"
	"time"

	"quarry.example/quarry/internal/feed/feedwire"
)

const (
	// A server may be silent for gapsPerSilence times the longest gap between two reads, which is a KeepAlive while all is well.
	gapsPerSilence = 4
	// A gap counts as longestGap at most, less one part in fading of the time since.
	longestGap, fading = 2500 * time.Millisecond, 10
)

// gaps remembers the longest that any of a pool's connections has lately waited. Where everything is slow,
// leaving a server gains nothing, and the new connections and their catching up would slow it further.
type gaps struct{ longest atomic.Pointer[gap] }

type gap struct {
	length time.Duration
	ended  time.Time
}

func (g *gaps) recent(now time.Time) time.Duration {
	if longest := g.longest.Load(); longest != nil {
		return max(longest.length-now.Sub(longest.ended)/fading, feedwire.KeepAlive)
	}
	return feedwire.KeepAlive
}

func (g *gaps) note(length time.Duration, now time.Time) {
	if length > g.recent(now) {
		g.longest.Store(&gap{min(length, longestGap), now})
	}
}

// silenceLimited fails a read after a silence, unless waitOn then says otherwise.
type silenceLimited struct {
	socket   net.Conn
	gaps     *gaps
	waitOn   func() bool
	deadline time.Time
	// heard says that the server has spoken. One that never does shows nothing of how slow the others are.
	heard bool
}

func (s *silenceLimited) Read(p []byte) (int, error) {
	for began := time.Now(); ; {
		n, err := s.readOnce(p)
		if now := time.Now(); n > 0 || s.heard {
			s.heard = true
			s.gaps.note(now.Sub(began), now)
		}
		if n > 0 || !errors.Is(err, os.ErrDeadlineExceeded) || !s.waitOn() {
			return n, err
		}
	}
}

func (s *silenceLimited) readOnce(p []byte) (n int, err error) {
	// Silence is counted in steps, so that a pause of this process is one at most. The first is long, since
	// moving a deadline can wake a thread.
	const first, step = 2 * feedwire.KeepAlive, feedwire.KeepAlive / 3
	now := time.Now()
	if s.deadline.Sub(now) < first-2*step {
		s.deadline = now.Add(first + step)
		_ = s.socket.SetReadDeadline(s.deadline)
	}
	for left := gapsPerSilence*s.gaps.recent(now) - first; ; left -= step {
		if n, err = s.socket.Read(p); n > 0 || !errors.Is(err, os.ErrDeadlineExceeded) || left <= 0 {
			return n, err
		}
		_ = s.socket.SetReadDeadline(time.Now().Add(step))
	}
}
