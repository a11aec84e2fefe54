package worker

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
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
	watched, err := backoff.Retry(ctx, func() (*watchedConn, error) { return join(ctx, coordinator, tlsConfig) },
		backoff.WithBackOff(backoff.NewConstantBackOff(200*time.Millisecond)), backoff.WithMaxElapsedTime(coordinatorWait))
	if err != nil {
		return fmt.Errorf("reaching the coordinator at %s: %w", coordinator, err)
	}
	defer watched.Close()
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

// join waits for the coordinator's first question. One that has yet to learn which certificates are revoked hangs up instead.
func join(ctx context.Context, coordinator string, tlsConfig *tls.Config) (*watchedConn, error) {
	conn, err := dial.Framed(ctx, coordinator, tlsConfig, security.Admin, Protocol)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	questions := bufio.NewReader(conn)
	if _, err := questions.Peek(1); err != nil {
		return nil, errors.Join(fmt.Errorf("it hung up, as it does on a certificate that may not read the map: %w", err), conn.Close())
	}
	return &watchedConn{Conn: conn, questions: questions, hungUp: make(chan struct{})}, nil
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
	questions *bufio.Reader
	hungUp    chan struct{}
	told      bool
}

func (c *watchedConn) Read(buffer []byte) (int, error) {
	n, err := c.questions.Read(buffer)
	if err != nil && !c.told {
		c.told = true
		close(c.hungUp)
	}
	return n, err
}
