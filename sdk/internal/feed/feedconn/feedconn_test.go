package feedconn

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// failures is a Receiver that hears only that its connection has ended.
type failures struct {
	Receiver
	ended chan struct{}
}

func (f failures) Fail(error) { f.ended <- struct{}{} }

func TestAServerThatHangsUpIsDialledNoFasterForBeingAskedFor(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	var dials atomic.Int64
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			dials.Add(1)
			_ = conn.Close()
		}
	}()
	pool, to, began := NewPool(t.Context(), nil), failures{ended: make(chan struct{})}, time.Now()
	for range 10 {
		pool.Open(listener.Addr().String(), nil, to)
		<-to.ended
	}
	require.LessOrEqual(t, dials.Load(), int64(time.Since(began)/shortestLife))
}
