package worker

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/rpc"
	"time"

	"github.com/cenkalti/backoff/v5"

	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/security"
)

// coordinatorWait is how long a worker keeps dialling a coordinator that has yet to start.
const coordinatorWait = 10 * time.Minute

// Serve dials the coordinator and serves it service's methods until it hangs up. If ctx ends
// first, with a cause of its own, Serve returns that.
func Serve(ctx context.Context, coordinator string, tlsConfig *tls.Config, service any) error {
	conn, err := backoff.Retry(ctx, func() (net.Conn, error) { return dial.Framed(ctx, coordinator, tlsConfig, security.Admin, Protocol) },
		backoff.WithBackOff(backoff.NewConstantBackOff(200*time.Millisecond)), backoff.WithMaxElapsedTime(coordinatorWait))
	if err != nil {
		return fmt.Errorf("reaching the coordinator at %s: %w", coordinator, err)
	}
	defer conn.Close()
	watched := &watchedConn{Conn: conn, hungUp: make(chan struct{})}
	if err := ServeConn(watched, service); err != nil {
		return err
	}
	select {
	case <-watched.hungUp:
	case <-ctx.Done():
		if cause := context.Cause(ctx); cause != ctx.Err() { //nolint:errorlint // Only the very same error means that there is no cause.
			return cause
		}
	}
	return nil
}

// ServeConn serves service's methods on conn, in the background.
func ServeConn(conn net.Conn, service any) error {
	server := rpc.NewServer()
	if err := server.RegisterName(Service, service); err != nil {
		return err
	}
	go server.ServeConn(conn)
	return nil
}

// watchedConn tells when the other side hangs up, which net/rpc keeps to itself until every open
// call has returned.
type watchedConn struct {
	net.Conn
	hungUp chan struct{}
	told   bool
}

func (c *watchedConn) Read(buffer []byte) (int, error) {
	n, err := c.Conn.Read(buffer)
	if err != nil && !c.told {
		c.told = true
		close(c.hungUp)
	}
	return n, err
}
