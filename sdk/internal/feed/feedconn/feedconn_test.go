package feedconn

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/api/quarryv1"
)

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
	pool, ended, began := NewPool(t.Context(), nil), make(chan struct{}), time.Now()
	for range 10 {
		s := pool.Stream(t.Context(), listener.Addr().String(), new(quarryv1.SubscribeRequest), func(bool) { ended <- struct{}{} })
		<-ended
		s.Close()
	}
	require.LessOrEqual(t, dials.Load(), int64(time.Since(began)/shortestLife))
}
