package cli

import (
	"context"
	"errors"
	"net"
	"strings"
	"syscall"
	"time"

	"quarry.example/quarry/internal/transport/refusal"
)

// refusalTimeout is how long checkListening waits. After that the client's own patience applies.
const refusalTimeout = 500 * time.Millisecond

// checkListening fails if every endpoint refuses a connection. A client would keep trying, in case
// they are restarting, but someone at a terminal has more likely mistyped them.
func checkListening(endpoints []string) error {
	if len(endpoints) == 0 {
		return nil // The client says so.
	}
	ctx, cancel := context.WithTimeout(context.Background(), refusalTimeout)
	defer cancel()
	results := make(chan error, len(endpoints))
	for _, endpoint := range endpoints {
		go func() {
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", endpoint)
			if err == nil {
				err = conn.Close()
			}
			results <- err
		}()
	}
	for range endpoints {
		if !errors.Is(<-results, syscall.ECONNREFUSED) {
			return nil
		}
	}
	return refusal.Unavailable.Because("connection refused at %s: check --endpoints, or give --timeout to keep trying", strings.Join(endpoints, ", "))
}
