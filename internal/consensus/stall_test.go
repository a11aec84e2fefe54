package consensus

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// halfStalled carries nothing more from its dialler once stalls has risen.
type halfStalled struct {
	net.Conn
	stalls *atomic.Int64
	since  int64
}

func (c halfStalled) Write(p []byte) (int, error) {
	if c.stalls.Load() != c.since {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func TestConnectionsThatStallOneWayAreReplaced(t *testing.T) {
	t.Parallel()
	var stalls atomic.Int64
	c := cluster{newReplica(t), newReplica(t), newReplica(t)}
	for _, r := range c {
		dial := r.config.Dial
		r.config.ElectionTimeout = 400 * time.Millisecond
		r.config.Dial = func(ctx context.Context, id uint64, address string) (net.Conn, error) {
			conn, err := dial(ctx, id, address)
			return halfStalled{conn, &stalls, stalls.Load()}, err
		}
		r.start()
	}
	c.init()
	stalls.Add(1)
	for _, r := range c {
		require.Zero(t, r.read())
	}
}
