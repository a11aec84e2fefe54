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

// lastLogged is the second in which a failed handshake was last logged.
var lastLogged atomic.Int64

// logFailedHandshake writes to the default logger, once a second at most. A caller that only
// connects and leaves, as a probe does, is no failure.
func logFailedHandshake(remote string, err error) {
	if errors.Is(err, io.EOF) || errors.Is(err, net.ErrClosed) || errors.Is(err, syscall.ECONNRESET) {
		return
	}
	if now := time.Now().Unix(); lastLogged.Swap(now) != now {
		slog.Warn("a TLS handshake failed", "remote", remote, "error", err)
	}
}
