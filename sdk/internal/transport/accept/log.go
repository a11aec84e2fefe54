package accept

import (
	"errors"
	"io"
	"log/slog"
	"net"
	"sync/atomic"
	"syscall"
	"time"
)

// sparseLog writes to the default logger, once a second at most. last is the second in which it did, and times counts
// what has happened since.
type sparseLog struct{ last, times atomic.Int64 }

var accepts, handshakes, crowding sparseLog

func (l *sparseLog) warn(message string, details ...any) {
	l.times.Add(1)
	if now := time.Now().Unix(); l.last.Swap(now) != now {
		slog.Warn(message, append(details, "times", l.times.Swap(0))...)
	}
}

// logFailedHandshake passes over a caller that only connects and leaves, as a probe does.
func logFailedHandshake(remote string, err error) {
	if !errors.Is(err, io.EOF) && !errors.Is(err, net.ErrClosed) && !errors.Is(err, syscall.ECONNRESET) {
		handshakes.warn("a TLS handshake failed", "remote", remote, "error", err)
	}
}
